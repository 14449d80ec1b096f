"""K335: MinIO with four drives and a host crash together during a commit's PUT, and two drives keep the object. Listings have
it, while GETs may answer `NoSuchKey`. No flush was acknowledged by that commit, so a takeover should succeed without it.

MinIO's GETs vary with the order in which its drives answer, so a proxy in front of dev-store gives that answer every time.
With --control, GETs return the object.
"""

from store_support import *


def format_absence_response(key):
    body = f"<Error><Code>NoSuchKey</Code><Key>{key}</Key></Error>"
    return f"HTTP/1.1 404 Not Found\r\nx-amz-request-id: 1\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        host_proxy, peer_proxy, commit_paths, partial_paths = Proxy(store.url), Proxy(store.url), set(), []
        host = cluster.start_host("a", host_proxy, "--checkpoint-interval=1h")
        client = NbdClient(wake_disk(host, "disk", MIB))
        flush_blocks(client, [0])

        def record_commit(method, path, message):
            if method == "PUT" and "/logs/" in path and create_block(1)[:64] in message:
                commit_paths.add(path)
            return True

        def crash_during_commit(method, path, message):
            if path not in commit_paths or not message.startswith(b"HTTP/1.1 200"):
                return True
            host.kill()
            partial_paths.append(path)
            return False

        def hide_partial_commit(method, path, message):
            path = path.split("?")[0]
            is_hidden = method == "GET" and path in partial_paths and not IS_CONTROL
            return format_absence_response(path.removeprefix("/wakedisk/")) if is_hidden else True

        host_proxy.handle_request, host_proxy.handle_response = record_commit, crash_during_commit
        peer_proxy.handle_request = hide_partial_commit
        try:
            flush_blocks(client, [1])
        except OSError:
            pass
        require(wait_until(lambda: partial_paths, 60), "the host sent no commit")
        host.wait()
        peer = cluster.start_host("b", peer_proxy)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(peer, "disk", force=True)), [0])
        except ApiError as error:
            require(error.kind == "damaged", f"unexpected error: {error}")
            return True, f"the forced wake failed: {error}"
        return bool(lost_blocks), f"{lost_blocks=}"


run_main(run_test)
