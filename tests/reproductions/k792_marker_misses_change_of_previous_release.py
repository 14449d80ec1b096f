"""K792: a fully upgraded cluster accepts an outdated record, if a host of 0.5.0 has rotated the key during the rolling upgrade.

A start fills only empty markers, so the marker keeps the first key. After the upgrade, the key store is restored from a copy that
lacks the rotation, and `tenant rewrap` succeeds on it (K502). With `--disable`, the old host disables the tenant instead, and the
restore undoes that. With `--control`, the command precedes the first restart.
"""

import os
import sys
import time

from deployment import Deployment, check_block, create_written_disk, format_key_flags
from harness import find_release_binary, run_reproduction
from s3_client import send_s3_request

OLD_BINARY = find_release_binary("0.5.0")
RECORD_KEY = "tenants/acme"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, flags = deployment.start_store("store"), format_key_flags(deployment)
        key_path, new_key = deployment.directory / "master-key", os.urandom(32).hex()
        first, second = (deployment.start_host(name, store, *flags, binary=OLD_BINARY) for name in ("first", "second"))
        first.run_command("tenant", "create", "acme")
        outdated_record = send_s3_request(store, "GET", RECORD_KEY, bucket="keys")

        def change_tenant() -> bytes:
            second.run_command("tenant", "rotate", "acme") if "--disable" not in sys.argv else None
            data = create_written_disk(second, "db", "--tenant=acme")
            second.run_command("tenant", "disable", "acme") if "--disable" in sys.argv else None
            return data

        data = change_tenant() if is_control else None
        first.stop_process()
        key_path.write_text(f"{new_key}\n{key_path.read_text()}\n")
        first = deployment.start_host("first", store, *flags)
        time.sleep(2)
        data = data or change_tenant()
        second.stop_process()
        second = deployment.start_host("second", store, *flags)
        for command in ("adopt", "list"):
            first.run_command("tenant", command)
        time.sleep(6)
        current_record = send_s3_request(store, "GET", RECORD_KEY, bucket="keys")
        send_s3_request(store, "PUT", RECORD_KEY, outdated_record, bucket="keys")
        if "--disable" in sys.argv:
            state = check_block(first, "db", data)
            return state == "intact", f"the disabled tenant's disk after the restore: {state}"
        if (rewrap_status := first.try_command("tenant", "rewrap").returncode) != 0:
            send_s3_request(store, "PUT", RECORD_KEY, current_record, bucket="keys")
            first.run_command("tenant", "rewrap")
        first.stop_process()
        second.stop_process()
        key_path.write_text(new_key)
        states = [check_block(deployment.start_host("third", store, *flags), "db", data)]
        if states[0] != "intact":
            send_s3_request(store, "PUT", RECORD_KEY, current_record, bucket="keys")
            states.append(check_block(deployment.start_host("fourth", store, *flags), "db", data))
        return (
            "intact" not in states,
            f"rewrap exited with {rewrap_status}; with the rewrapped and then the current record: {states}",
        )


run_reproduction(find_bug)
