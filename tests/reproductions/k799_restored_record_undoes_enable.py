"""K799: restoring a record that 0.5.0 has written undoes a later `tenant enable`, and ends the tenant's guests.

docs/tenants.md: "restoring the key store undoes no `disable`, `enable` or `destroy`". The tenant is disabled when the key store is copied.
With `--control`, the new release has disabled it.
"""

import time

from deployment import Deployment, copy_bucket, create_written_disk, format_key_flags
from harness import BINARY, NbdClient, find_release_binary, run_reproduction

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, flags = deployment.start_store("store"), format_key_flags(deployment)
        host = deployment.start_host("host", store, *flags, binary=BINARY if is_control else OLD_BINARY)
        host.run_command("tenant", "create", "acme")
        create_written_disk(host, "db", "--tenant=acme")
        host.run_command("tenant", "disable", "acme")
        copy_bucket(store, "keys", "copy")
        host.stop_process()
        host = deployment.start_host("host", store, *flags)
        host.run_command("tenant", "adopt")
        host.run_command("tenant", "enable", "acme")
        guest = NbdClient(host, "db")
        copy_bucket(store, "copy", "keys")
        time.sleep(5)
        try:
            guest.flush_writes()
        except OSError as error:
            return (
                True,
                f"the guest is ended ({error}); the tenant is {host.send_request('GET', '/v1/tenants/acme')['state']}",
            )
        return False, "the guest continues"


run_reproduction(find_bug)
