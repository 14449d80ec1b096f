"""K721: GC deletes the packs of an import while its head is rolled back to the reservation.

No fork or pack of a later epoch shows the rollback, so GC cancels the reservation after `--gc-grace-period`. Putting the
newest head back then does not restore the disk. With `--control`, the newest head is put back before GC runs.
"""

# requires: seconds=40

import os

from deployment import Deployment, check_block
from harness import MIB, poll_until, run_reproduction
from s3_client import list_objects, send_s3_request
from store_proxy import StoreProxy

HEAD_KEY = "heads/db/00000000"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        proxy, head_versions = StoreProxy(deployment, store), []

        def record_head_version(method: str, path: str, message: bytes) -> bool:
            if method == "PUT" and path.endswith(HEAD_KEY):
                head_versions.append(message.partition(b"\r\n\r\n")[2])
            return True

        proxy.handle_request = record_head_version
        importer = deployment.start_host("importer", proxy, "--gc-rate=0")
        data, image_path = os.urandom(MIB), deployment.directory / "image"
        image_path.write_bytes(data)
        importer.run_command("import", "db", image_path)
        importer.stop_process()
        newest_head = send_s3_request(store, "GET", HEAD_KEY)
        send_s3_request(store, "PUT", HEAD_KEY, head_versions[0])
        if is_control:
            send_s3_request(store, "PUT", HEAD_KEY, newest_head)

        pack_keys = set(list_objects(store, "packs/"))
        collector = deployment.start_host("collector", store, "--gc-grace-period=2s", "--gc-interval=1s")

        def collect_packs() -> set[str]:
            """Returns the keys of the deleted packs."""
            collector.try_command("gc")
            return pack_keys - set(list_objects(store, "packs/"))

        poll_until(collect_packs, 25, 1)
        collector.stop_process()
        send_s3_request(store, "PUT", HEAD_KEY, newest_head)
        result = check_block(deployment.start_host("reader", store), "db", data)
        deleted_count = len(pack_keys - set(list_objects(store, "packs/")))
        return (
            result != "intact",
            f"GC deleted {deleted_count} of {len(pack_keys)} packs; with the newest head: {result}",
        )


run_reproduction(find_bug)
