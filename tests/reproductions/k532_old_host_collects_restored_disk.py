"""K532: a host of 0.5.0 deletes the packs of a disk that a raw copy has restored over an undelete.

The undeleted head is left over, and has the id of the restored disk. 0.5.0 takes that head, whose data has been overwritten,
for the only root. With `--control`, the current release collects after the restore.
"""

# requires: seconds=30

import os

from deployment import Deployment, check_block, write_disk
from harness import MIB, find_release_binary, run_reproduction
from s3_client import list_objects, send_s3_request

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, data = deployment.start_store("store"), os.urandom(MIB)
        creator = deployment.start_host("creator", store, "--gc-rate=0", binary=OLD_BINARY)
        creator.run_command("create", "db", "--size=1M")
        write_disk(creator, "db", 0, data)
        creator.stop_process()
        raw_copy = {key: send_s3_request(store, "GET", key) for key in list_objects(store)}

        undeleter = deployment.start_host("undeleter", store, "--gc-rate=0", binary=OLD_BINARY)
        undeleter.run_command("delete", "db")
        undeleter.run_command("undelete", "db", "--as=other")
        write_disk(undeleter, "other", 0, os.urandom(MIB))
        undeleter.stop_process()
        for key, content in raw_copy.items():
            send_s3_request(store, "PUT", key, content)

        collector = deployment.start_host("collector", store, binary=None if is_control else OLD_BINARY)
        for _ in range(3):
            collector.try_command("gc")
        collector.stop_process()
        result = check_block(deployment.start_host("reader", store), "db", data)
        deleted_count = sum(key.startswith("packs/") for key in raw_copy.keys() - list_objects(store).keys())
        return result != "intact", f"GC deleted {deleted_count} restored packs; the restored disk: {result}"


run_reproduction(find_bug)
