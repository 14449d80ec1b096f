"""K612: a deleted snapshot's data stays for as long as a sleeping disk's current content is forked every few seconds.

This is the cause of the limit of snapshots that K612 reaches, with default settings and the standard store: one fork every 3 s,
of which 10 exist at a time, preempts every swap with which GC would release a snapshot.
With --control, the forks are of a named snapshot, and do not swap the head.
"""

# requires: seconds=125

import os
import time
from collections import deque

from harness import AttachedClient, Cluster, run_reproduction
from s3_client import list_objects

DISK_SIZE = 16 << 20
LIVE_FORK_COUNT = 10
FORK_COUNT = 40
FORK_INTERVAL = 3


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store")
        host = cluster.start_host("host-1", store)
        host.send_request("PUT", "/v1/disks/template", {"size": DISK_SIZE})
        client = AttachedClient(host.send_request("POST", "/v1/disks/template/wake", {}))
        for snapshot_name in ["old", "new"]:
            client.write_and_flush(0, os.urandom(DISK_SIZE))
            host.send_request("PUT", f"/v1/disks/template/snapshots/{snapshot_name}")
        client.socket.close()
        host.send_request("POST", "/v1/disks/template/sleep")
        live_names = deque()
        for index in range(FORK_COUNT):
            start_time = time.monotonic()
            host.send_request(
                "POST", f"/v1/disks/template{'/snapshots/new' if is_control else ''}/forks", {"name": f"job-{index}"}
            )
            live_names.append(f"job-{index}")
            if len(live_names) > LIVE_FORK_COUNT:
                host.send_request("POST", f"/v1/disks/{live_names.popleft()}/purge", {})
            if index == LIVE_FORK_COUNT:
                host.send_request("DELETE", "/v1/disks/template/snapshots/old")
                deletion_time = time.monotonic()
            time.sleep(max(0, start_time + FORK_INTERVAL - time.monotonic()))
        stored_bytes = sum(list_objects(store, "packs/").values())
        observation = f"{stored_bytes >> 20} MiB stored for {DISK_SIZE >> 20} MiB, {time.monotonic() - deletion_time:.0f} s after the snapshot's deletion"
        has_bug = stored_bytes > 1.5 * DISK_SIZE
        return has_bug, observation


run_reproduction(find_bug)
