"""K798: a staging cluster that tries the new release on a copy of a bucket of 0.5.0 claims production's key store, and ends its guests.

Staging has production's `key-store`, and never runs `tenant adopt`. Its start makes it the owner, so its `disable` succeeds. After
production's upgrade, that cluster's `enable` is refused. With `--control`, production is upgraded before staging starts.
"""

import time

from deployment import Deployment, copy_bucket, create_written_disk, describe_result, format_key_flags
from harness import BINARY, NbdClient, find_release_binary, run_reproduction

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, flags = deployment.start_store("store", "--bucket=staging"), format_key_flags(deployment)
        production = deployment.start_host("production", store, *flags, binary=OLD_BINARY)
        production.run_command("tenant", "create", "acme")
        create_written_disk(production, "db", "--tenant=acme")
        production.stop_process()
        copy_bucket(store, "wakedisk", "staging")
        production = deployment.start_host("production", store, *flags, binary=BINARY if is_control else OLD_BINARY)
        guest = NbdClient(production, "db")
        time.sleep(2)
        staging = deployment.start_host("staging", store, "--store=s3://staging/test", *flags)
        disable_status = staging.try_command("tenant", "disable", "acme").returncode
        time.sleep(4)
        try:
            guest.flush_writes()
            guest_state = "continues"
        except OSError as error:
            guest_state = f"is ended ({error})"
        production.stop_process()
        enable = deployment.start_host("production", store, *flags).try_command("tenant", "enable", "acme")
        return guest_state != "continues" or enable.returncode != 0, (
            f"staging's disable exited with {disable_status}; production's guest {guest_state}; its enable: {describe_result(enable)}"
        )


run_reproduction(find_bug)
