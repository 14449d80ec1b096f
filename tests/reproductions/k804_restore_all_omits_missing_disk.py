"""K804: `backup restore --all` silently omits a missing disk whose name the rebuilt source has used again.

docs/backup.md: a missing disk "is restored by `restore --all`". After the loss of the source, provisioning creates an empty `db`
in the new one, and the operator runs `backup accept source`. `backup run` says of db "the backup is kept: restore it".
The restore gives the empty disk, and mentions no other. With --control, the new disk has another name.
"""

from deployment import Deployment, export_disk, write_disk
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        source = deployment.start_host("source", deployment.start_store("source-store"))
        source.run_command("create", "db", "--size", "1M")
        write_disk(source, "db", 0, b"A" * 4096)
        target = deployment.start_target_host("target", deployment.start_store("target-store"), [source])
        target.run_command("backup", "run")
        source.kill_process()
        source = deployment.start_host("rebuilt", deployment.start_store("new-store"), port=source.port)
        source.run_command("create", "other" if is_control else "db", "--size", "1M")
        target.run_command("backup", "accept", "source")
        print(target.try_command("backup", "run").stdout)
        result = target.try_command("backup", "restore", "--all")
        content = export_disk(deployment, target, "db")[:1] if result.returncode == 0 else None
        is_omitted = content not in (None, b"A") and "missing" not in result.stdout
        return (
            is_omitted,
            f"restore --all exits with {result.returncode}, prints {result.stdout.strip()!r}; db has {content}",
        )


run_reproduction(find_bug)
