"""K791: `tenant adopt` accepts a copy of the key store that lacks a key in use, if a host of 0.5.0 has rotated it.

docs/tenants.md: "Restart or upgrade each host with the new `key-store`. From the first on, `tenant` commands are refused", and `adopt`
"checks every tenant's keys". Two hosts of 0.5.0 get the new release and the copy in one rolling restart, and a `rotate` reaches the
second before its turn. With `--before`, it runs between the copy and the first restart, when all hosts have 0.5.0. With `--control`,
it precedes the copy.
"""

import sys

from deployment import Deployment, check_block, copy_bucket, create_written_disk, empty_bucket, format_key_flags
from harness import find_release_binary, run_reproduction

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, new_flags = deployment.start_store("store"), format_key_flags(deployment, "new-keys")
        first, second = (
            deployment.start_host(name, store, *format_key_flags(deployment), binary=OLD_BINARY)
            for name in ("first", "second")
        )
        first.run_command("tenant", "create", "acme")
        if is_control:
            second.run_command("tenant", "rotate", "acme")
        copy_bucket(store, "keys", "new-keys")
        if "--before" in sys.argv:
            second.run_command("tenant", "rotate", "acme")
        try:
            first.stop_process()
            first = deployment.start_host("first", store, *new_flags)
            if not is_control and "--before" not in sys.argv:
                second.try_command("tenant", "rotate", "acme")
            data = create_written_disk(second, "db", "--tenant=acme")
            second.stop_process()
            deployment.start_host("second", store, *new_flags)
            first.run_command("tenant", "adopt")
        except RuntimeError as error:
            if is_control or "key store" not in str(error):
                raise
            return False, f"the move was refused: {error}"
        statuses = [first.try_command(*check).returncode for check in (("tenant", "list"), ("fsck", "--verify-data"))]
        empty_bucket(store, "keys")
        state = check_block(first, "db", data)
        return (
            state != "intact",
            f"adopt succeeded, `tenant list` and `fsck` exit with {statuses}; the flushed block: {state}",
        )


run_reproduction(find_bug)
