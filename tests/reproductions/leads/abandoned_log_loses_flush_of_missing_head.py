"""A watcher abandons a damaged log whose only disk has a missing head. Once both are restored, the wake silently lacks flushes.

1. A guest flushes 3 blocks, and its host is killed.
2. The disk's head and the log's commit objects are deleted (with --zonal: the commit objects of the three log stores).
3. A peer watches the log for 45 s. The operator then restores every deleted object, and wakes the disk.

With --control, the head is not deleted.
"""

from store_support import *

IS_ZONAL = "--zonal" in sys.argv


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        holder = cluster.start_host("holder", store, *(LOG_STORE_ARGUMENTS if IS_ZONAL else []))
        if IS_ZONAL:
            wait_for_log_stores(holder, 3)
        client = NbdClient(wake_disk(holder, "disk", MIB))
        flush_blocks(client, range(3))
        time.sleep(2.5)
        kill_process(holder)
        paths = [f"/wakedisk/{key}" for key in list_commit_objects(store)]
        for bucket in ZONAL_BUCKETS:
            paths += [f"/{bucket}/{key}" for key, size in list_objects(store, bucket).items() if size > BLOCK_SIZE]
        require(paths, "the log has no commit object")
        if not IS_CONTROL:
            paths += [f"/wakedisk/{key}" for key in list_objects(store, "wakedisk", "test/heads/disk/")]
        backup = {path: send_s3_request(store, "GET", path) for path in paths}
        for path in paths:
            send_s3_request(store, "DELETE", path)
        peer = cluster.start_host("peer", store)
        wait_until(lambda: "recovered log" in read_log(peer), 45)
        require("recovery failed" in read_log(peer), "the peer did not detect the damage")
        time.sleep(2)
        for path, body in backup.items():
            send_s3_request(store, "PUT", path, body=body)
        print("abandoned:", "abandoning the damaged log" in read_log(peer))
        try:
            attachment = wake_disk(peer, "disk")
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed: {error}")
            return False, f"the disk does not wake: {error}"
        lost_blocks = list_lost_blocks(NbdClient(attachment), range(3))
        print("fsck exit status:", run_command(peer, "fsck")[0])
        return bool(lost_blocks), f"the wake succeeded, and the flushed blocks {lost_blocks} are lost"


run_main(run_test)
