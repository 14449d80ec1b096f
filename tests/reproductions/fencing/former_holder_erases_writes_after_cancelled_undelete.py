"""G1, B1 (K174): the cancellation of an undelete that had taken effect lowers the epoch, and the purged disk's holder deletes live packs.

An undelete of `disk` as `first` is interrupted after it has created that head. `first` is woken, slept and woken on `holder`,
without a write. Its head is damaged and purged with `--damaged` through `host`. There `disk` is undeleted as `second`, written
and slept. Then the guest of `first` writes without a flush. With --control, it stays idle.
"""

from undelete_support import *

BLOCKS = [*range(10), *range(200, 205)]


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host, holder = cluster.start_host("host", store), cluster.start_host("holder", store)
        flush_blocks(NbdClient(wake_disk(host, "disk", 64 * MIB)), BLOCKS[:10])
        send_request(host, "POST", "/v1/disks/disk/sleep")
        send_request(host, "POST", "/v1/disks/disk/delete")
        interrupt_undelete(cluster, store, "disk", "first")
        wake_disk(holder, "first")
        send_request(holder, "POST", "/v1/disks/first/sleep")
        guest = NbdClient(wake_disk(holder, "first"))
        flip_bit(store, "first")
        try:
            send_request(host, "POST", "/v1/disks/first/purge", {"damaged": True})
            send_request(host, "POST", "/v1/disks/disk/undelete", {"name": "second"})
        except ApiError as error:
            require(error.kind in ("conflict", "not_found"), str(error))
            return False, f"the request was refused: {error}"
        flush_blocks(NbdClient(wake_disk(host, "second")), BLOCKS[10:])
        send_request(host, "POST", "/v1/disks/second/sleep")
        if not IS_CONTROL:
            for index in range(48):
                guest.write(index * MIB, os.urandom(MIB))
        time.sleep(20)
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", store), "second"), timeout=20)
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except (ApiError, OSError) as error:
            return True, f"the undeleted disk is unreadable: {error!r}"
        return bool(lost_blocks), f"{lost_blocks=}"


run_main(run_test)
