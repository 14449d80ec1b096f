"""B1, B2, D10, D12 (K140): one flipped bit in a `Size` of one listing of heads silently discards the flushes of another disk.

This is corrupted_head_listing_loses_flushes.py with another bit. The confirmation compares only keys, but a listed size of 34 marks
a final tombstone of format 1. A label gives the head of `second` 234 bytes, and the proxy turns `234` into `034` in one response.
With --accept, `accept-checkpoint --discard-flushes` of `first` replaces the purge. With --header, there are no log stores, and a
commit header is damaged and later restored. --old uses release 0.3.0. With --control, the listing is intact.
"""

from fencing_support import *

BLOCKS = range(10)
HEAD_SIZE = 234
HAS_LOG_STORES = "--header" not in sys.argv
BINARY_VARIABLE = "WAKEDISK_LATEST_RELEASE_BINARY" if "--old" in sys.argv else "WAKEDISK_BINARY"


def make_log_unreadable(store):
    """Returns a function that removes the fault."""
    if HAS_LOG_STORES:
        for number, bucket in enumerate(ZONAL_BUCKETS):
            add_fault(store, number, "disconnect", bucket=bucket)
        return lambda: remove_faults(store)
    keys = list_objects(store, "wakedisk", "test/logs/")
    path = "/wakedisk/" + next(key for key in keys if re.search(r"/[0-9a-f]{2}/[0-9a-f]{16}$", key))
    commit = send_s3_request(store, "GET", path)
    damaged_commit = bytearray(commit)
    damaged_commit[24] ^= 1
    damaged_commit[-1] ^= 1  # The trailer would replace the header.
    send_s3_request(store, "PUT", path, body=bytes(damaged_commit))
    return lambda: send_s3_request(store, "PUT", path, body=commit)


def pad_head(store, holder):
    for length in range(1, 120):
        send_request(holder, "PATCH", "/v1/disks/second/labels", {"labels": {"a": "x" * length}})
        head_size = len(send_s3_request(store, "GET", "/wakedisk/test/heads/second/00000000"))
        if head_size >= HEAD_SIZE:
            return head_size


def run_attempt():
    with Cluster() as cluster:
        store, arguments = cluster.start_store("--latency=20ms"), LOG_STORE_ARGUMENTS if HAS_LOG_STORES else []
        holder = cluster.start_host("holder", store, *arguments, binary_variable=BINARY_VARIABLE)
        if HAS_LOG_STORES:
            wait_for_log_stores(holder, 3)
        clients = [NbdClient(wake_disk(holder, name, 64 * MIB)) for name in ("first", "second")]
        head_size = pad_head(store, holder)
        require(head_size == HEAD_SIZE, f"{head_size=}, expected {HEAD_SIZE}")
        for client in clients:
            flush_blocks(client, BLOCKS)
        time.sleep(3)
        kill_process(holder)
        remove_log_fault = make_log_unreadable(store)

        proxy, is_corrupted = Proxy(store.url), threading.Event()

        def handle_response(method, path, message):
            if IS_CONTROL or is_corrupted.is_set() or not re.search("prefix=test/heads/(&|$)", path):
                return True
            is_corrupted.set()
            return message.replace(b"<Size>234<", b"<Size>034<", 1)

        peer = cluster.start_host("peer", proxy, binary_variable=BINARY_VARIABLE)
        require(wait_until(lambda: "recovering log" in read_log(peer), 40), "peer did not begin the takeover in 40 s")
        proxy.handle_response = handle_response
        if "--accept" in sys.argv:
            send_request(peer, "POST", "/v1/disks/first/accept-checkpoint", {"discard_flushes": True})
        else:
            send_request(peer, "POST", "/v1/disks/first/purge", {})
        remove_log_fault()
        time.sleep(10)

        lost_blocks = list_lost_blocks(NbdClient(wake_disk(peer, "second")), BLOCKS)
        _, progress = send_http(peer.url, "POST", "/v1/fsck", "{}", {"Authorization": f"Bearer {TOKEN}"})
        problem_count = json.loads(progress.splitlines()[-1])["finished"]["problem_count"]
        return bool(lost_blocks), (
            f"disk second woke without {len(lost_blocks)} of {len(BLOCKS)} acknowledged flushes; fsck has {problem_count=}"
        )


def run_test():
    # Two listings are concurrent, and the host uses the sizes of only one.
    for _ in range(1 if IS_CONTROL else 6):
        has_bug, verdict = run_attempt()
        if has_bug:
            break
    return has_bug, verdict


run_main(run_test)
