#!/usr/bin/env python3
"""L1: a takeover waits 5 s for a silent zone. It must not wait that long again in each of its passes.

The host and one zone are lost together. --control leaves the zone running.
"""

from concurrent.futures import ThreadPoolExecutor

from store_support import *

DISK_COUNT, FLUSH_COUNT = 20, 400


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=0")
        arguments = [*LOG_STORE_ARGUMENTS, "--checkpoint-interval=1h", "--log-store-put-budget=1500"]
        holder = cluster.start_host("holder", store, *arguments)
        peer = cluster.start_host("peer", store, *LOG_STORE_ARGUMENTS, "--memory-limit=1M")
        wait_for_log_stores(holder, 3)
        names = [f"disk-{index:02}" for index in range(DISK_COUNT)]
        clients = [NbdClient(wake_disk(holder, name, 4 * MIB)) for name in names]
        list(ThreadPoolExecutor(DISK_COUNT).map(lambda client: flush_blocks(client, range(FLUSH_COUNT)), clients))
        kill_process(holder)
        if not IS_CONTROL:
            add_fault(store, 1, "drop_request", bucket=ZONAL_BUCKETS[2])
        start_time = time.monotonic()

        def wake_and_check(name):
            try:
                return not list_lost_blocks(NbdClient(wake_disk(peer, name, force=True)), range(FLUSH_COUNT))
            except ApiError:
                return False

        failure_count = list(ThreadPoolExecutor(DISK_COUNT).map(wake_and_check, names)).count(False)
        pass_count = read_log(peer).count("reading the log again") + 1
        duration = time.monotonic() - start_time
        return (
            failure_count > 0,
            f"{failure_count} of {DISK_COUNT} wakes failed in {duration:.0f} s, with {pass_count} passes",
        )


run_main(run_test)
