"""K442: the backup lacks a disk's last changes if its tenant is disabled before they are copied.

`backup run` succeeds with a warning. The source is then lost, and the restored disk has the earlier data. With
`--control`, a `backup run` precedes the `disable`.
"""

# requires: seconds=20

import os

from deployment import Deployment, check_block, create_written_disk, write_disk
from harness import BLOCK_SIZE, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source_store, target_store = map(deployment.start_store, ("source-store", "target-store"))
        source = deployment.start_host("source", source_store, has_key_store=True)
        source.run_command("tenant", "create", "acme")
        create_written_disk(source, "db", "--tenant=acme")
        target = deployment.start_target_host("target", target_store, [source], has_key_store=True)
        target.run_command("backup", "run")
        new_data = os.urandom(BLOCK_SIZE)
        write_disk(source, "db", 0, new_data)
        if is_control:
            target.run_command("backup", "run")
        source.run_command("tenant", "disable", "acme")
        target.run_command("backup", "run")
        disk_count = target.get_metric("backup_disabled_disks")
        source.kill_process()
        target.run_command("tenant", "enable", "acme")
        target.run_command("backup", "restore", "db")
        block_state = check_block(target, "db", new_data)
        return block_state != "intact", f"backup_disabled_disks={disk_count:.0f}; the restored block: {block_state}"


run_reproduction(find_bug)
