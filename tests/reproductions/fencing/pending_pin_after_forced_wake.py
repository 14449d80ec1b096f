"""G1 (K296): a forced wake on this release takes a fork from 0.3.0 while `pins/` fails for 3 s; its host then stops.

The fork's head is then deleted, its parent is purged, and the head is restored. The fork must be readable.
With --control, `pins/` does not fail. With --write, the guest flushes a write.
"""

import errno

from pending_pin_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store, *GC_ARGUMENTS)
        create_parent(host)
        create_pending_fork(cluster, store)
        old_host = cluster.start_host("old", store, "--gc-rate=0", binary_variable=OLD_BINARY)
        wake_disk(old_host, "fork")
        new_host = cluster.start_host("new", store, "--gc-rate=0")
        if not IS_CONTROL:
            add_fault(store, 1, "internal_error", key_contains="pins/")
        fault_timer = threading.Timer(3, remove_faults, [store])
        fault_timer.start()
        client = NbdClient(wake_disk(new_host, "fork", force=True))
        require(not list_lost_blocks(client, BLOCKS), "the fork has wrong data before the head is deleted")
        if "--write" in sys.argv:
            flush_blocks(client, [40])
        send_request(new_host, "PUT", "/v1/disks/fork/snapshots/first")
        send_request(new_host, "POST", "/v1/disks/fork/sleep")
        for process in (new_host, old_host):
            process.terminate()
            require(process.wait(20) == 0, "a stop failed")
        fault_timer.join()
        head = send_s3_request(store, "GET", HEAD_PATH)
        send_s3_request(store, "DELETE", HEAD_PATH)
        summary = f"fsck reported {len(list_problems(host))} problems for the missing head"
        send_request(host, "POST", "/v1/disks/base/purge", {})
        collect_garbage(host, 5)
        send_s3_request(store, "PUT", HEAD_PATH, body=head)
        reader = cluster.start_host("reader", store)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(reader, "fork", force=True)), BLOCKS)
        except ApiError as error:
            require(error.kind == "damaged", f"the wake failed for another reason: {error}")
            return True, f"the restored fork does not wake: {str(error)[:200]}; {summary}"
        except OSError as error:
            require(error.errno == errno.EIO, f"the read failed for another reason: {error!r}")
            return True, f"a read of the restored fork fails with EIO; {summary}"
        return bool(lost_blocks), f"the restored fork has lost the blocks {lost_blocks}; {summary}"


run_main(run_test)
