"""K624: guests that refill their caches starve the takeover of a dead host, although recovery has priority on a throttling store.

Four hosts share a store that allows 112 writes/s and 176 reads/s for each. One dies with 500 disks, which are woken by
force on the other three. Each of those has 100 guests that read uncached blocks, one at a time.

With `--control`, those guests are awake but do not read.
"""

# requires: seconds=180 cores=8 memory_gib=8

import asyncio
import collections
import random
import threading
import time

from fleet import (
    FleetCluster,
    Guest,
    call_api,
    call_checked,
    create_and_wake,
    create_guest,
    describe_requests,
    describe_times,
    map_async,
    map_parallel,
    open_nbd,
    print_event,
    start_wakes,
    stop_guests,
    sum_metrics,
)
from harness import run_reproduction

DISK_COUNT, READER_COUNT, HOST_COUNT = 500, 300, 4
BASE_MIB, TIMEOUT_SECONDS = 2048, 140


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        store = cluster.start_store("store")
        host = cluster.start_host("host", store)
        survivors = map_parallel(lambda index: cluster.start_host(f"survivor-{index}", store), range(HOST_COUNT - 1))
        base = create_guest(
            "base",
            slot_count=BASE_MIB,
            slot_size=1 << 20,
            stride=1 << 20,
            write_count=BASE_MIB,
            is_sequential=1,
            period_us=0,
            round_limit=1,
            random_bytes=256,
        )
        guests = [create_guest(f"disk-{index}", period_us=500_000) for index in range(DISK_COUNT)]
        create_and_wake(host, [base, *guests])
        for guest in [base, *guests]:
            guest.start_load()
        while base.is_running:
            time.sleep(0.2)
        host.run_command("sleep", "base")
        host.run_command("snapshot", "create", "base@v1")
        forks = map_async(
            lambda index: call_checked(
                survivors[index % len(survivors)],
                "POST",
                "/v1/disks/base/snapshots/v1/forks",
                {"name": f"reader-{index}", "wake": {}},
            ),
            range(READER_COUNT),
        )
        store.send_request(
            "PUT", "/_control/settings", {"write_rate": 112 * HOST_COUNT // 4, "read_rate": 176 * HOST_COUNT // 4}
        )
        stop_event, read_times = threading.Event(), []

        async def read_blocks(fork):
            send_command, _writer = await open_nbd(fork["attachment"])
            while not stop_event.is_set() and not is_control:
                try:
                    await send_command(0, random.randrange(BASE_MIB * 256) * 4096, 4096)
                except (asyncio.IncompleteReadError, ConnectionError):
                    return
                read_times.append(time.monotonic())

        threading.Thread(target=map_async, args=(read_blocks, forks, READER_COUNT), daemon=True).start()
        time.sleep(5)
        new_guests = [create_guest(guest.disk_name, base_offset=1 << 20, round_limit=1) for guest in guests]
        errors, start_time, first_metrics = collections.Counter(), time.monotonic(), sum_metrics(survivors)
        host.process.kill()
        start_wakes(
            [(survivors[index % len(survivors)], guest) for index, guest in enumerate(new_guests)],
            errors,
            Guest.start_load,
            force=True,
        )
        while time.monotonic() - start_time < TIMEOUT_SECONDS and not all(guest.first_flush_us for guest in new_guests):
            metrics, read_count = sum_metrics(survivors), len(read_times)
            time.sleep(10)
            print_event(
                f"recovered={sum(guest.first_flush_us > 0 for guest in new_guests)} guest_reads={len(read_times) - read_count}",
                describe_requests(metrics, sum_metrics(survivors)),
            )
        print_event("accepted/throttled:", describe_requests(first_metrics, sum_metrics(survivors)), dict(errors))
        if pending_guests := [guest for guest in new_guests if not guest.first_flush_us]:
            print_event(call_api(survivors[0], "GET", f"/v1/disks/{pending_guests[-1].disk_name}")[1])
        times = [guest.first_flush_us / 1e6 - start_time for guest in new_guests if guest.first_flush_us]
        stop_event.set()
        stop_guests(guests + new_guests, 0)
        return len(times) < DISK_COUNT or max(
            times
        ) > 60, f"first flushes after the host's death: {describe_times(times, DISK_COUNT)}"


run_reproduction(find_bug)
