"""K821: forks that a host of 0.5.0 purges keep their awake parent's overwritten data stored, if there are more than 16.

The parent is awake on a new host, and is overwritten after each fork of its current content. The old host purges the forks.
It deletes their pins but not the copies under references/, and the holder trusts a listing with over 16 pinned snapshots.
With --control, there are 16 forks.
"""

# requires: seconds=110

import os
import time

from harness import BINARY, AttachedClient, Cluster, find_release_binary, poll_until, run_reproduction
from s3_client import list_objects

DISK_SIZE = 1 << 20
TIMEOUT = 70


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms")
        cluster.binary = find_release_binary("0.5.0")
        old_host = cluster.start_host("old", store, "--gc-interval=5s")
        cluster.binary = BINARY
        host = cluster.start_host("new", store, "--gc-interval=5s")
        host.send_request("PUT", "/v1/disks/parent", {"size": DISK_SIZE})
        client = AttachedClient(host.send_request("POST", "/v1/disks/parent/wake", {}))
        fork_count = 16 if is_control else 40
        for index in range(fork_count):
            client.write_and_flush(0, os.urandom(DISK_SIZE))
            host.send_request("POST", "/v1/disks/parent/forks", {"name": f"fork-{index}"})
        time.sleep(12)
        for index in range(fork_count):
            old_host.send_request("POST", f"/v1/disks/fork-{index}/purge", {})

        def get_stored_mib() -> int:
            return sum(list_objects(store, "packs/").values()) >> 20

        def describe_bucket() -> str:
            pin_count, copy_count = len(list_objects(store, "pins/")), len(list_objects(store, "references/"))
            return f"{get_stored_mib()} MiB stored for 1 MiB, {pin_count} pins, {copy_count} copies"

        if poll_until(lambda: get_stored_mib() <= 4, TIMEOUT, 2):
            return False, describe_bucket()
        observation = describe_bucket()
        host.run_command("gc")
        time.sleep(10)
        return (
            True,
            f"{TIMEOUT} s after the purge of all {fork_count} forks: {observation}; after `gc`: {describe_bucket()}",
        )


run_reproduction(find_bug)
