"""K620: a host admits more wakes than its descriptor limit can serve, and its connected guests then stall permanently.

A wake is admitted while 64 descriptors are free, and nothing is reserved for its guest's connection. Once the guests
connect, the accept loops take every descriptor that a store connection releases. After a store outage of 6 s, the
host has no store connection and cannot open one, so no flush completes again, and its API accepts no connection.

With `--control`, the descriptor limit is 2,048 instead of 1,024.
"""

# requires: seconds=125 cores=4 memory_gib=4

import shutil
import time

from fleet import (
    FleetCluster,
    call_api,
    create_and_wake,
    create_guest,
    map_parallel,
    monitor_load,
    print_event,
    stop_guests,
    wake_guest,
)
from harness import run_reproduction

OUTAGE_SECONDS = 6
OBSERVATION_SECONDS = 60


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        cluster.extra_environment = {}
        store = cluster.start_store("store")
        peer = cluster.start_host("peer", store)
        cluster.command_prefix = [shutil.which("prlimit"), f"--nofile={2048 if is_control else 1024}"]
        host = cluster.start_host("host", store)
        early_guests = [create_guest(f"early-{index}") for index in range(20)]
        late_guests = [create_guest(f"late-{index}", period_us=2_000_000) for index in range(600)]
        create_and_wake(host, early_guests)
        for guest in early_guests:
            guest.start_load()
        map_parallel(
            lambda guest: call_api(peer, "PUT", f"/v1/disks/{guest.disk_name}", {"size": guest.disk_size}), late_guests
        )
        map_parallel(lambda guest: wake_guest(host, guest), late_guests, 16)
        for guest in late_guests:
            guest.start_load()
        monitor_load(10, {"early": early_guests}, [])
        store.send_request("PUT", "/_control/faults/1", {"kind": "disconnect", "client": "host"})
        time.sleep(OUTAGE_SECONDS)
        store.send_request("DELETE", "/_control/faults")
        print_event("the store works again")
        monitor_load(15, {"early": early_guests}, [])
        initial_count = sum(guest.durable_round for guest in early_guests)
        monitor_load(OBSERVATION_SECONDS, {"early": early_guests}, [], 15)
        flush_count = sum(guest.durable_round for guest in early_guests) - initial_count
        health_status = call_api(host, "GET", "/healthz", timeout=5)[0]
        print(peer.run_command("hosts"))
        stop_guests(early_guests + late_guests, 0)
        expected_count = len(early_guests) * 5 * OBSERVATION_SECONDS
        return flush_count < expected_count / 5, (
            f"{flush_count} of about {expected_count} flushes of the first 20 guests completed in {OBSERVATION_SECONDS} s, "
            f"from 15 s after the outage; GET /healthz: {health_status or 'no response'}"
        )


run_reproduction(find_bug)
