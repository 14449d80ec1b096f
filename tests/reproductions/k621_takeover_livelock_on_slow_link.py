"""K621: a takeover never finishes on a link of 100 Mbit/s that delivers whole responses, as dev-store's --link-rate and a buffering proxy do.

The recoverer requests a quarter of --memory-limit, about 240 MiB in 1,000 GETs, at once. They share the link equally, so
each needs about 20 s, and the longest timeout is 16 s. All time out together and are repeated at the same concurrency.

With `--control`, the recoverer has --memory-limit=128M, so it has fewer bytes in flight on the same link.
"""

# requires: seconds=185 cores=8 memory_gib=8

import time

from fleet import FleetCluster, create_and_wake, create_guest, get_metrics, monitor_load, print_event, stop_guests
from harness import run_reproduction

TIMEOUT_SECONDS = 140


def find_bug(is_control: bool) -> tuple[bool, str]:
    with FleetCluster() as cluster:
        cluster.extra_environment = {}
        store = cluster.start_store("store")
        host = cluster.start_host("host", store)
        peer = cluster.start_host("peer", store, *(["--memory-limit=128M"] if is_control else []))
        guests = [
            create_guest(f"disk-{index}", slot_count=256, random_bytes=2048, period_us=400_000) for index in range(800)
        ]
        create_and_wake(host, guests)
        for guest in guests:
            guest.start_load()
        monitor_load(19.9, {"flushes": guests}, [host], 10)
        store.send_request("PUT", "/_control/settings", {"link_rate": "100Mbit"})
        host.process.kill()
        stop_guests(guests, 0)
        start = time.monotonic()
        while time.monotonic() - start < TIMEOUT_SECONDS:
            time.sleep(10)
            metrics = get_metrics(peer)
            request_count, failure_count = (
                metrics[f'store_{name}_total{{class="recovery",method="get"}}']
                for name in ("requests", "failed_requests")
            )
            uploaded_mib = metrics['store_request_bytes_total{class="recovery",method="put"}'] / 2**20
            observation = f"{failure_count:.0f} of {request_count:.0f} GETs of the recoverer have failed, and it has uploaded {uploaded_mib:.0f} MiB"
            print_event(observation)
            if metrics["recoveries_total"]:
                return False, f"the takeover finished within {time.monotonic() - start:.0f} s; {observation}"
        return (
            uploaded_mib < 10 or failure_count > request_count / 2,
            f"the takeover has not finished after {TIMEOUT_SECONDS} s; {observation}",
        )


run_reproduction(find_bug)
