"""A1, V5: after `delete --purge --damaged` on another host, `sleep?attachment=` on the holder must reach the new disk of that name.

With --control, the purge is sent to `holder`, which closes the disk.
"""

from fencing_support import *

HEAD_PATH = "/wakedisk/test/heads/disk/00000000"


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms")
        holder, peer = cluster.start_host("holder", store), cluster.start_host("peer", store)
        wake_disk(holder, "disk", 64 * MIB)
        head = bytearray(send_s3_request(store, "GET", HEAD_PATH))
        head[len(head) // 2] ^= 1
        send_s3_request(store, "PUT", HEAD_PATH, body=bytes(head))
        send_request(holder if IS_CONTROL else peer, "POST", "/v1/disks/disk/purge", {"damaged": True})
        attachment = wake_disk(peer, "disk", 16 * MIB)
        response = send_request(holder, "POST", f"/v1/disks/disk/sleep?attachment={attachment['id']}")
        state = send_request(peer, "GET", "/v1/disks/disk")["state"]
        return state != "asleep", f"the sleep succeeded with size={response['size']}, and the new disk is {state}"


run_main(run_test)
