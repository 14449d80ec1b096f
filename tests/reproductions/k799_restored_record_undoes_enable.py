"""K799: before `finalize`, restoring a record from an earlier `disable` on 0.5.0 undoes `enable`, and ends the guests.

A host of 0.5.0 disables the tenant, the key store is copied, and that host enables and disables the tenant again. This
release enables it, and the copy is restored. With `--control`, the copy is from the last `disable`.
"""

# requires: seconds=50

import time

from deployment import KEY_BUCKET, Deployment, copy_bucket, create_written_disk
from harness import NbdClient, find_release_binary, poll_until, run_reproduction

OLD_BINARY = find_release_binary("0.5.0")
DETECTION_TIMEOUT_SECONDS = 35  # A host notices a disabled tenant within 30 s.


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store", "--bucket=copy")
        host = deployment.start_host("host", store, has_key_store=True, binary=OLD_BINARY)
        host.run_command("tenant", "create", "acme")
        create_written_disk(host, "db", "--tenant=acme")
        host.run_command("tenant", "disable", "acme")
        copy_bucket(store, KEY_BUCKET, "copy")
        if not is_control:
            host.run_command("tenant", "enable", "acme")
            time.sleep(1)  # The two records need different values of `disabled_at`.
            host.run_command("tenant", "disable", "acme")
        host.stop_process()
        host = deployment.start_host("host", store, has_key_store=True)
        host.run_command("tenant", "adopt")
        host.run_command("tenant", "enable", "acme")
        client = NbdClient(host, "db")
        copy_bucket(store, "copy", KEY_BUCKET)

        def is_flush_failing() -> bool:
            try:
                client.flush_writes()
            except OSError:
                return True
            return False

        has_failed = poll_until(is_flush_failing, DETECTION_TIMEOUT_SECONDS)
        state = host.send_request("GET", "/v1/tenants/acme")["state"]
        return has_failed or state == "disabled", f"the tenant is {state}; the guest's flush failed: {has_failed}"


run_reproduction(find_bug)
