"""B1, D5, D10: a takeover drops a log store commit whose header is damaged in every copy that it reads, without an error.

Default settings with log stores. The objects exist and fail their checksum, so the damage is detectable.

1. A guest flushes a block, and the host is killed before its next heartbeat.
2. One bit of the commit object's header flips in all three log stores. With --silent, it flips in two, and the third,
   which has an intact copy, answers nothing during the takeover.
3. Another host wakes the disk.

With --control, the host has no log stores, and the bit flips in every copy in the main bucket: the wake fails as damaged.
With --intact, no bit flips.
"""

from store_support import *

IS_SILENT, IS_INTACT = "--silent" in sys.argv, "--intact" in sys.argv


def list_slots(store, bucket):
    sizes = list_objects(store, bucket, "test/logs/" if bucket == "wakedisk" else "wakedisk/test/logs/")
    return {key for key, size in sizes.items() if re.search(r"/[0-9a-f]+/[0-9a-f]{16}$", key) and size > BLOCK_SIZE}


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store()
        proxy, peer_proxy = Proxy(store.url), Proxy(store.url)
        buckets = ["wakedisk"] if IS_CONTROL else ZONAL_BUCKETS
        holder = cluster.start_host("holder", proxy, *([] if IS_CONTROL else LOG_STORE_ARGUMENTS))
        if not IS_CONTROL:
            wait_for_log_stores(holder, 3)
            time.sleep(1.5)
        client = NbdClient(wake_disk(holder, "disk", MIB))
        flush_blocks(client, [0])
        time.sleep(1.5)
        previous_keys = list_slots(store, buckets[0])
        # Makes the crash precede the next heartbeat in every run.
        proxy.handle_request = lambda method, path, message: not (method == "PUT" and "descriptor" in path)
        flush_blocks(client, [1])
        kill_process(holder)
        keys = list_slots(store, buckets[0]) - previous_keys
        require(keys, f"the flush has no commit object in {buckets[0]}")
        for bucket in [] if IS_INTACT else buckets[:2] if IS_SILENT else buckets:
            for key in keys:
                body = bytearray(send_s3_request(store, "GET", f"/{bucket}/{key}"))
                body[20] ^= 1
                send_s3_request(store, "PUT", f"/{bucket}/{key}", body=bytes(body))
        if IS_SILENT:
            peer_proxy.handle_request = lambda method, path, message: ZONAL_BUCKETS[2] not in path
        peer = cluster.start_host("peer", peer_proxy)
        try:
            attachment = wake_disk(peer, "disk", force=True, timeout=25)
        except (ApiError, TimeoutError) as error:
            require(isinstance(error, TimeoutError) or error.kind == "damaged", f"the wake failed: {error}")
            return False, f"the disk does not wake: {error}"
        lost_blocks = list_lost_blocks(NbdClient(attachment), [0, 1])
        print("warnings:", [line[28:220] for line in read_log(peer).splitlines() if "WARN" in line or "ERROR" in line])
        print("fsck exit status:", run_command(peer, "fsck", "disk")[0])
        return bool(lost_blocks), f"the wake succeeded, and the flushed blocks {lost_blocks} are lost"


run_main(run_test)
