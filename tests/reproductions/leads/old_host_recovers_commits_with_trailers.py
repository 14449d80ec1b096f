"""U9: a host of release 0.3.0 checks and recovers every flush of a log whose commit objects have trailers.

With --control, the recoverer runs this release.
"""

from store_support import *

INDICES = range(20)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=20ms")
        holder = cluster.start_host("holder", store)
        flush_blocks(NbdClient(wake_disk(holder, "disk", 64 * MIB)), INDICES)
        variable = "WAKEDISK_BINARY" if IS_CONTROL else "WAKEDISK_LATEST_RELEASE_BINARY"
        recoverer = cluster.start_host("recoverer", store, binary_variable=variable)
        fsck_status = run_command(recoverer, "fsck", "--verify-data")[0]
        kill_process(holder)
        lost_count = len(list_lost_blocks(NbdClient(wake_disk(recoverer, "disk", force=True)), INDICES))
        return fsck_status != 0 or lost_count > 0, f"fsck exited with {fsck_status}, and {lost_count} flushes are lost"


run_main(run_test)
