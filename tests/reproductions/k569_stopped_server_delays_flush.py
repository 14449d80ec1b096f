"""K569: one stopped log server makes a flush take three syncs of the other two, instead of one.

The host opens its next group over the connections that carry its appends. On both remaining servers, that request writes and
syncs two copies of the catalog before the appends behind it are read. strace adds 70 ms to each sync, as on a busy drive.

With --control, no server is stopped.
"""

# requires: seconds=15 root=1

import signal
import subprocess
import time

from harness import Cluster, NbdClient, run_reproduction
from log_cluster import FlushingGuest, format_server_flags, start_log_servers, wait_for_members

SYNC_DELAY_MICROSECONDS = 70_000


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=100ms")
        servers = start_log_servers(cluster, "--capacity=64M")
        host = cluster.start_host("host", store, *format_server_flags(servers))
        wait_for_members(host)
        host.run_command("create", "disk", "--size=1G")
        for server in servers:
            injection = f"inject=fdatasync:delay_exit={SYNC_DELAY_MICROSECONDS}"
            command = [
                "strace",
                "-fq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fdatasync",
                "-e",
                injection,
                "-p",
                str(server.process.pid),
            ]
            tracer = cluster.enter_context(subprocess.Popen(command))
            cluster.callback(tracer.terminate)
        guest = FlushingGuest(NbdClient(host, "disk"), 4096, interval=0.001)
        time.sleep(1)
        start_time = time.monotonic()
        time.sleep(4)
        stop_time = time.monotonic()
        if not is_control:
            servers[2].process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        has_bug = guest.list_latencies(stop_time)[-1] > 2.5 * SYNC_DELAY_MICROSECONDS / 1e6
        return has_bug, (
            f"before: {guest.describe_latencies(start_time, stop_time)}; after: {guest.describe_latencies(stop_time)}"
        )


run_reproduction(find_bug)
