"""G1, B1 (K174): the cancellation of an undelete that had taken effect lowers the watermark, and a delayed collector deletes live packs.

An undelete of `disk` as `first` is interrupted after it has created that head. `first` is woken and slept without a write. A
collector reads its head, and its listing of the packs is delayed. That head is damaged and purged with `--damaged`. `disk` is
undeleted as `second`, written and slept, and then the listing continues. With --control, it continues before the damage.
"""

from undelete_support import *

BLOCKS = [*range(10), *range(200, 205)]


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store, "--gc-rate=0")
        flush_blocks(NbdClient(wake_disk(host, "disk", 64 * MIB)), BLOCKS[:10])
        send_request(host, "POST", "/v1/disks/disk/sleep")
        send_request(host, "POST", "/v1/disks/disk/delete")
        interrupt_undelete(cluster, store, "disk", "first")
        wake_disk(host, "first")
        send_request(host, "POST", "/v1/disks/first/sleep")
        proxy, is_delayed, may_continue = Proxy(store.url), threading.Event(), threading.Event()

        def handle_request(method, path, _):
            if method == "GET" and "prefix=test/packs/" in path:
                is_delayed.set()
                may_continue.wait()
            return True

        proxy.handle_request = handle_request
        collector = cluster.start_host("collector", proxy)
        collection = threading.Thread(target=run_gc, args=(collector,), daemon=True)
        collection.start()
        require(is_delayed.wait(30), "the collector has listed no packs")
        if IS_CONTROL:
            may_continue.set()
            collection.join()
        flip_bit(store, "first")
        try:
            send_request(host, "POST", "/v1/disks/first/purge", {"damaged": True})
            send_request(host, "POST", "/v1/disks/disk/undelete", {"name": "second"})
        except ApiError as error:
            require(error.kind in ("conflict", "not_found"), str(error))
            return False, f"the request was refused: {error}"
        flush_blocks(NbdClient(wake_disk(host, "second")), BLOCKS[10:])
        send_request(host, "POST", "/v1/disks/second/sleep")
        may_continue.set()
        collection.join()
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", store), "second"), timeout=20)
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except (ApiError, OSError) as error:
            return True, f"the undeleted disk is unreadable: {error!r}"
        return bool(lost_blocks), f"{lost_blocks=}"


run_main(run_test)
