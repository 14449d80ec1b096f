"""K797: `tenant adopt` without `--from` takes another cluster's key store, if its endpoint is spelled differently.

The second cluster has an empty main bucket on another store, like a backup target, and reaches the first one's key store as `localhost`
instead of `127.0.0.1`. Its refusal recommends `tenant adopt`. Its `destroy` then erases the first cluster's keys. With `--control`, the
spelling is the same.
"""

import time

from deployment import Deployment, check_block, create_written_disk, format_key_flags
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, other_store = deployment.start_store("store"), deployment.start_store("other-store")
        production = deployment.start_host("production", store, *format_key_flags(deployment))
        production.run_command("tenant", "create", "acme")
        tenant_id = production.send_request("GET", "/v1/tenants/acme")["id"]
        data = create_written_disk(production, "db", "--tenant=acme")
        endpoint = store.url if is_control else store.url.replace("127.0.0.1", "localhost")
        flags = [*format_key_flags(deployment), f"--key-store-endpoint={endpoint}", "--tenant-destroy-delay=1s"]
        staging = deployment.start_host("staging", other_store, *flags)
        print(staging.try_command("tenant", "create", "acme").stdout.strip())
        commands = [("adopt",), ("create", "acme"), ("disable", "acme"), ("destroy", "acme", "--id", tenant_id)]
        statuses = [staging.try_command("tenant", *command).returncode for command in commands]
        time.sleep(3)
        state = check_block(production, "db", data)
        return (
            state != "intact",
            f"staging's adopt, create, disable and destroy exited with {statuses}; production's disk: {state}",
        )


run_reproduction(find_bug)
