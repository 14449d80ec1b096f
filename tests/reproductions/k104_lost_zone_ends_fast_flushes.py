"""K104: while one of three log stores is down, flushes have the main bucket's latency.

The main bucket takes 100 ms, and the log stores 5 ms. With --control, no log store fails.
"""

# requires: seconds=20

import os
import statistics
import time

from harness import BLOCK_SIZE, Cluster, NbdClient, run_reproduction, wait_until

MAIN_LATENCY_MS, FLUSH_COUNT = 100, 30


def measure_median_flush_ms(client: NbdClient) -> float:
    durations = []
    for index in range(FLUSH_COUNT):
        start_time = time.monotonic()
        client.write_and_flush(index * BLOCK_SIZE, os.urandom(BLOCK_SIZE))
        durations.append((time.monotonic() - start_time) * 1000)
    return statistics.median(durations)


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", f"--latency={MAIN_LATENCY_MS}ms")
        zones = [cluster.start_store(f"zone-{index}", "--latency=5ms", "--bucket=log") for index in range(3)]
        flags = [flag for zone in zones for flag in ("--log-store=s3://log", f"--log-store-endpoint={zone.url}")]
        host = cluster.start_host("host", store, *flags)
        wait_until(lambda: host.get_metric("log_store_usable") == 3, "3 usable log stores")
        host.run_command("create", "disk", "--size=1M")
        client = NbdClient(host, "disk")
        before_ms = measure_median_flush_ms(client)
        if not is_control:
            zones[0].kill_process()
        time.sleep(10)
        after_ms = measure_median_flush_ms(client)
        return after_ms >= MAIN_LATENCY_MS, f"median flush: before_ms={before_ms:.0f} after_ms={after_ms:.0f}"


run_reproduction(find_bug)
