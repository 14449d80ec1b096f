"""K822: the purge of a restored disk with over 17 snapshots leaves their pins, so the target keeps the data of expired snapshots.

A drill restores a disk with 30 snapshots. The source deletes those snapshots, their restore points expire, and the drill's disk
is purged. That deletes one of its pins, and the replica's examination trusts a listing with over 16 pinned snapshots.
With --control, the disk has 12 snapshots.
"""

# requires: seconds=110

import os
import time

from deployment import Deployment, write_disk
from harness import poll_until, run_reproduction
from s3_client import list_objects

DISK_SIZE = 1 << 20
TIMEOUT = 60


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        source.run_command("create", "db", "--size", "1M")
        snapshots = [f"db@v{index}" for index in range(12 if is_control else 30)]
        for snapshot in snapshots:
            write_disk(source, "db", 0, os.urandom(DISK_SIZE))
            source.run_command("snapshot", "create", snapshot)
        store = deployment.start_store("target-store")
        target = deployment.start_target_host("target", store, [source], "--backup-keep=1s", "--gc-interval=5s")
        target.run_command("backup", "run")
        target.run_command("backup", "restore", "db", "--as", "drill")
        for snapshot in snapshots:
            source.run_command("snapshot", "delete", snapshot)
        for _ in range(4):
            target.run_command("backup", "run")
            time.sleep(3)
        time.sleep(10)
        target.run_command("delete", "drill", "--purge")

        def get_stored_mib() -> int:
            return target.run_json_command("fsck")["stored_bytes"] >> 20

        def describe_target() -> str:
            return f"{get_stored_mib()} MiB stored for 1 MiB, {sum('/pins/' in f'/{key}' for key in list_objects(store, ''))} pins"

        if poll_until(lambda: get_stored_mib() <= 4, TIMEOUT, 3):
            return False, describe_target()
        observation = describe_target()
        target.run_command("gc")
        return True, f"{TIMEOUT} s after the purge: {observation}; after `gc`: {describe_target()}"


run_reproduction(find_bug)
