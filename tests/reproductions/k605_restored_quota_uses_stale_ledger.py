"""K605: one host exceeds the quota of an account with over 1,000 disks after the quota was lifted and set again.

docs/tenants.md promises that a reload changes a quota, and that a create beyond it fails with `quota_exceeded`. The account has
1,050 disks under a quota of 1,200. The quota is removed from the token file, 150 disks are created, and it is put back. The
host trusts the old ledger of a large account, and admits 150 more. With `--control`, the quota stays in the file.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import TenantCluster
from harness import run_reproduction

DISK_LIMIT = 1200
RELOAD_SECONDS = 3


def find_bug(is_control: bool) -> tuple[bool, str]:
    unlimited_token = {"name": "team", "token": "team-token", "scope": "prefix=team."}
    limited_token = {**unlimited_token, "quota": {"disks": DISK_LIMIT}}
    with TenantCluster([limited_token]) as cluster, ThreadPoolExecutor(4) as pool:
        host = cluster.start_tenant_host("host")

        def create_disks(indexes: range) -> int:
            def create_disk(index: int) -> bool:
                return host.try_request("PUT", f"/v1/disks/team.{index}", {"size": 4096}, "team-token").kind == "ok"

            return sum(pool.map(create_disk, indexes))

        disk_count = create_disks(range(1050))
        time.sleep(25)  # The host returns its grant after 20 s.
        cluster.write_tokens([limited_token if is_control else unlimited_token])
        time.sleep(RELOAD_SECONDS)
        disk_count += create_disks(range(1050, DISK_LIMIT))
        cluster.write_tokens([limited_token])
        time.sleep(RELOAD_SECONDS)
        added_count = create_disks(range(DISK_LIMIT, DISK_LIMIT + 160))
        return (
            added_count > 0,
            f"with {disk_count} disks under a quota of {DISK_LIMIT}, {added_count} more creates succeeded",
        )


run_reproduction(find_bug)
