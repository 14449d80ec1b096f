"""K622: guests that send large write requests take all of --memory-limit, and the writes of nearly idle disks wait for seconds.

A write of any size is admitted while its disk is below the share, and a disk that holds nothing is below any share
above 0. So 48 bulk writers with requests of 32 MiB fill the default limit of 1G on a link of 200 Mbit/s, the share
falls to 0, and a 4 KiB write of a disk that holds a few KiB waits for the other disks' uploads.

With `--control`, the same bulk writers use requests of 1 MiB.
"""

# requires: seconds=60 cores=4 memory_gib=8

import os
import time

from fleet import FleetCluster, create_and_wake, create_guest, get_metrics, stop_guests
from harness import NBD_WRITE, NbdClient, run_reproduction

BULK_DISK_COUNT = 48
REQUEST_SIZE = 32 << 20
DURATION_SECONDS = 40


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        cluster.extra_environment = {}
        store = cluster.start_store("store", "--link-rate=200Mbit")
        host = cluster.start_host("host", store)
        size = 1 << 20 if is_control else REQUEST_SIZE
        bulk_guests = [
            create_guest(
                f"bulk-{index}",
                slot_size=size,
                stride=size,
                slot_count=1024,
                is_sequential=1,
                flush_interval=0,
                period_us=0,
                random_bytes=1024,
            )
            for index in range(BULK_DISK_COUNT)
        ]
        create_and_wake(host, bulk_guests)
        host.run_command("create", "light", "--size", "1G")
        client = NbdClient(host, "light")
        for guest in bulk_guests:
            guest.start_load()
        time.sleep(5)
        latencies, shares, dirty_sizes, deadline = [], [], [], time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            metrics = get_metrics(host)
            shares.append(metrics["memory_share_bytes"])
            dirty_sizes.append(metrics["dirty_bytes"])
            start = time.monotonic()
            client.send_command(NBD_WRITE, 0, 4096, os.urandom(4096))
            latencies.append(time.monotonic() - start)
            time.sleep(0.2)
        stop_guests(bulk_guests, 0)
        slow_count = sum(latency > 1 for latency in latencies)
        return slow_count >= 3, (
            f"{slow_count} of {len(latencies)} unflushed 4 KiB writes of the light disk took over 1 s, the longest {max(latencies):.2f} s; "
            f"lowest share {min(shares) / 2**20:.1f} MiB; dirty_bytes up to {max(dirty_sizes) / 2**20:.0f} MiB"
        )


run_reproduction(find_bug)
