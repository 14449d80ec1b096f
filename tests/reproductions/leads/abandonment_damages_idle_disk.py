"""K306: two log stores lose a crashed host's log while the head of its idle disk is missing. All objects are then restored.

The disk must wake. With --control, the head is not deleted.
"""

from store_support import *


def read_objects(store, bucket, prefix=""):
    paths = [f"/{bucket}/{key}" for key in list_objects(store, bucket, prefix)]
    return {path: send_s3_request(store, "GET", path) for path in paths}


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=2ms")
        holder, peer = cluster.start_host("holder", store, *LOG_STORE_ARGUMENTS), cluster.start_host("peer", store)
        wait_for_log_stores(holder, 3)
        flush_blocks(NbdClient(wake_disk(holder, "disk", MIB)), range(3))
        send_request(holder, "POST", "/v1/disks/disk/sleep")
        wake_disk(holder, "disk")
        time.sleep(3)
        kill_process(holder)
        peer.send_signal(signal.SIGSTOP)
        backup = {} if IS_CONTROL else read_objects(store, "wakedisk", "test/heads/disk/")
        for path in backup:
            send_s3_request(store, "DELETE", path)
        for bucket in ZONAL_BUCKETS[:2]:
            backup |= read_objects(store, bucket)
            send_request(store, "DELETE", f"/_control/buckets/{bucket}/objects")
        peer.send_signal(signal.SIGCONT)
        require(wait_until(lambda: "recovery failed" in read_log(peer), 45), "the peer did not detect the damage")
        wait_until(lambda: "abandoning the damaged log" in read_log(peer), 30)
        time.sleep(10)
        for path, body in backup.items():
            send_s3_request(store, "PUT", path, body=body)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(peer, "disk", timeout=60)), range(3))
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed for another reason: {error}")
            return True, f"the disk does not wake, although every object is restored: {str(error)[:200]}"
        return bool(lost_blocks), f"the disk has lost the flushed blocks {lost_blocks}"


run_main(run_test)
