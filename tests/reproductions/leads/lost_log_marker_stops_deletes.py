"""K325: another tool deletes `hosts/<log id>` of a running host, and one request fails. Log truncation must continue.

With --control, the marker is not deleted.
"""

from store_support import *

FLUSH_DURATION_SECONDS = 15
MAX_OBJECT_COUNT = 50


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms..10ms")
        host = cluster.start_host("host", store, "--checkpoint-interval=2s")
        client = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(client, range(100))
        (marker_key,) = list_objects(store, "wakedisk", "test/hosts/")
        if not IS_CONTROL:
            send_s3_request(store, "DELETE", f"/wakedisk/{marker_key}")
        add_fault(store, 1, "internal_error", limit=1, client="host")
        for index in range(FLUSH_DURATION_SECONDS * 10):
            flush_blocks(client, [index])
            time.sleep(0.1)
        is_truncated = wait_until(lambda: len(list_commit_objects(store)) <= MAX_OBJECT_COUNT, 20, 1)
        return not is_truncated, f"{len(list_commit_objects(store))} commit objects remain"


run_main(run_test)
