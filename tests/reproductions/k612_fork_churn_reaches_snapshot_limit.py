"""K612: forks of a sleeping disk's current content end in a lasting refusal, although only 20 of them exist at any time.

Each fork adds a hidden snapshot to the parent's head. GC releases those by one swap after it has checked every pin, and any
fork in between preempts that swap. Under steady churn none is ever released, so the parent reaches the limit of 20,000.
A refused fork also swaps the head, so retries keep the refusal in place. The store has no latency and GC has a high
`--gc-rate`, which only shortens the run and favours GC. With --control, the churn pauses for 4 s after every 4,000 forks.
"""

# requires: seconds=300 cores=4

import time
from collections import deque

from harness import ApiError, Cluster, run_reproduction
from s3_client import list_objects

LIVE_FORK_COUNT = 20
FORK_COUNT = 21_000
RETRY_SECONDS = 20


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=0", "--write-rate=0", "--read-rate=0")
        host = cluster.start_host("host-1", store, "--gc-rate=100000")
        host.send_request("PUT", "/v1/disks/template", {"size": 1 << 20})
        live_names, start_time = deque(), time.monotonic()
        for index in range(FORK_COUNT):
            try:
                host.send_request("POST", "/v1/disks/template/forks", {"name": f"job-{index}"})
            except ApiError as error:
                print(f"fork {index + 1} after {time.monotonic() - start_time:.0f} s: {error}", flush=True)
                break
            live_names.append(f"job-{index}")
            if len(live_names) > LIVE_FORK_COUNT:
                host.send_request("POST", f"/v1/disks/{live_names.popleft()}/purge", {})
            if index % 4000 == 3999:
                print(
                    f"{index + 1} forks after {time.monotonic() - start_time:.0f} s; {len(list_objects(store, 'snapshots/'))} objects under snapshots/",
                    flush=True,
                )
                time.sleep(4 if is_control else 0)
        else:
            return False, f"all {FORK_COUNT} forks succeeded"
        refused_count, end_time = 0, time.monotonic() + RETRY_SECONDS
        while time.monotonic() < end_time:
            try:
                host.send_request("POST", "/v1/disks/template/forks", {"name": f"retry-{refused_count}"})
                break
            except ApiError:
                refused_count += 1
        disk_count = len(host.send_request("GET", "/v1/disks")["disks"])
        return (
            True,
            f"forks are refused with {disk_count - 1} forks and no named snapshot; {refused_count} retries in a row failed too",
        )


run_reproduction(find_bug)
