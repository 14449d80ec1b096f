"""K616: a snapshot of an idle, awake fork can stay long after its expiry, because the holder skips the next check for a day.

If a collection starts just before the expiry and ends after it, the remaining delay is zero and is ignored. The idle disk is
then examined again only after the audit interval. The script wakes 200 forks, and gives each a snapshot that expires in 20 s.
With --control, the disks are no forks, so a collection sends no request and takes no time.
"""

# requires: seconds=95

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_reproduction

DISK_COUNT = 200
LIFETIME_SECONDS = 20
OVERDUE_SECONDS = 60


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster, ThreadPoolExecutor(16) as executor:
        store = cluster.start_store("store")
        host = cluster.start_host("host-1", store, "--gc-interval=5s")
        host.send_request("PUT", "/v1/disks/base", {"size": 1 << 20})
        host.send_request("PUT", "/v1/disks/base/snapshots/v1")

        def prepare_disk(name: str) -> None:
            if is_control:
                host.send_request("PUT", f"/v1/disks/{name}", {"size": 1 << 20})
            else:
                host.send_request("POST", "/v1/disks/base/snapshots/v1/forks", {"name": name})
            host.send_request("POST", f"/v1/disks/{name}/wake", {})
            host.send_request(
                "POST", f"/v1/disks/{name}/snapshots", {"name": "temporary", "expires_in_seconds": LIFETIME_SECONDS}
            )

        def has_snapshot(name: str) -> bool:
            return bool(host.send_request("GET", f"/v1/disks/{name}/snapshots")["snapshots"])

        names = [f"vm-{index}" for index in range(DISK_COUNT)]
        list(executor.map(prepare_disk, names))
        time.sleep(LIFETIME_SECONDS + 10)
        print("snapshots 10 s after the last expiry:", sum(executor.map(has_snapshot, names)))
        time.sleep(OVERDUE_SECONDS - 10)
        remaining_count = sum(executor.map(has_snapshot, names))
        observation = f"{remaining_count} of {DISK_COUNT} snapshots remain {OVERDUE_SECONDS} s (12 times --gc-interval) after their expiry"
        return remaining_count > 0, observation


run_reproduction(find_bug)
