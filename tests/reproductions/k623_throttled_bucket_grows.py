"""K623: while the store throttles a host with 800 busy disks, its deletions fall behind and the bucket keeps growing.

The store allows 36 writes/s, and the documents require about 35. Each guest overwrites the same 1 MiB, so the live data
is constant. Checkpoint PUTs keep the store in a run of 503s, during which every deletion waits.

With `--control`, the host has 100 disks under the same limit.
"""

# requires: seconds=185 cores=8 memory_gib=12

import time

from fleet import FleetCluster, create_and_wake, create_guest, describe_guests, describe_host, print_event, stop_guests
from harness import run_reproduction
from s3_client import list_objects

WRITE_RATE = 36
SETTLING_SECONDS = 50
OBSERVATION_SECONDS = 100


def sample_bucket(store, host, guests, seconds):
    slots, counters = list_objects(store, "logs/"), store.send_request("GET", "/_control/counters")
    print_event(
        f"flushes: {describe_guests(guests, seconds)}; commit objects: {len(slots)}, {sum(slots.values()) >> 20} MiB;",
        f"bucket: {counters['object_count']} objects, {counters['stored_bytes'] >> 20} MiB; {describe_host(host)}",
    )
    return counters["object_count"], counters["stored_bytes"] >> 20


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        cluster.extra_environment = {}
        store = cluster.start_store("store")
        host = cluster.start_host("host", store)
        guests = [
            create_guest(f"disk-{index}", period_us=25_000 if is_control else 200_000)
            for index in range(100 if is_control else 800)
        ]
        create_and_wake(host, guests)
        for guest in guests:
            guest.start_load()
        time.sleep(10)
        store.send_request("PUT", "/_control/settings", {"write_rate": WRITE_RATE, "partition_count": 1})
        time.sleep(SETTLING_SECONDS)
        first = last = sample_bucket(store, host, guests, 10 + SETTLING_SECONDS)
        for _ in range(OBSERVATION_SECONDS // 20):
            time.sleep(20)
            last = sample_bucket(store, host, guests, 20)
        stop_guests(guests, 0)
        return last[0] > first[0] * 1.2 and last[1] > first[1] * 1.2, (
            f"in {OBSERVATION_SECONDS} s at {WRITE_RATE} writes/s, the bucket went from {first[0]} to {last[0]} objects, "
            f"and from {first[1]} to {last[1]} MiB"
        )


run_reproduction(find_bug)
