"""Measures a host's flushes while one shard of its store is paused."""

from stress_harness import *

SHARD_COUNT, DISK_COUNT, MAX_GAP_SECONDS = 4, 20, 10


def count_uploaded_bytes(shard):
    return sum(send_request(shard, "GET", "/_control/counters")["uploaded_bytes_by_prefix"].values())


def check_silent_shard(select_shard, silence_seconds, *host_arguments):
    """`select_shard(descriptor_shard, other_shards)` returns the shard to pause for `silence_seconds`."""
    with Cluster() as cluster:
        start_store = lambda name, *arguments: cluster.start_process(
            name, ["dev-store", "--listen", "127.0.0.1:0", *arguments], {}
        )
        shards = [cluster.store, *(start_store(f"shard-{index}") for index in range(1, SHARD_COUNT))]
        router = start_store("router", "--shards", ",".join(shard.url.split("//")[1] for shard in shards))
        clients = open_disks(cluster.start_host("host-1", *host_arguments, endpoint_url=router.url), "disk", DISK_COUNT)
        # An idle host writes only its descriptor.
        for _ in range(5):
            previous_counts = [count_uploaded_bytes(shard) for shard in shards]
            time.sleep(3)
            written_shards = [
                shard for shard, count in zip(shards, previous_counts) if count_uploaded_bytes(shard) > count
            ]
            if len(written_shards) == 1:
                break
        else:
            raise RuntimeError(f"the idle host wrote to {len(written_shards)} shards instead of 1")
        silent_shard = select_shard(written_shards[0], [shard for shard in shards if shard not in written_shards])
        with FlushLoad(clients, [10] * DISK_COUNT, write_size=BLOCK_SIZE) as load:
            time.sleep(3)
            start_time = time.monotonic()
            silent_shard.send_signal(signal.SIGSTOP)
            time.sleep(silence_seconds)
            end_time = time.monotonic()
        if load.error or not load.completions:
            raise RuntimeError(f"the load failed: {load.error}")
        gaps = [
            find_longest_gap([entry[0] for entry in load.completions if entry[2] == index], start_time, end_time)
            for index in range(DISK_COUNT)
        ]
        stalled_count = sum(gap > MAX_GAP_SECONDS for gap in gaps)
        return stalled_count == 0, (
            f"with 1 of {SHARD_COUNT} shards silent for {silence_seconds} s, {stalled_count} of "
            f"{DISK_COUNT} disks completed no flush for over {MAX_GAP_SECONDS} s; the longest gap was {max(gaps):.1f} s"
        )
