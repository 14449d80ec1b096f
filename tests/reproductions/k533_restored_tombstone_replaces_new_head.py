"""K533: a new disk takes the key of a lost final tombstone, and putting the tombstone back replaces its head.

A final tombstone has no index entry, so `create` does not detect its loss. With `--control`, the tombstone is put back before
the name is used again.
"""

# requires: seconds=20

from deployment import Deployment, check_block, create_written_disk
from harness import run_reproduction, wait_until
from s3_client import list_objects, send_s3_request

HEAD_KEY = "heads/db/00000000"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        first = deployment.start_host("first", store)
        create_written_disk(first, "db")
        first.run_command("delete", "db", "--purge")

        def finalize_tombstone() -> bool:
            """Returns whether the tombstone has no index entry."""
            first.try_command("gc")
            return not list_objects(store, "live/") and not list_objects(store, "deleted/")

        wait_until(finalize_tombstone, "the deletion of the index entries of db", 180)
        first.stop_process()
        tombstone = send_s3_request(store, "GET", HEAD_KEY)
        send_s3_request(store, "DELETE", HEAD_KEY)
        if is_control:
            send_s3_request(store, "PUT", HEAD_KEY, tombstone)

        second = deployment.start_host("second", store)
        data = create_written_disk(second, "db")
        second.stop_process()
        send_s3_request(store, "PUT", HEAD_KEY, tombstone)
        result = check_block(deployment.start_host("reader", store), "db", data)
        return result != "intact", f"the new disk after the tombstone was put back: {result}"


run_reproduction(find_bug)
