"""A host that cannot reach one partition of the store, which has its log descriptor, is taken over and opens a new log.
It then sends no DELETE to any partition while that one stays silent, because each first reads the old descriptor.

Default settings. The fault drops this host's requests to one of 1,024 partitions.
With --control, it ends after the takeover.
"""

from store_support import *


def find_partition(store, key):
    for partition in range(1024):
        add_fault(store, 1, "internal_error", client="script", partition=partition)
        try:
            send_s3_request(store, "GET", f"/wakedisk/{key}")
        except SetupError:
            return partition
        finally:
            remove_faults(store)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms", "--partitions=1024")
        host = cluster.start_host("host", store)
        (descriptor_key,) = [key for key in list_objects(store, "wakedisk", "test/logs/") if "descriptor" in key]
        cluster.start_host("peer", store)
        client = NbdClient(wake_disk(host, "disk", 64 * MIB), timeout=5)
        flush_blocks(client, range(16))
        time.sleep(3)
        add_fault(store, 1, "drop_request", client="host", partition=find_partition(store, descriptor_key))

        def is_log_sealed():
            try:
                flush_blocks(client, [0])
            except OSError:
                pass
            return "opening another" in read_log(host)

        require(wait_until(is_log_sealed, 100, 1), "the host opened no new log")
        if IS_CONTROL:
            remove_faults(store)
        client = NbdClient(wake_disk(host, "new", 64 * MIB))
        previous_keys = set(list_commit_objects(store))
        flush_blocks(client, range(200))
        new_keys = set(list_commit_objects(store)) - previous_keys
        send_request(host, "POST", "/v1/disks/new/sleep")
        count_remaining = lambda: len(new_keys & set(list_commit_objects(store)))
        wait_until(lambda: not count_remaining(), 60, 1)
        remaining_count = count_remaining()
        print(run_command(host, "hosts")[1], read_log(host)[-1200:], sep="\n")
        remove_faults(store)
        print("deleted after the fault:", wait_until(lambda: not count_remaining(), 40, 1))
        return (
            remaining_count > 0,
            f"{remaining_count} of {len(new_keys)} commit objects of the new log remain after 60 s",
        )


run_main(run_test)
