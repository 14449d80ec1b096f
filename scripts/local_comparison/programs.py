"""SQLite, git, dpkg and pip on ext4, on loop devices over nbdkit's file plugin and over wakedisk with log servers."""

import argparse
import json
import time
from dataclasses import dataclass
from pathlib import Path

from results import BASELINE, Results, rotate_systems
from workspace import Workspace

DISK_MEBIBYTES = 2048
REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Job:
    name: str
    # Shell commands that run in a new directory. Only `command` is timed, up to the end of a final sync.
    setup: str
    command: str


def create_sqlite_job(journal_mode: str, commit_count: int) -> Job:
    insert = "INSERT INTO log(body) VALUES (hex(randomblob(100)));"
    return Job(
        f"SQLite, {commit_count} commits with journal_mode={journal_mode}",
        f"""sqlite3 app.db 'PRAGMA journal_mode={journal_mode};
            CREATE TABLE log(id INTEGER PRIMARY KEY, body TEXT); CREATE INDEX by_body ON log(body);
            INSERT INTO log(body) SELECT hex(randomblob(100)) FROM generate_series(1, 10000)'
        (echo 'PRAGMA synchronous=FULL;'; for _ in $(seq {commit_count}); do echo '{insert}'; done) >script.sql""",
        "sqlite3 -bail app.db <script.sql",
    )


JOBS = [
    create_sqlite_job("wal", 500),
    create_sqlite_job("delete", 250),
    Job(
        "git, 30 commits with core.fsync=all",
        """git init -q -b main --template= .; cp -r "$SOURCES/tools/bench" .
        git config user.name guest; git config user.email guest@example.invalid; git add .; git commit -qm start
        git config core.fsync all""",
        """find bench -name '*.rs' | sort | sed -n 1,30p | while read -r file; do
            echo '// edit' >>"$file"; git add "$file"; git commit -qm "Edit $file"; done""",
    ),
    Job(
        "dpkg, 10 packages",
        """mkdir -p root/var/lib/dpkg
        for crate in api backup bench block cache engine format host nbd store; do
            name=wakedisk-$crate; mkdir -p "$name"/{DEBIAN,usr/share}; cp -r "$SOURCES"/*/"$crate/src" "$name/usr/share/$name"
            printf '%s\\n' "Package: $name" 'Version: 1' 'Architecture: all' "Description: The sources of $name" \\
                'Maintainer: guest <guest@example.invalid>' >"$name/DEBIAN/control"
            dpkg-deb -Zgzip --build "$name"
        done""",
        # Container images often turn the syncs off.
        "dpkg --root=root --log=dpkg.log --refuse-unsafe-io -i ./*.deb",
    ),
    Job(
        "pip, Debian's wheels of pip and setuptools",
        "cp /usr/share/python-wheels/*.whl .",
        # Compiling would take several times as long as the I/O, and hide it in the sum.
        "python3 -m pip install --no-index --no-compile --disable-pip-version-check --target=lib ./*.whl",
    ),
]


def mount_nbd_export(workspace: Workspace, name: str, uri: str) -> Path:
    """Returns a file with the content of `uri`, whose fsync sends a flush."""
    path, pid_path = (
        workspace.directory / f"{name}-fuse/disk",
        workspace.directory / f"{name}.pid",
    )
    path.parent.mkdir()
    workspace.start_process(
        f"{name}-fuse", "nbdfuse", "-C", "1", "-P", pid_path, path, uri
    )
    workspace.wait_until(f"mount of {uri}", pid_path.exists)
    return path


def mount_filesystem(workspace: Workspace, name: str, file_path: Path) -> Path:
    flags = ["--find", "--show", "--direct-io=on", "--sector-size=4096"]
    device = workspace.run_command("losetup", *flags, file_path).strip()
    workspace.callback(workspace.run_command, "losetup", "--detach", device)
    # A discard would punch holes in nbdkit's file.
    options = "nodiscard,lazy_itable_init=0,lazy_journal_init=0"
    workspace.run_command("mkfs.ext4", "-q", "-b", "4096", "-E", options, device)
    directory = workspace.directory / f"{name}-ext4"
    directory.mkdir()
    workspace.run_command("mount", "-o", "noatime", device, directory)
    workspace.callback(workspace.run_command, "umount", directory)
    return directory


def open_disks(workspace: Workspace, wakedisk: str) -> dict[str, Path]:
    """Returns a file for each system."""
    workspace.environment["WAKEDISK_DEV_FILE"] = str(workspace.directory / "dev.json")
    flags = ["--hosts=1", "--log-servers=3", f"--dir={workspace.directory}/dev"]
    workspace.start_process("dev", wakedisk, "dev", *flags)
    workspace.wait_until("cluster", lambda: "is ready" in workspace.read_log("dev"))

    def wake_new_disk(name: str, *flags: str) -> dict[str, str]:
        workspace.run_command(wakedisk, "create", name, f"--size={DISK_MEBIBYTES}M")
        return dict(
            json.loads(workspace.run_command(wakedisk, "wake", name, "--json", *flags))
        )

    nbdkit_uri = workspace.start_nbdkit({"disk": DISK_MEBIBYTES})["disk"]
    return {
        BASELINE: mount_nbd_export(workspace, BASELINE, nbdkit_uri),
        "wakedisk-nbd": mount_nbd_export(
            workspace, "wakedisk", wake_new_disk("nbd")["uri"]
        ),
        "wakedisk-file": Path(
            wake_new_disk("file", "--protocol=file", "--write-cache")["file_path"]
        ),
    }


def time_job(workspace: Workspace, job: Job, directory: Path) -> float:
    """Returns milliseconds."""
    directory.mkdir()

    def run_script(script: str) -> None:
        workspace.run_command(
            "env", f"--chdir={directory}", "bash", "-ec", f"{script}\nsync -f ."
        )

    run_script(job.setup)
    start_time = time.monotonic()
    run_script(job.command)
    return (time.monotonic() - start_time) * 1000


def compare_programs(workspace: Workspace, args: argparse.Namespace) -> None:
    workspace.environment |= {
        "SOURCES": str(REPOSITORY),
        "GIT_CONFIG_NOSYSTEM": "1",
        "GIT_CONFIG_GLOBAL": "/dev/null",
    }
    files = open_disks(workspace, args.wakedisk)
    mounts = {
        name: mount_filesystem(workspace, name, path) for name, path in files.items()
    }
    results = Results(list(mounts))
    for round_index in range(args.rounds):
        totals = dict.fromkeys(mounts, 0.0)
        for job_index, job in enumerate(JOBS):
            for system in rotate_systems(results.systems, round_index):
                milliseconds = time_job(
                    workspace, job, mounts[system] / f"{round_index}-{job_index}"
                )
                results.add_value(f"{job.name}, ms", system, milliseconds)
                totals[system] += milliseconds
        for system, milliseconds in totals.items():
            results.add_value("Sum, ms", system, milliseconds)
    results.print_table()
