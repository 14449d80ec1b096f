"""K569: one slow log server limits a guest to that server's speed.

The host's queue to the slow server refers to records that the other two servers have acknowledged, and those count against
the disk's share of --memory-limit. If that share is below the 96 MiB at which the host gives up on a server, the guest's
writes wait for the slow server for as long as it is slow.

With --control, the same server is down instead of slow.
"""

# requires: seconds=35 cores=2

import signal
import time

from harness import Cluster, NbdClient, run_reproduction
from log_cluster import FlushingGuest, ThrottlingProxy, format_server_flags, start_log_servers, wait_for_members

MEMORY_LIMIT = "128M"
WRITE_SIZE = 256 << 10
SLOW_BYTES_PER_SECOND = 2e6


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=20ms")
        servers = start_log_servers(cluster, "--capacity=512M", "--max-log-size=480M")
        proxy = ThrottlingProxy(cluster, servers[2])
        host = cluster.start_host(
            "host", store, f"--memory-limit={MEMORY_LIMIT}", *format_server_flags([*servers[:2], proxy])
        )
        wait_for_members(host)
        host.run_command("create", "disk", "--size=1G")
        guest = FlushingGuest(NbdClient(host, "disk"), WRITE_SIZE, interval=WRITE_SIZE / 25e6)
        start_time = time.monotonic()
        time.sleep(5)
        fault_time = time.monotonic()
        if is_control:
            servers[2].stop_process(signal.SIGKILL)
        else:
            proxy.bytes_per_second = SLOW_BYTES_PER_SECOND
        time.sleep(10)
        measurement_time = time.monotonic()
        time.sleep(15)
        rate_before = len(guest.list_latencies(start_time, fault_time)) * WRITE_SIZE / 5e6
        rate_after = len(guest.list_latencies(measurement_time)) * WRITE_SIZE / 15e6
        print(f"before: {guest.describe_latencies(start_time, fault_time)}")
        print(f"after: {guest.describe_latencies(measurement_time)}")
        for name in (
            "memory_delayed_writes_total",
            "dirty_bytes",
            "log_server_members",
            "log_server_fallback_records_total",
        ):
            print(f"{name}={host.get_metric(name):.0f}")
        print(host.try_command("hosts").stdout)
        has_bug = rate_after < rate_before / 3
        return has_bug, f"the guest wrote {rate_before:.1f} MB/s before, and {rate_after:.1f} MB/s after"


run_reproduction(find_bug)
