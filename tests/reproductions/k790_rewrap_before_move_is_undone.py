"""K790: a move of the key store undoes a successful `tenant rewrap`, so that erasing the old master key loses all tenants' data.

The rewrap runs between step 1 (the copy) and step 2 (the first restart) of docs/tenants.md. The host and `tenant adopt` accept the
copy, which has the old master key. With `--control`, the rewrap precedes the copy.
"""

import os

from deployment import Deployment, check_block, copy_bucket, create_written_disk, empty_bucket, format_key_flags
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, key_path, new_key = (
            deployment.start_store("store"),
            deployment.directory / "master-key",
            os.urandom(32).hex(),
        )
        host = deployment.start_host("host", store, *format_key_flags(deployment))
        host.run_command("tenant", "create", "acme")
        data = create_written_disk(host, "db", "--tenant=acme")
        key_path.write_text(f"{new_key}\n{key_path.read_text()}\n")
        host.stop_process()
        host = deployment.start_host("host", store, *format_key_flags(deployment))
        copy_bucket(store, "keys", "new-keys")
        host.run_command("tenant", "rewrap")
        if is_control:
            copy_bucket(store, "keys", "new-keys")
        host.stop_process()
        try:
            host = deployment.start_host("host", store, *format_key_flags(deployment, "new-keys"))
            host.run_command("tenant", "adopt")
        except RuntimeError as error:
            if is_control:
                raise
            return False, f"the outdated copy was refused: {error}"
        empty_bucket(store, "keys")
        host.stop_process()
        key_path.write_text(new_key)
        try:
            state = check_block(
                deployment.start_host("host", store, *format_key_flags(deployment, "new-keys")), "db", data
            )
        except RuntimeError as error:
            state = str(error).strip().splitlines()[-1][-200:]
        return state != "intact", f"rewrap and adopt succeeded; with only the new master key: {state}"


run_reproduction(find_bug)
