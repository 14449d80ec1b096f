"""K373: an operator replaces a damaged head by an earlier copy, as docs/lifecycle.md advises for a lost head. A host that used the head
3 s before then takes the whole bucket for restored, and sends no DELETE until its restart.

One of the host's requests fails, so its next DELETE checks the recent heads. With --control, no request fails.
"""

from option_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        host, peer = (cluster.start_host(name, store, *HOST_ARGUMENTS) for name in ("host", "peer"))
        send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        (key,) = list_objects(store, "wakedisk", "test/heads/")
        backup = send_s3_request(store, "GET", f"/wakedisk/{key}")
        require(run_command(host, "label", "disk", "a=b")[0] == 0, "the label was not set")
        if not IS_CONTROL:
            add_fault(store, 1, "internal_error", client="host", limit=1)
        time.sleep(get_option("delay", 3))
        send_s3_request(store, "DELETE", f"/wakedisk/{key}")
        print(run_command(peer, "fsck"))
        send_s3_request(store, "PUT", f"/wakedisk/{key}", body=backup)
        flush_blocks(NbdClient(wake_disk(host, "garbage", MIB)), range(8))
        send_request(host, "POST", "/v1/disks/garbage/sleep", {})
        send_request(host, "POST", "/v1/disks/garbage/purge", {})
        status, output = run_command(host, "gc")
        return status != 0, f"gc exited with {status}: {output[-300:]!r}"


run_main(run_test)
