"""K625: after 20 s of throttling, a host's writes stay at two thirds of their rate, and wait up to 20 s, on a store that carried them before.

A host with log servers and 750 disks needs about 135 writes/s, and the store allows 220. For 20 s it allows 100. Once memory
is full, each checkpoint frees less than half as much, so the same load needs more writes than the store allows.

With `--control`, the limit stays at 220.
"""

# requires: seconds=120 cores=8 memory_gib=12

import time

from fleet import (
    WRITE_STAGE,
    FleetCluster,
    copy_histograms,
    create_and_wake,
    create_guest,
    describe_latency,
    describe_requests,
    print_event,
    stop_guests,
    sum_metrics,
)
from harness import run_reproduction, skip_reproduction

DISK_COUNT, NORMAL_RATE, REDUCED_RATE = 750, 220, 100
MEMORY_MIB = 128


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        store = cluster.start_store("store")
        servers = [
            cluster.start_log_server(
                f"server-{zone}", zone, f"--capacity={8 * MEMORY_MIB}M", f"--max-log-size={8 * MEMORY_MIB}M"
            )
            for zone in "abc"
        ]
        host = cluster.start_host(
            "host",
            store,
            f"--memory-limit={MEMORY_MIB}M",
            "--no-busy-polling",
            *(f"--log-server={server.url}" for server in servers),
        )
        guests = [
            create_guest(
                f"disk-{index}",
                slot_count=128,
                slot_size=MEMORY_MIB * 192,
                period_us=500_000,
                random_bytes=64 * 1024 // MEMORY_MIB,
            )
            for index in range(DISK_COUNT)
        ]
        create_and_wake(host, guests)
        for guest in guests:
            guest.start_load()

        def measure_phase(write_rate, interval_count):
            """Returns the guests' writes per second in the last interval of 10 s."""
            store.send_request("PUT", "/_control/settings", {"write_rate": write_rate // 4})
            for _ in range(interval_count):
                metrics, histograms = sum_metrics([host]), copy_histograms(0)
                time.sleep(10)
                new_metrics, new_histograms = sum_metrics([host]), copy_histograms(0)
                print_event(
                    f"limit={write_rate}/s writes:",
                    describe_latency(histograms, new_histograms, WRITE_STAGE),
                    f"share={new_metrics['memory_share_bytes'] / 1024:.0f}KiB",
                    describe_requests(metrics, new_metrics),
                )
            return (sum(new_histograms[WRITE_STAGE]) - sum(histograms[WRITE_STAGE])) / 10

        measure_phase(14_000, 1)
        rate_before = measure_phase(NORMAL_RATE, 2)
        if rate_before < 1.9 * DISK_COUNT:
            skip_reproduction(f"this machine reaches only {rate_before} writes/s before the throttling")
        measure_phase(NORMAL_RATE if is_control else REDUCED_RATE, 2)
        rate_after = measure_phase(NORMAL_RATE, 5)
        stop_guests(guests, 0)
        return (
            rate_after < 0.8 * rate_before,
            f"{rate_before:.0f} writes/s before, and {rate_after:.0f} in the last 10 s, with the same limit",
        )


run_reproduction(find_bug)
