"""K820: GC's requests for a disk grow with the square of the number of times that it has ever been undeleted.

A disk is deleted and undeleted UNDELETE_COUNT times, and then purged. Before GC deletes anything, it follows the chain of
redirects from every key that the disk has had, one GET at a time. With --control, it is undeleted once.
"""

import os
import time

from harness import AttachedClient, Cluster, poll_until, run_reproduction
from s3_client import list_objects

UNDELETE_COUNT = 80
DISK_SIZE = 1 << 20
TIMEOUT = 45


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=20ms")
        host = cluster.start_host("host-1", store)
        host.send_request("PUT", "/v1/disks/agent", {"size": DISK_SIZE})
        client = AttachedClient(host.send_request("POST", "/v1/disks/agent/wake", {}))
        client.write_and_flush(0, os.urandom(DISK_SIZE))
        client.socket.close()
        host.send_request("POST", "/v1/disks/agent/sleep")
        undelete_count = 1 if is_control else UNDELETE_COUNT
        for _ in range(undelete_count):
            host.send_request("POST", "/v1/disks/agent/delete")
            host.send_request("POST", "/v1/disks/agent/undelete", {})
        time.sleep(5)
        host.send_request("POST", "/v1/disks/agent/purge", {})
        start_time = time.monotonic()
        if poll_until(lambda: not list_objects(store, "packs/"), TIMEOUT, 1):
            return (
                False,
                f"after {undelete_count} undeletes, the purge freed the packs in {time.monotonic() - start_time:.0f} s",
            )
        return True, f"after {undelete_count} undeletes, the packs remain {TIMEOUT} s after the purge"


run_reproduction(find_bug)
