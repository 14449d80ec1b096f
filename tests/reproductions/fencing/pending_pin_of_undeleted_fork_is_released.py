"""G1, S7 (K296): GC deletes the data of a live fork whose pin stayed pending after an acknowledged undelete.

A host crashes after the PUT of the fork's head. The fork is deleted, and undeleted as `moved`. Its first head is lost, and a new
disk takes that name. With --control, the host does not crash.
"""

from pin_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, host = Proxy(store.url), cluster.start_host("host", store, *GC_ARGUMENTS)
        creator = cluster.start_host("creator", proxy, "--gc-rate=0")
        fill_disk(host, "base")
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")

        def crash_creator(method, path, message):
            if method == "PUT" and "/pins/" in path and b"if-match" in message.lower() and not IS_CONTROL:
                kill_process(creator)
            return creator.poll() is None

        proxy.handle_request = crash_creator
        result = try_request(creator, "POST", "/v1/disks/base/snapshots/first/forks", {"name": "fork"})
        print(f"the fork returned {type(result).__name__}")
        send_request(host, "POST", "/v1/disks/fork/delete")
        send_request(host, "POST", "/v1/disks/fork/undelete", {"name": "moved"})
        collect_garbage(host, 2)
        send_s3_request(store, "DELETE", "/wakedisk/test/heads/fork/00000000")
        send_request(host, "PUT", "/v1/disks/fork", {"size": MIB})
        send_request(host, "POST", "/v1/disks/base/purge", {})
        collect_garbage(host, 4)
        reader = cluster.start_host("reader", store)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(reader, "moved")), BLOCKS)
        except (ApiError, OSError) as error:
            require(not isinstance(error, TimeoutError), "the wake or a read of the fork timed out")
            return True, f"the live fork is unreadable: {error!r}"
        return bool(lost_blocks), f"the live fork has lost {len(lost_blocks)} of {len(BLOCKS)} blocks"


run_main(run_test)
