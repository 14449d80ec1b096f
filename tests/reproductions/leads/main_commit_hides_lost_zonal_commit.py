"""B1, D5: the loss of a log store commit goes unnoticed although a surviving commit in the main bucket followed it.

docs/guarantees.md excepts only lost commit objects that "no heartbeat or surviving commit followed".

1. A guest flushes block 1 to the log stores.
2. The log stores stop answering the host, so its flush of block 2 goes to the main bucket. The host is killed before its
   next heartbeat.
3. The log stores lose the commit of block 1, and another host wakes the disk.

With --control, the flush of block 2 goes to the log stores: the wake then fails as damaged.
"""

from store_support import *


def list_zonal_slots(store):
    sizes = list_objects(store, ZONAL_BUCKETS[0], "wakedisk/test/logs/")
    return {key for key, size in sizes.items() if size > BLOCK_SIZE}


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        proxy = Proxy(store.url)
        holder = cluster.start_host("holder", proxy, *LOG_STORE_ARGUMENTS)
        wait_for_log_stores(holder, 3)
        client = NbdClient(wake_disk(holder, "disk", MIB))
        time.sleep(1.5)
        failing_patterns = ["descriptor"]
        proxy.handle_request = lambda method, path, message: (
            method != "PUT" or not any(pattern in path for pattern in failing_patterns)
        )
        flush_blocks(client, [1])
        keys = list_zonal_slots(store)
        require(keys and not list_commit_objects(store), "the first flush did not go to the log stores alone")
        if not IS_CONTROL:
            failing_patterns.append("--x-s3/")
        flush_blocks(client, [2])
        kill_process(holder)
        require(bool(list_commit_objects(store)) != IS_CONTROL, "the second flush went to the wrong bucket")
        for bucket in ZONAL_BUCKETS:
            for key in keys:
                send_s3_request(store, "DELETE", f"/{bucket}/{key}")
        peer = cluster.start_host("peer", store)
        try:
            attachment = wake_disk(peer, "disk", force=True)
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed: {error}")
            return False, f"the disk does not wake: {error}"
        lost_blocks = list_lost_blocks(NbdClient(attachment), [1, 2])
        print("fsck exit status:", run_command(peer, "fsck", "disk")[0])
        return bool(lost_blocks), f"the wake succeeded, and the flushed blocks {lost_blocks} are lost"


run_main(run_test)
