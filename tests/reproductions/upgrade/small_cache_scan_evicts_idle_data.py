#!/usr/bin/env python3
"""K364: a scan must evict at most a quarter of another disk's idle data, also from a cache of 64 MiB.

--control turns readahead off.
"""

import random, re

from host_cluster import *

IDLE_SIZE, SCAN_SIZE, CHUNK_SIZE = 56 * MIB, 256 * MIB, 64 * KIB


def check_scan(is_control):
    with Cluster("--latency=2ms") as cluster:
        writer = cluster.add_host("writer").start_process()
        for name, size in [("idle", IDLE_SIZE), ("scanned", SCAN_SIZE)]:
            writer.create_disk(name, size)
            client = NbdClient(writer.wake_disk(name))
            for offset in range(0, size, 4 * MIB):
                client.write_data(offset, os.urandom(4 * MIB))
            writer.require_response("POST", f"/v1/disks/{name}/sleep")
        arguments = ["--read-around-size=0", "--read-hedge-count=1", "--history-size=0"]
        host = cluster.add_host("a", cache_size="64M").start_process(*arguments, *["--readahead-size=0"] * is_control)
        idle_client, scan_client = (NbdClient(host.wake_disk(name)) for name in ["idle", "scanned"])
        offsets = random.Random(1).sample(range(0, IDLE_SIZE, CHUNK_SIZE), IDLE_SIZE // CHUNK_SIZE)

        def count_fetched_bytes():
            pattern = r'(?im)^wakedisk_store_request_bytes_total.*method="get".* (\S+)$'
            return sum(map(float, re.findall(pattern, host.require_response("GET", "/metrics"))))

        def measure_miss_ratio(offsets):
            initial_count = count_fetched_bytes()
            for offset in offsets:
                idle_client.read_data(offset, CHUNK_SIZE)
            time.sleep(1)
            return (count_fetched_bytes() - initial_count) / IDLE_SIZE

        ratios = [measure_miss_ratio(offsets) for _ in range(3)]
        require_condition(ratios[0] > 0.9 and ratios[2] < 0.02, f"the miss ratios before the scan are {ratios}")
        for offset in range(0, SCAN_SIZE, MIB):
            scan_client.read_data(offset, MIB)
        # The most recently used chunks come first, so the misses evict none that has yet to be read.
        ratio = measure_miss_ratio(offsets[::-1])
        return ratio > 0.25, f"the scan evicted {ratio:.0%} of the idle data"


run_scenario(check_scan)
