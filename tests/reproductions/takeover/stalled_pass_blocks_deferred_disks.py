#!/usr/bin/env python3
"""A fault that concerns one disk must not block the takeover of the log's other disks, also in several passes.

The store fails the requests for the head of `disk-0`, or with --packs the PUTs of its packs. The first pass never ends, so the
disks that it has deferred are never released. --control leaves the fault out.
"""

from concurrent.futures import ThreadPoolExecutor

from takeover_harness import *

DISK_COUNT, FLUSH_COUNT, API_TIMEOUT_SECONDS = 4, 1000, 30


def write_disk(host, name):
    """Creates and wakes the disk `name`, flushes `FLUSH_COUNT` blocks, and returns its id."""
    disk_id = create_disk(host, name, 16 * MIB)["id"]
    client = NbdClient(wake_disk(host, name))
    for index in range(FLUSH_COUNT):
        client.write(index * BLOCK_SIZE, index.to_bytes(8, "big") * 512)
        client.flush()
    return disk_id


def check_promise(is_control):
    with Cluster("--latency=0") as cluster:
        holder = cluster.start_host("holder", "--put-budget=1500", "--checkpoint-interval=1h")
        arguments = ["--memory-limit=2M", f"--api-timeout={API_TIMEOUT_SECONDS}s"]
        peers = [cluster.start_host(f"peer-{index}", *arguments) for index in range(2)]
        names = [f"disk-{index}" for index in range(DISK_COUNT)]
        disk_ids = list(ThreadPoolExecutor(DISK_COUNT).map(lambda name: write_disk(holder, name), names))
        if not is_control and "--packs" in sys.argv:
            cluster.set_fault(1, kind="internal_error", request_kind="put", key_contains=f"/packs/{disk_ids[0]}/")
        elif not is_control:
            cluster.set_fault(1, kind="internal_error", key_contains="/heads/disk-0/")
        holder.kill()

        def count_recoverers():
            return sum("recovering log" in open(peer.log_path).read() for peer in peers)

        if not wait_until(count_recoverers, 30):
            raise RuntimeError("the takeover did not begin within 30 s")
        # The second peer races a takeover that has made no progress for 10 s.
        wait_until(lambda: count_recoverers() == len(peers), 20)
        time.sleep(2)
        for peer in peers:
            try:
                client = NbdClient(wake_disk(peer, names[-1], force=True))
            except ApiError as error:
                print(f"{peer.name}: {error}")
                continue
            expected = b"".join(index.to_bytes(8, "big") * 512 for index in range(FLUSH_COUNT))
            return client.read(0, len(expected)) == expected, f"{names[-1]} woke on {peer.name}"
        return False, f"{names[-1]}, which no fault concerns, woke on no peer within {API_TIMEOUT_SECONDS} s"


run_scenario(check_promise)
