"""D11: MinIO accepts a PUT with `If-Match` for an absent key. A paused host's log is recovered, and its descriptor is then
deleted. The host's next heartbeat creates it again as active, which renews the lease, so the host serves stale reads of a
disk that another host has woken and changed.

Default settings; needs `minio` on PATH. With --control, the store is dev-store.
"""

from minio_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store() if IS_CONTROL else start_minio(cluster)
        old, new = (cluster.start_host(name, store, environment={"AWS_ACCESS_KEY_ID": "script"}) for name in "ab")
        old_client, other_client = (NbdClient(wake_disk(old, name, MIB), timeout=20) for name in ("disk", "other"))
        flush_blocks(old_client, [0])
        flush_blocks(other_client, [0])
        markers = list_objects(store, "wakedisk", "test/hosts/")
        old.send_signal(signal.SIGSTOP)
        new_client = NbdClient(wake_disk(new, "disk", force=True))
        new_client.write(0, create_block(1))
        new_client.flush()
        list_recovered = lambda: markers.keys() - list_objects(store, "wakedisk", "test/hosts/").keys()
        require(wait_until(list_recovered, 60), "the paused host's log was not cleaned up")
        log_id = list_recovered().pop().split("/")[-1]
        send_s3_request(store, "DELETE", f"/wakedisk/test/logs/{log_id}/descriptor")
        old.send_signal(signal.SIGCONT)
        time.sleep(3)
        try:
            is_stale = old_client.read(0, BLOCK_SIZE) == create_block(0)
        except OSError:
            is_stale = False
        try:
            flush_blocks(old_client, [2])
            is_flushed = True
        except OSError:
            is_flushed = False
        lost_blocks = list_lost_blocks(NbdClient(wake_disk(new, "other", force=True)), [0])
        return bool(is_stale or is_flushed or lost_blocks), f"{is_stale=} {is_flushed=} {lost_blocks=}"


run_main(run_test)
