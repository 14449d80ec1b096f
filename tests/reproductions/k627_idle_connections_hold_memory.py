"""K627: after a burst of uncached reads, a host without an awake disk holds more than its documented memory, in partly used pages of the allocator.

The host has --memory-limit=32M, --page-cache-size=16M and --cache-size=64M, so its bound without guests is about 81 MiB.

With `--control`, the same bytes are read with 8 requests in flight instead of 1,024.
"""

# requires: seconds=40 cores=4 memory_gib=4

import os
import time

from fleet import (
    FleetCluster,
    call_checked,
    create_and_wake,
    create_guest,
    get_memory_mib,
    map_async,
    open_nbd,
    print_event,
    verify_guests,
)
from harness import run_reproduction

DISK_COUNT, SLOT_COUNT, DOCUMENTED_MIB = 8, 256, 32 + 32 + 16 + 1


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        store = cluster.start_store("store")
        writer = cluster.start_host("writer", store)
        guests = [
            create_guest(
                f"disk-{index}",
                slot_count=SLOT_COUNT,
                slot_size=262144,
                stride=64 << 20,
                write_count=SLOT_COUNT,
                is_sequential=1,
                period_us=0,
                round_limit=1,
                random_bytes=4096,
            )
            for index in range(DISK_COUNT)
        ]
        create_and_wake(writer, guests)
        for guest in guests:
            guest.start_load()
        while any(guest.is_running for guest in guests):
            time.sleep(0.2)
        writer.run_command("drain")
        host = cluster.start_host("host", store, "--memory-limit=32M", "--page-cache-size=16M")
        idle_mib = get_memory_mib(host)

        async def read_serially(guest):
            send_command, _ = await open_nbd(await call_checked(host, "POST", f"/v1/disks/{guest.disk_name}/wake", {}))
            for slot in range(SLOT_COUNT):
                await send_command(0, slot * guest.stride, guest.slot_size)

        if is_control:
            map_async(read_serially, guests)
        else:
            assert not verify_guests([host], guests)
        host.run_command("drain")
        samples = []
        for _ in range(8):
            time.sleep(3)
            samples.append(get_memory_mib(host))
            print_event(
                f"anonymous RSS {samples[-1]} MiB, {len(os.listdir(f'/proc/{host.process.pid}/fd'))} descriptors"
            )
        return (
            samples[2] - idle_mib > DOCUMENTED_MIB,
            f"9 s after the drain, RSS is {samples[2]} MiB, and {samples[-1]} after 24 s; {idle_mib} at the start; documented: {DOCUMENTED_MIB}",
        )


run_reproduction(find_bug)
