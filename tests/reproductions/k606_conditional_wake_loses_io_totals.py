"""K606: no host reports the I/O totals of an attachment that `wake --force --if-content-version` has ended.

docs/tenants.md (Billing) promises that an attachment's reads, writes and flushes are returned by its sleep and logged by its
holder, and are lost only with the host. The holder releases the disk in order, with every completed write, but neither logs
the totals nor returns them to `sleep?attachment=`. With `--control`, the forced wake has no content version.
"""

import os
import time

from deployment import TenantCluster
from harness import BLOCK_SIZE, NbdClient, run_reproduction

WRITE_COUNT = 37


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        first, second = cluster.start_tenant_host("first"), cluster.start_tenant_host("second")
        first.send_request("PUT", "/v1/tenants/acme", {})
        first.send_request("PUT", "/v1/disks/acme.db", {"size": 1 << 20, "tenant": "acme"})
        guest = NbdClient(first, "acme.db", timeout=60)
        for index in range(WRITE_COUNT):
            guest.write_and_flush(index * BLOCK_SIZE, os.urandom(BLOCK_SIZE))
        version = first.send_request("PUT", "/v1/disks/acme.db/snapshots/moved")["content_version"]
        request = {"force": True} if is_control else {"force": True, "if_content_version": version}
        second.send_request("POST", "/v1/disks/acme.db/wake", request)
        time.sleep(8)
        sleep = first.try_request("POST", f"/v1/disks/acme.db/sleep?attachment={guest.attachment['id']}")
        first.process.terminate()
        first.process.wait()
        is_logged = any(f"write_count={WRITE_COUNT}" in host.log_path.read_text() for host in (first, second))
        totals = sleep.body.get("attachment_io")
        return not is_logged and not totals, f"a log has write_count={WRITE_COUNT}: {is_logged}; attachment_io={totals}"


run_reproduction(find_bug)
