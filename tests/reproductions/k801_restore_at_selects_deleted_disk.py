"""K801: `backup restore NAME --at T` restores an earlier, deleted disk, although passes saw another disk with NAME at T.

Disk A is deleted, and disk B takes the name `db`. B's first point expires by `backup-keep`, while A's last one stays for
`backup-keep-deleted`. B then is no candidate for T, so A is restored with exit status 0. With --control, `backup-keep` is long.
"""

import time

from deployment import Deployment, export_disk, write_disk
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        keep_flag = "--backup-keep=" + ("1h" if is_control else "2s")
        target = deployment.start_target_host("target", deployment.start_store("target-store"), [source], keep_flag)
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"A" * 4096)
        target.run_command("backup", "run")
        source.run_command("delete", "db")
        target.run_command("backup", "run")
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"B" * 4096)
        target.run_command("backup", "run")
        time.sleep(3)
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(1.5)
        write_disk(source, "db", 0, b"C" * 4096)
        target.run_command("backup", "run")
        time.sleep(5)
        target.run_command("backup", "run")
        print(target.run_command("backup", "status", "db"))
        result = target.try_command("backup", "restore", "db", "--at", timestamp)
        content = export_disk(deployment, target, "db")[:1] if result.returncode == 0 else None
        return (
            content == b"A",
            f"at {timestamp} db had B; restore prints {result.stdout.strip()!r}, and gives {content}",
        )


run_reproduction(find_bug)
