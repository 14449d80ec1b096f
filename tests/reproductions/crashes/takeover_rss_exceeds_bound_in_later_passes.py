#!/usr/bin/env python3
"""K22: a takeover must not grow the host's RSS beyond the sum in docs/operation.md, "Sizing".

Unlike takeover_rss_exceeds_memory_bound.py, this measures until every disk of the log is awake.
The failed host has a log of small records. --control kills it while that log is short.
"""

from stress_harness import *

MEMORY_LIMIT_MIB, PAGE_CACHE_MIB, CACHE_INDEX_MIB, DISK_COUNT, BATCH_SIZE = 64, 8, 1, 12, 1000
# The limit counts again for prefetch and cache writes. The host has no guest connection.
MAX_GROWTH_MIB = 2 * MEMORY_LIMIT_MIB + PAGE_CACHE_MIB + CACHE_INDEX_MIB


def send_small_flushes(client):
    """Each trim has the FUA flag, and makes one record."""
    batch = b"".join(
        struct.pack(">IHHQQI", 0x25609513, 1, TRIM, 0, index * 2 * BLOCK_SIZE, BLOCK_SIZE)
        for index in range(BATCH_SIZE)
    )
    try:
        while True:
            start_time = time.monotonic()
            client.socket.sendall(batch)
            client.receive_exact(16 * BATCH_SIZE)
            time.sleep(max(0, start_time + 0.6 - time.monotonic()))
    except (GuestError, ConnectionError):
        pass


def check_promise(is_control):
    with Cluster() as cluster:
        survivor = cluster.start_host(
            "survivor", f"--memory-limit={MEMORY_LIMIT_MIB}M", f"--page-cache-size={PAGE_CACHE_MIB}M"
        )
        host = cluster.start_host("busy", "--checkpoint-interval=10m")
        initial_rss_mib = get_memory_mib(survivor)
        for client in open_disks(host, "disk", DISK_COUNT):
            threading.Thread(target=send_small_flushes, args=(client,), daemon=True).start()
        target_log_mib = 10 if is_control else 350
        if not wait_until(lambda: get_metric(host, "log_bytes") >= target_log_mib * MIB, 90):
            raise RuntimeError(f"the log has {get_metric(host, 'log_bytes') / MIB:.0f} of {target_log_mib} MiB")
        host.kill()
        wake_disk(survivor, "disk-0", force=True)
        first_growth_mib = get_memory_mib(survivor, "VmHWM") - initial_rss_mib
        start_time = time.monotonic()
        for index in range(1, DISK_COUNT):
            wake_disk(survivor, f"disk-{index}", force=True)
        print(f"first_growth_mib={first_growth_mib:.0f}; the other wakes took {time.monotonic() - start_time:.0f} s")
        growth_mib = get_memory_mib(survivor, "VmHWM") - initial_rss_mib
        return growth_mib <= MAX_GROWTH_MIB, (
            f"the takeover of a log of {target_log_mib} MiB grew the RSS by {growth_mib:.0f} MiB; "
            f"the bound is {MAX_GROWTH_MIB} MiB with --memory-limit={MEMORY_LIMIT_MIB}M"
        )


run_scenario(check_promise)
