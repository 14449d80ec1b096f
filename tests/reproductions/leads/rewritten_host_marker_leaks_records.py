"""K308: another tool rewrites each object under `hosts/` with the same bytes.

No host may open a new log, and the log stores must keep no record after a sleep. With --control, nothing is rewritten.
"""

from store_support import *


def count_zonal_bytes(store):
    """Objects of at most `BLOCK_SIZE` bytes have no write record."""
    return sum(size for size in list_objects(store, ZONAL_BUCKETS[0]).values() if size > BLOCK_SIZE)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=2ms")
        hosts = [cluster.start_host(f"host{index}", store, *LOG_STORE_ARGUMENTS) for index in range(3)]
        for host in hosts:
            wait_for_log_stores(host, 3, 40)
        time.sleep(3)
        for host in hosts:
            flush_blocks(NbdClient(wake_disk(host, host.name, MIB)), range(30))
        require(count_zonal_bytes(store), "the flushes created no commit object in the log store")
        keys = [] if IS_CONTROL else list_objects(store, "wakedisk", "test/hosts/")
        for path in (f"/wakedisk/{key}" for key in keys):
            send_s3_request(store, "PUT", path, body=send_s3_request(store, "GET", path))
        time.sleep(10)
        for host in hosts:
            send_request(host, "POST", f"/v1/disks/{host.name}/sleep")
        wait_until(lambda: not count_zonal_bytes(store), 45, 1)
        new_log_count = sum(read_log(host).count("opening another") for host in hosts)
        remaining_bytes = count_zonal_bytes(store)
        return bool(
            new_log_count or remaining_bytes
        ), f"rewrote {len(keys)} objects: {new_log_count=} {remaining_bytes=}"


run_main(run_test)
