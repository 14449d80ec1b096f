"""V5 (K129): `sleep?attachment=ID&if_content_version=V` returns V although a completed write of that attachment was discarded.

The guest completes a write, and its holder crashes. `sleep?discard_unflushed=true` ends the attachment. With --restore, there is no
fault: the disk sleeps with the write, and is restored to an earlier snapshot. With --control, the last sleep has no condition.
"""

from fencing_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        holder, peer = cluster.start_host("holder", store), cluster.start_host("peer", store)
        send_request(holder, "PUT", "/v1/disks/disk", {"size": 64 * MIB})
        version = send_request(holder, "PUT", "/v1/disks/disk/snapshots/first")["content_version"]
        attachment = wake_disk(holder, "disk")
        client = NbdClient(attachment)
        client.write(0, create_block(0))
        if "--restore" in sys.argv:
            send_request(peer, "POST", "/v1/disks/disk/sleep")
            send_request(peer, "POST", "/v1/disks/disk/snapshots/first/restore")
        else:
            kill_process(holder)
            is_taken_over = wait_until(
                lambda: send_request(peer, "GET", "/v1/disks")["disks"][0]["state"] == "asleep", 60
            )
            require(is_taken_over, "peer did not take the holder over in 60 s")
            send_request(peer, "POST", "/v1/disks/disk/sleep?discard_unflushed=true")
        query = f"attachment={attachment['id']}" + ("" if IS_CONTROL else f"&if_content_version={version}")
        try:
            returned_version = send_request(peer, "POST", f"/v1/disks/disk/sleep?{query}")["content_version"]
        except ApiError as error:
            return False, f"the sleep was refused with kind={error.kind}"
        require(list_lost_blocks(NbdClient(wake_disk(peer, "disk")), [0]), "the disk has the write")
        return returned_version is not None, (
            f"the disk lacks a completed write of the attachment, and the sleep returned content_version={returned_version}"
        )


run_main(run_test)
