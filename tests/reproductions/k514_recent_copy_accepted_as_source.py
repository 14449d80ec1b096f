"""K514: a target accepts a host on a recent copy of the source's bucket, with the same URL, as its source.

The source's disk is written and backed up after the copy. A host on the copy then replaces the source's host at its
address. `backup run` succeeds, and the newest restore point has the copy's stale data. With `--control`, the source's
host restarts after the copy, which makes the copy detectable.
"""

# requires: seconds=20

import os

from deployment import Deployment, check_block, copy_bucket, create_written_disk, describe_result, write_disk
from harness import BLOCK_SIZE, run_reproduction
from s3_client import list_objects, send_s3_request


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source_store, copy_store = (
            deployment.start_store("source-store", "--bucket=copy"),
            deployment.start_store("copy-store"),
        )
        source = deployment.start_host("source", source_store)
        create_written_disk(source, "db")
        target = deployment.start_target_host("target", deployment.start_store("target-store"), [source])
        target.run_command("backup", "run")
        # The intermediate bucket does not change between the listing and the reads.
        copy_bucket(source_store, "wakedisk", "copy")
        for key in list_objects(source_store, bucket="copy"):
            send_s3_request(copy_store, "PUT", key, send_s3_request(source_store, "GET", key, bucket="copy"))
        if is_control:
            source.stop_process()
            source = deployment.start_host("source", source_store, port=source.port)
        new_data = os.urandom(BLOCK_SIZE)
        write_disk(source, "db", 0, new_data)
        target.run_command("backup", "run")
        source.stop_process()
        deployment.start_host("copy", copy_store, port=source.port)
        if (result := target.try_command("backup", "run")).returncode:
            return False, f"`backup run` refused the copy: {describe_result(result)}"
        target.run_command("backup", "restore", "db")
        return True, f"`backup run` accepted the copy; the restored block: {check_block(target, 'db', new_data)}"


run_reproduction(find_bug)
