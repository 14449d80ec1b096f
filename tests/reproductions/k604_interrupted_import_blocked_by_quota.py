"""K604: an interrupted import cannot be repeated if it takes more than half of the remaining quota.

docs/lifecycle.md promises that a `create`, `import` or `delete` of the name cancels an unfinished import, "so an interrupted
one can be repeated". The host crashes during an import of 600 MiB under a quota of 1 GiB. The tenant has no disk, but
the repetition and a `create` of that name fail with `quota_exceeded`: the quota is checked before the unfinished import
of the same name is cancelled. With `--control`, the token has no quota.
"""

# requires: seconds=85

import os
import time

from deployment import TenantCluster
from harness import run_reproduction

IMAGE_SIZE = 600 << 20


def find_bug(is_control: bool) -> tuple[bool, str]:
    token = {"name": "acme", "token": "acme-token", "scope": "tenant=acme"}
    with TenantCluster([token if is_control else {**token, "quota": {"size": "1G"}}]) as cluster:
        first, second = cluster.start_tenant_host("first"), cluster.start_tenant_host("second")
        second.send_request("PUT", "/v1/tenants/acme", {})
        image_path = cluster.directory / "image.raw"
        image_path.write_bytes(os.urandom(1 << 20))
        os.truncate(image_path, IMAGE_SIZE)
        first.send_request("POST", "/v1/imports", {"name": "acme.db", "size": IMAGE_SIZE}, token="acme-token")
        time.sleep(3)
        first.process.kill()

        results = []
        for delay in (5, 70):
            time.sleep(delay)
            result = second.try_command("import", "acme.db", str(image_path), token="acme-token")
            results.append(f"exit status {result.returncode} {result.stdout.strip()[-170:]!r}")
            if result.returncode == 0:
                return False, f"the repeated import succeeded: {results}"
        usage = second.send_request("GET", "/v1/usage", token="acme-token")
        create = second.try_request("PUT", "/v1/disks/acme.db", {"size": IMAGE_SIZE}, "acme-token")
        return True, (
            f"repeated imports 5 s and 75 s after the crash: {results}; create of the name: {create.kind}; "
            f"usage has disk_count={usage['disk_count']} size={usage['size']}"
        )


run_reproduction(find_bug)
