"""K614: an awake disk's garbage stays for minutes once the disk has a few hundred forks of its current content.

After each further fork, the holder checks the pin of every earlier fork again, one at a time, before it frees anything.
The script makes 300 forks, gives the store its standard latency, forks once more, and overwrites the disk.
With --control, the 300 forks are of one named snapshot.
"""

# requires: seconds=80

import os
import time

from harness import AttachedClient, Cluster, poll_until, run_reproduction
from s3_client import list_objects

DISK_SIZE = 32 << 20
FORK_COUNT = 300
TIMEOUT = 60


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=0")
        host = cluster.start_host("host-1", store)
        host.send_request("PUT", "/v1/disks/parent", {"size": DISK_SIZE})
        host.send_request("PUT", "/v1/disks/parent/snapshots/empty")
        for index in range(FORK_COUNT):
            host.send_request(
                "POST", f"/v1/disks/parent{'/snapshots/empty' if is_control else ''}/forks", {"name": f"fork-{index}"}
            )
        client = AttachedClient(host.send_request("POST", "/v1/disks/parent/wake", {}))
        store.send_request("PUT", "/_control/settings", {})
        host.send_request("POST", "/v1/disks/parent/forks", {"name": "last-fork"})

        # No fork has any of this data. A change of a label publishes a checkpoint.
        for index in range(4):
            client.write_and_flush(0, os.urandom(DISK_SIZE))
            host.send_request("PATCH", "/v1/disks/parent/labels", {"labels": {"round": str(index)}})
        start_time = time.monotonic()

        def get_stored_bytes() -> int:
            return sum(list_objects(store, "packs/").values())

        is_collected = poll_until(lambda: get_stored_bytes() < 1.5 * DISK_SIZE, TIMEOUT, 1)
        duration = time.monotonic() - start_time
        observation = f"{get_stored_bytes() >> 20} MiB stored for {DISK_SIZE >> 20} MiB of live data, {duration:.0f} s after the checkpoint"
        return not is_collected, observation


run_reproduction(find_bug)
