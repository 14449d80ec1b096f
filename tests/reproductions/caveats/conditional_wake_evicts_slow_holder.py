"""V4 (K162): a conditional forced wake must not evict a healthy holder whose guest writes while the comparison waits.

Snapshots hold the disk's lock for seconds. The guest writes after the wake's first takeover has failed to take the disk, and after
the holder has again reported no write. With --control, the guest writes before the wake.
"""

from concurrent.futures import ThreadPoolExecutor

from store_support import *

SNAPSHOT_COUNT = 60


def run_test():
    with ThreadPoolExecutor(SNAPSHOT_COUNT + 1) as pool, Cluster() as cluster:
        store = cluster.start_store("--latency=50ms")
        holder, waker = cluster.start_host("holder", store), cluster.start_host("waker", store)
        version = send_request(holder, "PUT", "/v1/disks/disk", {"size": 64 * MIB})["content_version"]
        client = NbdClient(wake_disk(holder, "disk"), 30)
        if IS_CONTROL:
            client.write(0, create_block(0))
        for index in range(SNAPSHOT_COUNT):
            pool.submit(send_request, holder, "PUT", f"/v1/disks/disk/snapshots/snapshot-{index}")
        time.sleep(0.3)
        wake = pool.submit(wake_disk, waker, "disk", force=True, if_content_version=version)
        if not IS_CONTROL:
            require(
                wait_until(lambda: sum_metric(holder, "reattachments_total") > 0, 20), "the holder did not re-attach"
            )
            time.sleep(0.8)
            client.write(0, create_block(0))
        error = wake.exception()
        outcome = f"the wake ended with {getattr(error, 'kind', error) or 'success'}"
        try:
            client.flush()
        except OSError as error:
            return True, f"{outcome}, and the guest that had written got {error!r}"
        return False, f"{outcome}, and the guest continues"


run_main(run_test)
