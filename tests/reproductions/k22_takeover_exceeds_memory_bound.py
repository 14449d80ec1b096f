"""K22: the takeover of a large log of small records grows the RSS beyond the bound of docs/internals/memory.md.

The excess is up to 4%, and shows in about one run of three. With --control, the host dies while its log is short.
"""

# requires: seconds=120 cores=4 memory_gib=4

import struct
import threading
import time
from contextlib import suppress

from fleet import get_memory_mib
from harness import BLOCK_SIZE, MIB, NBD_TRIM, Cluster, NbdClient, poll_until, run_reproduction, skip_reproduction

MEMORY_LIMIT_MIB, PAGE_CACHE_MIB, CACHE_INDEX_MIB, DISK_COUNT, BATCH_SIZE = 64, 8, 1, 12, 1000
# The limit counts again for prefetch and cache writes. The host has no guest connection.
MAX_GROWTH_MIB = 2 * MEMORY_LIMIT_MIB + PAGE_CACHE_MIB + CACHE_INDEX_MIB


def send_small_flushes(client: NbdClient) -> None:
    """Each trim has the FUA flag, and makes one record."""
    offsets = range(0, BATCH_SIZE * 2 * BLOCK_SIZE, 2 * BLOCK_SIZE)
    batch = b"".join(struct.pack(">IHHQQI", 0x25609513, 1, NBD_TRIM, 0, offset, BLOCK_SIZE) for offset in offsets)
    with suppress(OSError):
        while True:
            start_time = time.monotonic()
            client.socket.sendall(batch)
            client.receive_bytes(16 * BATCH_SIZE)
            time.sleep(max(0, start_time + 0.6 - time.monotonic()))


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store")
        flags = [f"--memory-limit={MEMORY_LIMIT_MIB}M", f"--page-cache-size={PAGE_CACHE_MIB}M"]
        survivor = cluster.start_host("survivor", store, *flags)
        host = cluster.start_host("busy", store, "--checkpoint-interval=10m")
        initial_mib, names = get_memory_mib(survivor, "VmRSS"), [f"disk-{index}" for index in range(DISK_COUNT)]
        for name in names:
            host.run_command("create", name, "--size=1G")
            threading.Thread(target=send_small_flushes, args=(NbdClient(host, name),), daemon=True).start()
        log_mib = 10 if is_control else 350
        if not poll_until(lambda: host.get_metric("log_bytes") >= log_mib * MIB, 120):
            skip_reproduction(f"this machine wrote only {host.get_metric('log_bytes') / MIB:.0f} of {log_mib} MiB")
        host.kill_process()
        for name in names:
            while survivor.try_request("POST", f"/v1/disks/{name}/wake", {"force": True}).kind != "ok":
                time.sleep(1)
        growth_mib = get_memory_mib(survivor, "VmHWM") - initial_mib
        return growth_mib > MAX_GROWTH_MIB, f"the RSS grew by {growth_mib} MiB, and the bound is {MAX_GROWTH_MIB} MiB"


run_reproduction(find_bug)
