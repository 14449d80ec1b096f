"""K802: one damaged object, `backups/settings`, lets a host with a shorter `backup-keep` delete points that had 100 days.

The damaged object is replaced by the settings of whichever host reads it first, without `backup accept retention`. The other host is stopped.
With --control, the object is intact.
"""

import time

from deployment import Deployment, write_disk
from harness import run_reproduction
from s3_client import flip_bit, list_objects


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        store = deployment.start_store("target-store")
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"A" * 4096)
        target = deployment.start_target_host("target", store, [source], "--backup-keep=100d")
        target.run_command("backup", "run")
        for content in (b"B", b"C"):
            write_disk(source, "db", 0, content * 4096)
            target.run_command("backup", "run")
        other = deployment.start_target_host("other", store, [source], "--backup-keep=2s")
        time.sleep(4)
        other.run_command("backup", "run")
        get_point_count = lambda: len(other.run_json_command("backup", "status", "db")["backups"][0]["restore_points"])
        assert get_point_count() == 3
        target.process.terminate()
        target.process.wait()
        if not is_control:
            flip_bit(store, next(key for key in list_objects(store, "") if key.endswith("backups/settings")))
        for _ in range(4):
            result = other.try_command("backup", "run")
            time.sleep(1)
        count = get_point_count()
        return (
            count < 3,
            f"{count} of 3 points remain; backup run exits with {result.returncode}: {result.stdout.strip()[-200:]!r}",
        )


run_reproduction(find_bug)
