"""K605: two hosts exceed a quota of disks after its ledger has been deleted.

docs/internals/formats.md allows an operator to delete a ledger, and docs/tenants.md promises that hosts do not exceed `disks`
unless one stalls for a minute. The first host has a surplus. It takes the new ledger for its own, because both have the same
`recall_id`, and uses the surplus after the second host has given away the whole quota. With `--control`, the ledger stays.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import TenantCluster
from harness import Server, run_reproduction
from s3_client import send_s3_request

DISK_LIMIT = 200


def find_bug(is_control: bool) -> tuple[bool, str]:
    token = {"name": "team", "token": "team-token", "scope": "prefix=team.", "quota": {"disks": DISK_LIMIT}}
    with TenantCluster([token]) as cluster, ThreadPoolExecutor(8) as pool:
        first, second = cluster.start_tenant_host("first"), cluster.start_tenant_host("second")

        def create_disk(host: Server, name: str) -> str:
            return host.try_request("PUT", f"/v1/disks/team.{name}", {"size": 4096}, "team-token").kind

        create_disk(first, "initial")
        if not is_control:
            send_s3_request(cluster.store, "DELETE", "quotas/team..prefix")
        time.sleep(2)
        list(pool.map(lambda index: create_disk(second, f"second-{index}"), range(DISK_LIMIT)))
        results = [create_disk(first, f"first-{index}") for index in range(4)]
        disk_count = len(first.send_request("GET", "/v1/disks")["disks"])
        return (
            disk_count > DISK_LIMIT,
            f"disk_count={disk_count} under a quota of {DISK_LIMIT}; the last creates: {results}",
        )


run_reproduction(find_bug)
