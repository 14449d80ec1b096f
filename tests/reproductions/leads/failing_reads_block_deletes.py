"""While the store fails one host's GETs, but accepts its PUTs and DELETEs, that host does not truncate its log.

--checkpoint-interval=2s only shortens the run. With --control, there is no fault.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms..60ms")
        host = cluster.start_host("host", store, "--checkpoint-interval=2s")
        cluster.start_host("peer", store), cluster.start_host("third", store)
        client = NbdClient(wake_disk(host, "disk", 64 * MIB))
        time.sleep(3)
        if not IS_CONTROL:
            add_fault(store, 1, "internal_error", client="host", request_kind="get")
        flush_blocks(client, range(1700))
        commit_count = len(list_commit_objects(store))
        remove_faults(store)
        send_request(host, "POST", "/v1/disks/disk/sleep")
        print("deleted after the fault:", wait_until(lambda: not list_commit_objects(store), 60, 1))
        return commit_count > 1000, f"{commit_count} commit objects are stored after 1700 flushes"


run_main(run_test)
