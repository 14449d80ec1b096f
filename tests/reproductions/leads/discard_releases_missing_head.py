"""K256: a discard abandons a lost log while the head of its other disk is missing. That disk later wakes without its flushes.

With --control, the head is not deleted.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        holder = cluster.start_host("holder", store)
        # A disconnection would be followed by a checkpoint.
        clients = [NbdClient(wake_disk(holder, name, MIB)) for name in ["disk", "other"]]
        for client in clients:
            flush_blocks(client, range(3))
        time.sleep(2.5)
        kill_process(holder)
        head_paths = [f"/wakedisk/{key}" for key in list_objects(store, "wakedisk", "test/heads/disk/")]
        backup = {path: send_s3_request(store, "GET", path) for path in ([] if IS_CONTROL else head_paths)}
        for path in [*backup, *(f"/wakedisk/{key}" for key in list_commit_objects(store))]:
            send_s3_request(store, "DELETE", path)
        peer = cluster.start_host("peer", store)
        require(wait_until(lambda: "recovery failed" in read_log(peer), 45), "the peer did not detect the damage")
        result = run_command(peer, "accept-checkpoint", "other", "--discard-flushes")
        require(result[0] == 0, f"the discard failed: {result}")
        for path, body in backup.items():
            send_s3_request(store, "PUT", path, body=body)
        try:
            attachment = wake_disk(peer, "disk")
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed: {error}")
            return False, f"the disk does not wake: {error}"
        lost_blocks = list_lost_blocks(NbdClient(attachment), range(3))
        return bool(lost_blocks), f"the wake succeeded, and the flushed blocks {lost_blocks} are lost"


run_main(run_test)
