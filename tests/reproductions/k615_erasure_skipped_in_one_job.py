"""K615: a purged disk's overwritten data stays in the bucket if two purges in its tree of forks fall into one job of GC.

The purged `root` has two branches: middle -> survivor, and a chain of three forks. `survivor` has overwritten the secret.
`middle` and the end of the chain are purged together, which leaves `survivor` as the only disk. The job examines it before
the transfer of `root` and never again, because it follows each owner only once. With --control, the purges are 10 s apart.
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
        host.send_request("PUT", "/v1/disks/root", {"size": 2 * HALF_SIZE})
        write_and_sleep(host, "root", SECRET + os.urandom(2 * HALF_SIZE - len(SECRET)))
        forks = [
            ("root", "middle"),
            ("middle", "survivor"),
            ("root", "chain-1"),
            ("chain-1", "chain-2"),
            ("chain-2", "chain-3"),
        ]
        for parent_name, fork_name in forks:
            host.send_request("POST", f"/v1/disks/{parent_name}/forks", {"name": fork_name})
        write_and_sleep(host, "survivor", os.urandom(HALF_SIZE))
        for name in ["root", "chain-1", "chain-2"]:
            host.send_request("POST", f"/v1/disks/{name}/purge", {})
        time.sleep(15)
        assert has_secret(store), "the two branches must keep the secret stored"
        host.send_request("POST", "/v1/disks/middle/purge", {})
        time.sleep(10 if is_control else 0)
        host.send_request("POST", "/v1/disks/chain-3/purge", {})
        if poll_until(lambda: not has_secret(store), TIMEOUT, 2):
            return False, "the secret was erased"
        batch_count = len(list_objects(store, "gc/queue/"))
        host.run_command("gc")
        return (
            True,
            f"the secret remains after {TIMEOUT} s, with {batch_count} batches in GC's queue; after `wakedisk gc`: {has_secret(store)}",
        )


run_reproduction(find_bug)
