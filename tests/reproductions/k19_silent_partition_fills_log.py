"""K19: while one shard of the store is silent, a host cannot truncate its log, and flushes stall once that is full.

The shard has the log's descriptor, and some heads and packs. The log holds four times --log-size-target, so the host has
a small one. With --control it has the default, and no flush stalls.
"""

# requires: seconds=70 cores=2

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from harness import BLOCK_SIZE, Cluster, NbdClient, Server, run_reproduction

SHARD_COUNT, DISK_COUNT = 4, 20
SILENCE_SECONDS, MAX_GAP_SECONDS, FLUSH_INTERVAL_SECONDS = 45, 10, 0.1


def count_uploaded_bytes(shard: Server) -> int:
    return sum(shard.send_request("GET", "/_control/counters")["uploaded_bytes_by_prefix"].values())


def find_descriptor_shard(shards: list[Server]) -> Server:
    """An idle host writes only its descriptor."""
    for _ in range(20):
        previous_counts = [count_uploaded_bytes(shard) for shard in shards]
        time.sleep(3)
        written_shards = [shard for shard, count in zip(shards, previous_counts) if count_uploaded_bytes(shard) > count]
        if len(written_shards) == 1:
            return written_shards[0]
    raise RuntimeError(f"the idle host wrote to {len(written_shards)} shards instead of 1")


def measure_longest_gap(client: NbdClient, start_time: float, end_time: float) -> float:
    """Flushes until `end_time`, and returns the longest time without a completed flush since `start_time`."""
    times = [start_time]
    while time.monotonic() < end_time:
        client.write_and_flush(len(times) * BLOCK_SIZE, os.urandom(BLOCK_SIZE))
        times.append(max(start_time, min(time.monotonic(), end_time)))
        time.sleep(FLUSH_INTERVAL_SECONDS)
    return max(later - earlier for earlier, later in pairwise(times))


def count_stalled_disks(host_arguments: list[str]) -> int:
    with ThreadPoolExecutor(DISK_COUNT) as executor, Cluster() as cluster:
        shards = [cluster.start_store(f"shard-{index}") for index in range(SHARD_COUNT)]
        addresses = ",".join(shard.url.removeprefix("http://") for shard in shards)
        host = cluster.start_host("host", cluster.start_store("router", f"--shards={addresses}"), *host_arguments)

        def open_disk(index: int) -> NbdClient:
            host.run_command("create", f"disk-{index}", "--size=1G")
            return NbdClient(host, f"disk-{index}")

        clients = list(executor.map(open_disk, range(DISK_COUNT)))
        silent_shard = find_descriptor_shard(shards)
        start_time = time.monotonic() + 3
        gaps = executor.map(
            lambda client: measure_longest_gap(client, start_time, start_time + SILENCE_SECONDS), clients
        )
        time.sleep(3)
        silent_shard.process.send_signal(signal.SIGSTOP)
        time.sleep(SILENCE_SECONDS)
        silent_shard.process.send_signal(signal.SIGCONT)
        return sum(gap > MAX_GAP_SECONDS for gap in gaps)


def find_bug(is_control: bool) -> tuple[bool, str]:
    stalled_count = count_stalled_disks([] if is_control else ["--log-size-target=1M"])
    return stalled_count > 0, f"of {DISK_COUNT} disks, {stalled_count} completed no flush for over {MAX_GAP_SECONDS} s"


run_reproduction(find_bug)
