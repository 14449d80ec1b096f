"""K611: a disk that is woken briefly, and again within `--gc-interval`, never has its overwritten data collected.

Each cycle wakes a disk of 8 MiB, overwrites and flushes it, keeps it awake for 4 s and asleep for 6 s. The holder collects only
after a checkpoint, which a wake under `--checkpoint-interval` does not reach. The sleep's entry in GC's queue is due after
`--gc-interval`, and is dropped because the disk has a later epoch by then.
With --control, a change of a label publishes a checkpoint during each wake.
"""

# requires: seconds=130

import os
import time

from harness import AttachedClient, Cluster, run_reproduction
from s3_client import list_objects

DISK_SIZE = 8 << 20
WRITE_SIZE = 1 << 20
GC_INTERVAL = "30s"
CYCLE_COUNT = 12
AWAKE_SECONDS = 4
ASLEEP_SECONDS = 6


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store")
        host = cluster.start_host("host-1", store, f"--gc-interval={GC_INTERVAL}")
        host.send_request("PUT", "/v1/disks/agent", {"size": DISK_SIZE})
        start_time = time.monotonic()
        for cycle in range(CYCLE_COUNT):
            client, wake_time = AttachedClient(host.send_request("POST", "/v1/disks/agent/wake", {})), time.monotonic()
            if is_control:
                host.send_request("PATCH", "/v1/disks/agent/labels", {"labels": {"cycle": str(cycle)}})
            for offset in range(0, DISK_SIZE, WRITE_SIZE):
                client.write_and_flush(offset, os.urandom(WRITE_SIZE))
            time.sleep(max(0, wake_time + AWAKE_SECONDS - time.monotonic()))
            client.socket.close()
            host.send_request("POST", "/v1/disks/agent/sleep")
            time.sleep(ASLEEP_SECONDS)
            stored_bytes = sum(list_objects(store, "packs/").values())
            print(
                f"{time.monotonic() - start_time:.0f} s, cycle {cycle + 1}: {stored_bytes >> 20} MiB stored", flush=True
            )
        print(host.run_command("fsck").strip())
        observation = f"{stored_bytes >> 20} MiB stored for a disk of {DISK_SIZE >> 20} MiB after {CYCLE_COUNT} cycles"
        has_bug = stored_bytes > CYCLE_COUNT // 2 * DISK_SIZE
        return has_bug, observation


run_reproduction(find_bug)
