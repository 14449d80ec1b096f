"""S7 (K157): an intact retained disk cannot be undeleted once the destination of its unfinished undelete is damaged.

A host crashes before it creates the destination of `undelete disk --as other`. Another host creates a disk of that name, and crashes
before it has recorded that in the retained disk. The new head is damaged and purged. With --control, the second host does not crash.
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
        try:
            send_request(undeleter, "POST", "/v1/disks/disk/undelete", {"name": "other"})
        except (OSError, http.client.HTTPException) as error:
            print(repr(error))
        require(is_create_sent.is_set(), "undeleter sent no PUT of the destination")

        creator_proxy, is_outcome_sent = Proxy(store.url), threading.Event()
        creator = cluster.start_host("creator", creator_proxy)

        def handle_creator_request(method, path, _):
            if method == "PUT" and "/heads/disk/" in path and not IS_CONTROL:
                is_outcome_sent.set()
                kill_process(creator)
            return not is_outcome_sent.is_set()

        creator_proxy.handle_request = handle_creator_request
        try:
            send_request(creator, "PUT", "/v1/disks/other", {"size": MIB})
        except (OSError, http.client.HTTPException) as error:
            print(repr(error))
        require(IS_CONTROL or is_outcome_sent.is_set(), "creator sent no PUT of the retained head")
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
