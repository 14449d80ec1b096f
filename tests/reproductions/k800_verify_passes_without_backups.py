"""K800: `backup verify` exits with 0 on a target that has no backup and cannot reach its source.

docs/backup.md: it "exits with 1 if it finds a problem or cannot reach the source". The source has a written disk, and is down
before the target's first pass. With --control, one pass succeeds before the source stops.
"""

from deployment import Deployment, write_disk
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"A" * 4096)
        if not is_control:
            source.kill_process()
        target = deployment.start_target_host("target", deployment.start_store("target-store"), [source])
        if is_control:
            target.run_command("backup", "run")
            source.kill_process()
        verify = target.try_command("backup", "verify")
        return (
            verify.returncode == 0,
            f"the source is down; verify exits with {verify.returncode}: {verify.stdout.strip()[-200:]!r}",
        )


run_reproduction(find_bug)
