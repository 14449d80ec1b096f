"""K626: the return of a paused host makes the forced wakes of its disks several times slower, and its log is sealed repeatedly.

One of six hosts has 800 disks, and is paused for 3 s. All its disks are woken by force on the other five. The store allows
112 writes/s and 176 reads/s for each host.

With `--control`, the host stays paused.
"""

# requires: seconds=85 cores=8 memory_gib=4

import collections
import os
import signal
import time

from fleet import (
    FleetCluster,
    Guest,
    create_and_wake,
    create_guest,
    describe_requests,
    describe_times,
    get_metrics,
    map_parallel,
    print_event,
    start_wakes,
    stop_guests,
    sum_metrics,
)
from harness import run_reproduction

DISK_COUNT, HOST_COUNT = 800, 6
TIMEOUT_SECONDS = 150


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        store = cluster.start_store("store")
        host = cluster.start_host("host", store)
        survivors = map_parallel(lambda index: cluster.start_host(f"survivor-{index}", store), range(HOST_COUNT - 1))
        guests = [create_guest(f"disk-{index}", period_us=500_000) for index in range(DISK_COUNT)]
        create_and_wake(host, guests)
        for guest in guests:
            guest.start_load()
        store.send_request(
            "PUT", "/_control/settings", {"write_rate": 112 * HOST_COUNT // 4, "read_rate": 176 * HOST_COUNT // 4}
        )
        time.sleep(5)
        new_guests = [create_guest(guest.disk_name, base_offset=1 << 20, round_limit=1) for guest in guests]
        errors, start_time, first_metrics = collections.Counter(), time.monotonic(), sum_metrics(survivors)
        first_host_metrics = sum_metrics([host])
        host.process.send_signal(signal.SIGSTOP)
        start_wakes(
            [(survivors[index % len(survivors)], guest) for index, guest in enumerate(new_guests)],
            errors,
            Guest.start_load,
            force=True,
        )
        if not is_control:
            time.sleep(3.0)
            host.process.send_signal(signal.SIGCONT)
        metrics = {}
        while time.monotonic() - start_time < TIMEOUT_SECONDS and not all(guest.first_flush_us for guest in new_guests):
            time.sleep(5)
            metrics = {} if is_control else get_metrics(host)
            print_event(
                f"recovered={sum(guest.first_flush_us > 0 for guest in new_guests)}",
                {name: metrics.get(name) for name in ("awake_disks", "sealed_logs_total", "reattachments_total")},
                "store descriptors:",
                len(os.listdir(f"/proc/{store.process.pid}/fd")),
            )
        print_event(
            "survivors, accepted/throttled:", describe_requests(first_metrics, sum_metrics(survivors)), dict(errors)
        )
        if not is_control:
            print_event(
                "returned host, accepted/throttled:", describe_requests(first_host_metrics, sum_metrics([host]))
            )
        times = [guest.first_flush_us / 1e6 - start_time for guest in new_guests if guest.first_flush_us]
        stop_guests(guests + new_guests, 0)
        seal_count = metrics.get("sealed_logs_total", 0)
        observation = f"first flushes: {describe_times(times, DISK_COUNT)}; {seal_count:.0f} seals and {metrics.get('reattachments_total', 0):.0f} re-attachments on the former holder"
        return seal_count >= 4 and (len(times) < DISK_COUNT or max(times) > 22), observation


run_reproduction(find_bug)
