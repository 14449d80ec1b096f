"""K805: a lost entry of the catalog is never rebuilt if its marker is lost with it, as by a delete of `backups/disks/db/`.

docs/backup.md: "The next pass, and any restore, rebuilds that entry from the replica's snapshots." The replica is intact.
With --control, the marker stays.
"""

from deployment import Deployment, write_disk
from harness import run_reproduction
from s3_client import list_objects, send_s3_request


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"A" * 4096)
        store = deployment.start_store("target-store")
        target = deployment.start_target_host("target", store, [source])
        target.run_command("backup", "run")
        write_disk(source, "db", 0, b"B" * 4096)
        target.run_command("backup", "run")
        for key in list_objects(store, "backups/disks/db/"):
            if not (is_control and key.endswith(".exists")):
                send_s3_request(store, "DELETE", key)
        restore = target.try_command("backup", "restore", "db")
        target.run_command("backup", "run")
        count = len(target.run_json_command("backup", "status", "db")["backups"][0]["restore_points"])
        return (
            restore.returncode != 0 or count < 2,
            f"restore: {restore.stdout.strip()!r}; {count} points after the next pass",
        )


run_reproduction(find_bug)
