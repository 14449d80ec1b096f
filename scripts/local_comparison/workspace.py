"""The directory and the child processes of one comparison."""

import os
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

TIMEOUT_SECONDS = 180
# Unix socket paths have at most 107 bytes, and Ceph and wakedisk append long names.
MAX_DIRECTORY_LENGTH = 30


class Workspace(ExitStack):
    """On exit, stops its processes in reverse order and deletes `directory`, which must not exist before."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory.resolve()
        if len(str(self.directory)) > MAX_DIRECTORY_LENGTH:
            raise RuntimeError(
                f"{self.directory} is longer than {MAX_DIRECTORY_LENGTH} characters"
            )
        self.directory.mkdir(parents=True)
        self.callback(shutil.rmtree, self.directory)
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "CEPH_", "GIT_", "WAKEDISK_"))
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, *command: str | Path) -> str:
        """Returns the standard output of `command`, which must succeed."""
        result = subprocess.run(
            command,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        if result.returncode != 0:
            text = " ".join(map(str, command))[:200]
            raise RuntimeError(
                f"{text} exited with status {result.returncode}: {result.stderr[-2000:]}"
            )
        return result.stdout

    def start_process(self, name: str, *command: str | Path) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            # A terminal's SIGINT must not stop a server before its filesystem is unmounted.
            process = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log, process_group=0
            )
        self.processes[name] = process
        self.callback(stop_process, process)

    def list_pids(self, prefix: str) -> list[int]:
        """Returns those of the processes whose names begin with `prefix`."""
        items = self.processes.items()
        return [process.pid for name, process in items if name.startswith(prefix)]

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def wait_until(self, description: str, is_ready: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_ready():
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{name} exited: {self.read_log(name)[-2000:]}")
            if time.monotonic() > deadline:
                raise RuntimeError(f"no {description} after {TIMEOUT_SECONDS} s")
            time.sleep(0.05)

    def create_zero_file(self, path: Path, mebibytes: int) -> None:
        """Overwriting written extents needs no update of the filesystem's metadata."""
        flags = f"bs=1M count={mebibytes} oflag=direct conv=fsync status=none".split()
        self.run_command("dd", "if=/dev/zero", f"of={path}", *flags)

    def start_nbdkit(self, sizes: dict[str, int]) -> dict[str, str]:
        """Serves a file for each name in `sizes`, which are in MiB, and returns the URIs by name."""
        directory, socket_path = self.directory / "nbdkit", self.directory / "nbd.sock"
        directory.mkdir()
        for name, mebibytes in sizes.items():
            self.create_zero_file(directory / name, mebibytes)
        flags = ["--foreground", f"--unix={socket_path}", "file", f"dir={directory}"]
        self.start_process("nbdkit", "nbdkit", *flags)
        self.wait_until("socket of nbdkit", socket_path.exists)
        return {name: f"nbd+unix:///{name}?socket={socket_path}" for name in sizes}


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    try:
        process.wait(30)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
