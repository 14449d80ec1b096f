"""S7 (K175): the cancellation of an undelete that had taken effect returns a disk whose packs GC has deleted.

An undelete of `disk` as `first` is interrupted after it has created that head. `first` is restored to a snapshot, and collected.
Its head is damaged and purged with `--damaged`, and `disk` is undeleted. With --control, `first` is not restored.
"""

from undelete_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store)
        guest = NbdClient(wake_disk(host, "disk", 64 * MIB))
        send_request(host, "PUT", "/v1/disks/disk/snapshots/empty")
        flush_blocks(guest, range(10))
        send_request(host, "POST", "/v1/disks/disk/sleep")
        send_request(host, "POST", "/v1/disks/disk/delete")
        interrupt_undelete(cluster, store, "disk", "first")
        if not IS_CONTROL:
            send_request(host, "POST", "/v1/disks/first/snapshots/empty/restore")
        run_gc(host)
        flip_bit(store, "first")
        try:
            send_request(host, "POST", "/v1/disks/first/purge", {"damaged": True})
            send_request(host, "POST", "/v1/disks/disk/undelete", {"name": "second"})
        except ApiError as error:
            require(error.kind in ("conflict", "not_found"), str(error))
            return False, f"the request was refused: {error}"
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", store), "second"), timeout=20)
            lost_blocks = list_lost_blocks(client, range(10))
        except (ApiError, OSError) as error:
            return True, f"the undelete succeeded, but the disk is unreadable: {error!r}"
        return bool(lost_blocks), f"{lost_blocks=}"


run_main(run_test)
