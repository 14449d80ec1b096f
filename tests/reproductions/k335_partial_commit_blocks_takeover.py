"""K335: a commit that is on half of MinIO's drives blocks the takeover of its host, although it acknowledged no flush.

After MinIO and a host crash together, listings have the object, while GETs may answer `NoSuchKey`. That varies with the
order in which the drives answer, so a proxy gives that answer every time. With --control, GETs return the object.
"""

# requires: seconds=30

import os
from contextlib import suppress

from harness import BLOCK_SIZE, AttachedClient, Cluster, NbdClient, run_reproduction, wait_until
from store_proxy import StoreProxy

FLUSHED_DATA, PENDING_DATA = os.urandom(BLOCK_SIZE), os.urandom(BLOCK_SIZE)


def format_absence_response(key: str) -> bytes:
    body = f"<Error><Code>NoSuchKey</Code><Key>{key}</Key></Error>"
    return f"HTTP/1.1 404 Not Found\r\nx-amz-request-id: 1\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store, commit_paths, partial_paths = cluster.start_store("store", "--latency=2ms"), set(), []
        host_proxy, peer_proxy = StoreProxy(cluster, store), StoreProxy(cluster, store)
        host = cluster.start_host("host", host_proxy, "--checkpoint-interval=1h")
        host.run_command("create", "disk", "--size=1M")
        client = NbdClient(host, "disk")
        client.write_and_flush(0, FLUSHED_DATA)

        def record_commit(method: str, path: str, message: bytes) -> bool:
            if method == "PUT" and "/logs/" in path and PENDING_DATA[:64] in message:
                commit_paths.add(path)
            return True

        def crash_during_commit(method: str, path: str, message: bytes) -> bool:
            if path not in commit_paths or not message.startswith(b"HTTP/1.1 200"):
                return True
            host.process.kill()
            partial_paths.append(path)
            return False

        def hide_partial_commit(method: str, path: str, message: bytes) -> bool | bytes:
            is_hidden = method == "GET" and path in partial_paths and not is_control
            return format_absence_response(path.removeprefix("/wakedisk/")) if is_hidden else True

        host_proxy.handle_request, host_proxy.handle_response = record_commit, crash_during_commit
        peer_proxy.handle_request = hide_partial_commit
        with suppress(OSError):
            client.write_and_flush(BLOCK_SIZE, PENDING_DATA)
        wait_until(lambda: partial_paths, "the host's commit")
        host.process.wait()
        response = cluster.start_host("peer", peer_proxy).try_request("POST", "/v1/disks/disk/wake", {"force": True})
        if response.kind in ("damaged", "store_inconsistent"):
            return True, f"the forced wake failed: {response.body['message']}"
        if AttachedClient(response.require_success()).read_bytes(0, BLOCK_SIZE) != FLUSHED_DATA:
            raise RuntimeError("the disk lacks its flushed write")
        return False, "the forced wake succeeded"


run_reproduction(find_bug)
