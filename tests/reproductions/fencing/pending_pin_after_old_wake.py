"""G1 (K296): after a wake on 0.3.0 without a write, no use on this release completes a fork's pending pin.

The fork's head is then deleted, its parent is purged, and the head is restored. The fork must be readable.
With --control, there is no wake on 0.3.0.
"""

import errno

from pending_pin_support import *


def check_fork(host):
    client = NbdClient(wake_disk(host, "fork"))
    require(not list_lost_blocks(client, BLOCKS), f"{host.name} reads wrong data before the head is deleted")
    client.socket.close()
    send_request(host, "POST", "/v1/disks/fork/sleep")


def run_test(has_old_wake=not IS_CONTROL, has_current_use=True):
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store, *GC_ARGUMENTS)
        create_parent(host)
        create_pending_fork(cluster, store)
        if has_old_wake:
            old_host = cluster.start_host("old", store, "--gc-rate=0", binary_variable=OLD_BINARY)
            check_fork(old_host)
            old_host.terminate()
            old_host.wait()
        if has_current_use:
            check_fork(host)
            send_request(host, "PUT", "/v1/disks/fork/snapshots/first")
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


if __name__ == "__main__":
    run_main(run_test)
