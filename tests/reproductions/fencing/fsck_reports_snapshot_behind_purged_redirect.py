"""G8 (K172): `fsck` reports that an intact parent has dropped a pinned snapshot.

`base` has the fork `child`, and is undeleted as `renamed`. The heads of `base`, now a redirect, and of `child` are damaged.
`base` is purged with `--damaged`, and the head of `child` restored. With --control, both heads are restored instead.
"""

from fencing_support import *


def flip_bit(store, name):
    path = f"/wakedisk/test/heads/{name}/00000000"
    head = bytearray(send_s3_request(store, "GET", path))
    head[len(head) // 2] ^= 1
    send_s3_request(store, "PUT", path, body=bytes(head))


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store)
        flush_blocks(NbdClient(wake_disk(host, "base", 64 * MIB)), range(50))
        send_request(host, "POST", "/v1/disks/base/sleep")
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")
        send_request(host, "POST", "/v1/disks/base/snapshots/first/forks", {"name": "child"})
        send_request(host, "POST", "/v1/disks/base/delete")
        send_request(host, "POST", "/v1/disks/base/undelete", {"name": "renamed"})
        flip_bit(store, "base")
        flip_bit(store, "child")
        if IS_CONTROL:
            flip_bit(store, "base")
        else:
            send_request(host, "POST", "/v1/disks/base/purge", {"damaged": True})
        flip_bit(store, "child")
        _, progress = send_http(host.url, "POST", "/v1/fsck", "{}", {"Authorization": f"Bearer {TOKEN}"})
        problems = json.loads(progress.splitlines()[-1])["finished"]["problems"]
        return bool(problems), f"fsck reports {problems=}"


run_main(run_test)
