"""K570: a flush of over 512 KiB waits 2 s for two silent zones, instead of at most 150 ms, before it goes to the bucket.

With --control, the flush has 64 KiB.
"""

import os
import signal
import time

from harness import Cluster, NbdClient, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=20ms")
        servers = start_log_servers(cluster, "--capacity=128M")
        host = cluster.start_host("host", store, *format_server_flags(servers))
        wait_for_members(host)
        host.run_command("create", "disk", "--size=1G")
        client, write_size = NbdClient(host, "disk"), 64 << 10 if is_control else 640 << 10
        client.write_and_flush(0, os.urandom(write_size))
        for server in servers[:2]:
            server.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        client.write_and_flush(0, os.urandom(write_size))
        latency = time.monotonic() - start_time
        has_bug = latency > 1
        return has_bug, f"a flush of {write_size} bytes took {latency * 1000:.0f} ms with a bucket of 20 ms"


run_reproduction(find_bug)
