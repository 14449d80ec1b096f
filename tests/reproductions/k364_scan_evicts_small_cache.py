"""K364: a sequential read evicts more than a quarter of another disk's idle data from a cache of 64 MiB.

It depends on timing. --control turns readahead off.
"""

# requires: seconds=30

import os
import random
import time

from harness import MIB, Cluster, NbdClient, Server, run_reproduction

IDLE_SIZE, SCAN_SIZE, CHUNK_SIZE = 56 * MIB, 256 * MIB, 64 << 10


def count_fetched_bytes(host: Server) -> float:
    metrics = host.get_metrics().items()
    return sum(value for key, value in metrics if key.startswith("store_request_bytes_total") and '"get"' in key)


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        writer = cluster.start_host("writer", store)
        for name, size in [("idle", IDLE_SIZE), ("scanned", SCAN_SIZE)]:
            writer.run_command("create", name, f"--size={size}")
            client = NbdClient(writer, name)
            for offset in range(0, size, 4 * MIB):
                client.write_bytes(offset, os.urandom(4 * MIB))
            writer.run_command("sleep", name)
        flags = ["--read-around-size=0", "--read-hedge-count=1", "--history-size=0"]
        host = cluster.start_host("host", store, *flags, *["--readahead-size=0"] * is_control)
        idle_client, scan_client = NbdClient(host, "idle"), NbdClient(host, "scanned")
        offsets = random.Random(1).sample(range(0, IDLE_SIZE, CHUNK_SIZE), IDLE_SIZE // CHUNK_SIZE)

        def measure_miss_ratio(offsets: list[int]) -> float:
            initial_count = count_fetched_bytes(host)
            for offset in offsets:
                idle_client.read_bytes(offset, CHUNK_SIZE)
            time.sleep(1)
            return (count_fetched_bytes(host) - initial_count) / IDLE_SIZE

        ratios = [measure_miss_ratio(offsets) for _ in range(3)]
        if ratios[0] < 0.9 or ratios[2] > 0.02:
            raise RuntimeError(f"the miss ratios before the scan are {ratios}")
        for offset in range(0, SCAN_SIZE, MIB):
            scan_client.read_bytes(offset, MIB)
        # The most recently used chunks come first, so the misses evict none that has yet to be read.
        ratio = measure_miss_ratio(offsets[::-1])
        return ratio > 0.25, f"the scan evicted {ratio:.0%} of the idle data"


run_reproduction(find_bug)
