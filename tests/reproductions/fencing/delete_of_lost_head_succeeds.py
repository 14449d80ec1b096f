"""K322: `delete` of a fork with a pending pin succeeds although GC has replaced its lost head by a tombstone.

A proxy holds the request after its GET of the head. With --control, the head is not lost.
"""

from concurrent.futures import ThreadPoolExecutor

from pending_pin_support import *


def run_test():
    with ThreadPoolExecutor() as pool, Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store, "--gc-grace-period=200ms", "--gc-rate=0")
        create_parent(host)
        create_pending_fork(cluster, store)
        proxy = Proxy(store.url)
        deleting_host = cluster.start_host("deleting", proxy, "--gc-rate=0")
        is_held, is_released = threading.Event(), threading.Event()

        def hold_request(method, path, _):
            if "/pins/" in path or (method == "PUT" and "/heads/fork/" in path):
                is_held.set()
                is_released.wait()
            return True

        proxy.handle_request = hold_request
        deletion = pool.submit(send_request, deleting_host, "POST", "/v1/disks/fork/delete")
        require(is_held.wait(20), "the delete sent no request for the pin or the head")
        if not IS_CONTROL:
            send_s3_request(store, "DELETE", HEAD_PATH)
        send_request(host, "POST", "/v1/disks/base/purge", {})
        collect_garbage(host, 5, 0.25)
        is_released.set()
        try:
            deletion.result()
        except ApiError as error:
            require(not IS_CONTROL and error.kind != "timeout", f"the delete failed for another reason: {error}")
            return False, f"the delete failed: {error}"
        try:
            send_request(host, "POST", "/v1/disks/fork/undelete", {})
        except ApiError as error:
            require(error.kind == "not_found", f"the undelete failed for another reason: {error}")
            return True, f"the delete succeeded, but the undelete failed: {error}"
        return False, "the delete and the undelete succeeded"


run_main(run_test)
