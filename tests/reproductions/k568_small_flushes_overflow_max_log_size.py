"""K568: one guest with small, compressible flushes overflows --max-log-size again and again.

A host is documented to checkpoint as if --log-size-target were a quarter of the servers' --max-log-size. It scales only the
compressed bytes of its records that way, although each batch takes at least 4 KiB on a server. All three servers then refuse
it, its flushes go to the bucket, and each repetition doubles the servers' quarantine.

With --control, the host has that quarter as its explicit --log-size-target.
"""

# requires: seconds=110

import struct
import time

from harness import Cluster, NbdClient, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members

DURATION_SECONDS = 100
FLUSHES_PER_SECOND = 600


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store")
        servers = start_log_servers(cluster, "--capacity=128M", "--max-log-size=48M")
        flags = ["--log-size-target=12M"] if is_control else []
        host = cluster.start_host("host", store, *flags, *format_server_flags(servers))
        wait_for_members(host)
        host.run_command("create", "disk", "--size=1G")
        client, start_time, flush_count, slow_seconds = NbdClient(host, "disk"), time.monotonic(), 0, 0.0
        while (flush_time := time.monotonic()) < start_time + DURATION_SECONDS:
            client.write_and_flush(flush_count % 64 * 4096, struct.pack(">Q", flush_count + 1) * 512)
            flush_count, latency = flush_count + 1, time.monotonic() - flush_time
            slow_seconds += latency if latency > 0.02 else 0
            time.sleep(max(0, 1 / FLUSHES_PER_SECOND - latency))
        full_count = host.log_path.read_text().count("has reached its --max-log-size")
        fallback_count = host.get_metric("log_server_fallback_records_total")
        checkpoint_count = host.get_metric("checkpoints_total")
        return full_count > 0, (
            f"flush_count={flush_count}, checkpoint_count={checkpoint_count:.0f}, "
            f"refusals for --max-log-size={full_count}, flushes through the bucket={fallback_count:.0f}, "
            f"seconds in flushes of over 20 ms={slow_seconds:.0f} of {DURATION_SECONDS}"
        )


run_reproduction(find_bug)
