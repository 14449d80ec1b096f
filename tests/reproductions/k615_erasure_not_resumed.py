"""K615: a purged disk's overwritten data stays in the bucket after the last thing that kept it is gone.

`successor` is the only fork of the purged `parent`, and has overwritten its secret. A fork of the successor's named snapshot
postpones the erasure, as documented. The purge of that fork then leaves no work in GC's queue, so the secret stays until the
successor's next change or the daily audit. With --control, that fork is of the current content, and its purge ends the erasure.
"""

# requires: seconds=80

import os
import time

from harness import AttachedClient, Cluster, Server, poll_until, run_reproduction
from s3_client import list_objects, send_s3_request

SECRET = b"SECRET-OF-THE-PURGED-PARENT"
HALF_SIZE = 2 << 20
TIMEOUT = 60


def write_and_sleep(host: Server, name: str, data: bytes) -> None:
    client = AttachedClient(host.send_request("POST", f"/v1/disks/{name}/wake", {}))
    client.write_and_flush(0, data)
    client.socket.close()
    host.send_request("POST", f"/v1/disks/{name}/sleep")


def has_secret(store: Server) -> bool:
    try:
        return any(SECRET in send_s3_request(store, "GET", key) for key in list_objects(store, "packs/"))
    except KeyError:
        return True


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms")
        host = cluster.start_host("host-1", store, "--gc-interval=5s", "--pack-codec=none")
        host.send_request("PUT", "/v1/disks/parent", {"size": 2 * HALF_SIZE})
        write_and_sleep(host, "parent", SECRET + os.urandom(2 * HALF_SIZE - len(SECRET)))
        host.send_request("POST", "/v1/disks/parent/forks", {"name": "successor"})
        write_and_sleep(host, "successor", os.urandom(HALF_SIZE))
        host.send_request("PUT", "/v1/disks/successor/snapshots/v1")
        host.send_request(
            "POST", f"/v1/disks/successor{'' if is_control else '/snapshots/v1'}/forks", {"name": "temporary"}
        )
        host.send_request("POST", "/v1/disks/parent/purge", {})
        time.sleep(15)
        assert has_secret(store), "the fork of the successor must keep the secret stored"
        host.send_request("POST", "/v1/disks/temporary/purge", {})
        if poll_until(lambda: not has_secret(store), TIMEOUT, 2):
            return False, "the secret was erased"
        batch_count = len(list_objects(store, "gc/queue/"))
        host.run_command("gc")
        return (
            True,
            f"the secret remains after {TIMEOUT} s, with {batch_count} batches in GC's queue; after `wakedisk gc`: {has_secret(store)}",
        )


run_reproduction(find_bug)
