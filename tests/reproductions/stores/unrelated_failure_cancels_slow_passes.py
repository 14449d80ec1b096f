"""A failing request of a disk that is not in the crashed host's log must not delay the takeover of that log.

The recoverer serves the disk `other`, whose pack PUTs fail with 500. The takeover needs several passes, and each copies records
for more than 10 s because of the store's latency. With --control, no request fails.
"""

from concurrent.futures import ThreadPoolExecutor

from store_support import *

NAMES, INDICES = [f"disk-{index}" for index in range(4)], range(1000)
LATENCY = "350ms"


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=0", "--write-rate=0", "--read-rate=0")
        holder = cluster.start_host("holder", store, "--put-budget=1500", "--checkpoint-interval=1h")

        def write_disk(name):
            client = NbdClient(wake_disk(holder, name, 128 * MIB))
            for index in INDICES:
                client.write(16 * MIB + index * 4 * BLOCK_SIZE, os.urandom(4 * BLOCK_SIZE))
                flush_blocks(client, [index])

        list(ThreadPoolExecutor(len(NAMES)).map(write_disk, NAMES))
        arguments = ["--memory-limit=2M", "--checkpoint-interval=2s"]
        recoverer = cluster.start_host("recoverer", store, *arguments)
        other_id = send_request(recoverer, "PUT", "/v1/disks/other", {"size": MIB})["id"]
        if not IS_CONTROL:
            add_fault(store, 1, "internal_error", request_kind="put", key_contains=f"/packs/{other_id}/")
        flush_blocks(NbdClient(wake_disk(recoverer, "other")), [0])
        send_request(store, "PUT", "/_control/settings", {"latency": LATENCY, "write_rate": 0, "read_rate": 0})
        kill_process(holder)
        start_time = time.monotonic()
        try:
            attachment = wake_disk(recoverer, NAMES[0], timeout=200, force=True)
        except (ApiError, TimeoutError) as error:
            return True, f"the wake failed after {time.monotonic() - start_time:.0f} s: {error}"
        seconds = time.monotonic() - start_time
        cancelled_count = read_log(recoverer).count("postponing the disks")
        if lost_blocks := list_lost_blocks(NbdClient(attachment), INDICES[-5:]):
            return True, f"flushes are lost: lost_blocks={lost_blocks}"
        return cancelled_count > 0, f"the wake ended after {seconds:.0f} s, and {cancelled_count} passes were cancelled"


run_main(run_test)
