"""K591: after an upgrade, a guest that never flushes its `--write-cache` file is not reported, and an earlier report is cleared.

docs/guests.md promises that a guest that sends no flush "within 30 s of its first write is reported in `status`, in the
log and in `guests_without_flushes_total`". The file of `late` gets its first write after the upgrade. That of `early` has
been reported before it. With `--control`, there is no upgrade. Requires root and /dev/fuse.
"""

# requires: seconds=100 root=1

import json
import os
import time

from harness import Cluster, Server, run_reproduction


def is_reported(host: Server, disk_name: str) -> bool:
    return json.loads(host.run_command("status", disk_name, "--json"))["export"]["is_missing_flushes"]


def write_without_flush(descriptors: list[int], duration_seconds: int) -> None:
    for _ in range(duration_seconds):
        for descriptor in descriptors:
            os.pwrite(descriptor, os.urandom(4096), 0)
        time.sleep(1)


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        host = cluster.start_host("a", cluster.start_store("store", "--latency=2ms"))
        descriptors = {}
        for disk_name in ("early", "late"):
            host.run_command("create", disk_name, "--size", "16M")
            descriptors[disk_name] = os.open(host.wake_file(disk_name, "--write-cache"), os.O_RDWR)
        write_without_flush([descriptors["early"]], 33)
        if not is_reported(host, "early"):
            raise RuntimeError("the disk `early` was not reported before the upgrade")
        if not is_control:
            cluster.upgrade_host(host, "a")
        write_without_flush(list(descriptors.values()), 65)
        reports = {disk_name: is_reported(host, disk_name) for disk_name in descriptors}
        return not all(reports.values()), f"is_missing_flushes after 65 s of writes without a flush: {reports}"


run_reproduction(find_bug)
