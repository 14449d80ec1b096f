"""S7 (K157): an intact retained disk cannot be undeleted once the destination of its unfinished undelete is damaged.

A host crashes before it creates the destination of `undelete disk --as other`. A new disk takes that name, and its head is damaged
and purged. With --control, no undelete precedes the create.
"""

from undelete_support import *

BLOCKS = range(50)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, is_create_sent = Proxy(store.url), threading.Event()
        host, undeleter = cluster.start_host("host", store), cluster.start_host("undeleter", proxy)
        flush_blocks(NbdClient(wake_disk(host, "disk", 64 * MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/disk/sleep")
        send_request(host, "POST", "/v1/disks/disk/delete")

        def handle_request(method, path, _):
            if method == "PUT" and "/heads/other/" in path:
                is_create_sent.set()
                kill_process(undeleter)
            return not is_create_sent.is_set()

        proxy.handle_request = handle_request
        if not IS_CONTROL:
            try:
                send_request(undeleter, "POST", "/v1/disks/disk/undelete", {"name": "other"})
            except (OSError, http.client.HTTPException) as error:
                print(repr(error))
            require(is_create_sent.is_set(), "undeleter sent no PUT of the destination")
        send_request(host, "PUT", "/v1/disks/other", {"size": MIB})
        flip_bit(store, "other")
        send_request(host, "POST", "/v1/disks/other/purge", {"damaged": True})
        try:
            send_request(host, "POST", "/v1/disks/disk/undelete", {})
        except ApiError as error:
            require(error.kind in ("conflict", "not_found"), str(error))
            return True, f"the undelete failed with {error}"
        lost_blocks = list_lost_blocks(NbdClient(wake_disk(host, "disk"), timeout=20), BLOCKS)
        return bool(lost_blocks), f"the retained disk has lost {len(lost_blocks)} blocks"


run_main(run_test)
