"""A chain of short-lived forks with purged parents keeps the blocks that its forks have overwritten.

Default settings. Each fork overwrites a random quarter of the disk. With --control, one disk gets the same writes, and has
up to 120 s for its compaction.
"""

import random

from store_support import *

DISK_SIZE, ROUND_COUNT, ROUND_SECONDS = 16 * MIB, 40, 2
# journal/benchmarks-before-0.5.0.md gives a peak of 2.5 for forks that live 17 s.
MAX_SPACE_RATIO = 4


def get_space_ratio(store):
    return sum(size for key, size in list_objects(store, "wakedisk").items() if "packs/" in key) / DISK_SIZE


def run_test():
    with Cluster() as cluster:
        store, generator = cluster.start_store("--latency=20ms..200ms"), random.Random(0)
        host, name = cluster.start_host("host", store), "disk-0"
        client, block_count = NbdClient(wake_disk(host, name, DISK_SIZE)), DISK_SIZE // BLOCK_SIZE
        for offset in range(0, DISK_SIZE, MIB):
            client.write(offset, generator.randbytes(MIB))
        for round_index in range(1, ROUND_COUNT + 1):
            deadline = time.monotonic() + ROUND_SECONDS
            for block_index in generator.sample(range(block_count), block_count // 4):
                client.write(block_index * BLOCK_SIZE, generator.randbytes(BLOCK_SIZE))
            client.flush()
            if not IS_CONTROL:
                parent, name = name, f"disk-{round_index}"
                for arguments in (["sleep", parent], ["create", name, "--from", parent], ["delete", "--purge", parent]):
                    exit_status, output = run_command(host, *arguments)
                    require(exit_status == 0, f"{arguments} failed: {output}")
                client = NbdClient(wake_disk(host, name))
            time.sleep(max(0, deadline - time.monotonic()))
        if IS_CONTROL:
            wait_until(lambda: get_space_ratio(store) <= MAX_SPACE_RATIO, 120, interval=2)
        ratio = get_space_ratio(store)
        require(ratio >= 1, f"the packs are smaller than the disk: ratio={ratio}")
        return ratio > MAX_SPACE_RATIO, f"packs take {ratio:.1f} times the disk's size after {ROUND_COUNT} rounds"


run_main(run_test)
