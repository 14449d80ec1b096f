"""K518: restore points stay marked `damaged` after their replica's head was unreadable during one pass.

The head has a flipped bit during that pass, and is then put back. `fsck` finds no problem afterwards, and neither a pass nor
`backup verify` clears the mark. With `--control`, the head is put back before the pass.
"""

# requires: seconds=20

import os

from deployment import Deployment, create_written_disk, write_disk
from harness import BLOCK_SIZE, run_reproduction
from s3_client import flip_bit, list_objects, send_s3_request


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        create_written_disk(source, "db")
        store = deployment.start_store("target-store")
        target = deployment.start_target_host("target", store, [source])
        target.run_command("backup", "run")
        target.stop_process()
        head_key = next(key for key in list_objects(store, "heads/") if key.endswith("/00000000"))
        head = send_s3_request(store, "GET", head_key)
        flip_bit(store, head_key)
        if is_control:
            send_s3_request(store, "PUT", head_key, head)

        write_disk(source, "db", 0, os.urandom(BLOCK_SIZE))
        target = deployment.start_target_host("target", store, [source])
        target.try_command("backup", "run")
        if not is_control:
            send_s3_request(store, "PUT", head_key, head)
        target.try_command("backup", "run")
        target.try_command("backup", "verify")
        fsck_status = target.try_command("fsck", "--verify-data").returncode
        status = target.run_json_command("backup", "status", "db")
        marks = [point["damaged"] for backup in status["backups"] for point in backup["restore_points"]]
        return any(marks) and fsck_status == 0, f"fsck exits with {fsck_status}; `damaged` of the points: {marks}"


run_reproduction(find_bug)
