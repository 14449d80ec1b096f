"""S7 (K322): an `undelete` by id continues with another retained disk that has taken the key of its lost head.

A proxy holds the request's swap. With --purge, the request is a purge by id, and the other disk is purged.
With --control, the head is not lost.
"""

from concurrent.futures import ThreadPoolExecutor

from pending_pin_support import *

IS_PURGE = "--purge" in sys.argv


def run_test():
    with ThreadPoolExecutor() as pool, Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store, *GC_ARGUMENTS)
        fill_disk(host, "fork")
        disk_id = send_request(host, "GET", "/v1/disks")["disks"][0]["id"]
        send_request(host, "POST", "/v1/disks/fork/delete")
        proxy = Proxy(store.url)
        delayed_host = cluster.start_host("delayed", proxy, "--gc-rate=0")
        is_held, is_released = threading.Event(), threading.Event()

        def hold_swap(method, path, _):
            if method == "PUT" and path == HEAD_PATH:
                is_held.set()
                is_released.wait(30)
            return True

        proxy.handle_request = hold_swap
        path, body = ("purge", {"id": disk_id}) if IS_PURGE else ("undelete", {"id": disk_id})
        request = pool.submit(send_request, delayed_host, "POST", f"/v1/disks/fork/{path}", body)
        require(is_held.wait(20), "the request sent no swap")
        if not IS_CONTROL:
            send_s3_request(store, "DELETE", HEAD_PATH)
            send_request(host, "PUT", "/v1/disks/fork", {"size": MIB})
            send_request(host, "POST", *(("/v1/disks/fork/purge", {}) if IS_PURGE else ("/v1/disks/fork/delete",)))
        is_released.set()
        try:
            result = request.result()
        except ApiError as error:
            require(not IS_CONTROL and error.kind != "timeout", f"the request failed for another reason: {error}")
            return False, f"the request failed: {error}"
        if IS_PURGE:
            collect_garbage(host, 4)
            pack_count = len(list_keys(store, f"packs/{disk_id}"))
            return pack_count > 0, f"the purge succeeded, and its disk has {pack_count=}"
        return result["id"] != disk_id, f"the undelete of {disk_id} returned {result['id']}"


run_main(run_test)
