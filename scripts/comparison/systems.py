"""Starts and stops each compared system on a dev-store, and gives the NBD URIs of its disks."""

import json
import os
import shutil
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

BUCKET = "wakedisk"
ACCESS_KEY_ID = "comparison"
SECRET_ACCESS_KEY = "wakedisk-secret"
DISK_SIZE = 8 << 30
START_TIMEOUT_SECONDS = 180
STOP_TIMEOUT_SECONDS = 120


@dataclass
class Context:
    """The store, directory and disks of one measurement."""

    endpoint: str
    directory: Path
    disk_names: list[str]

    def build_environment(self) -> dict[str, str]:
        """Returns an environment that names no store and no credentials but the dev-store's."""
        inherited = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "WAKEDISK_"))
        }
        return inherited | {
            "HOME": str(self.directory),
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_EC2_METADATA_DISABLED": "true",
            "WAKEDISK_TOKEN": "comparison-token-0123456789",
        }

    def run_command(self, *command: str, timeout: float = START_TIMEOUT_SECONDS) -> str:
        """Returns the standard output of `command`, which must succeed within `timeout` seconds."""
        result = subprocess.run(
            command,
            env=self.build_environment(),
            capture_output=True,
            text=True,
            timeout=timeout,
            check=False,
        )
        if result.returncode != 0:
            output = (result.stdout + result.stderr)[-1000:]
            raise RuntimeError(
                f"{command[:3]} exited with status {result.returncode}: {output}"
            )
        return result.stdout


def is_listening(socket_path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as client:
        return client.connect_ex(str(socket_path)) == 0


class System(ABC):
    """A product whose local state is all in `host_directory`, so that every start has an empty cache."""

    def __init__(self, context: Context, program: str, options: dict[str, str]) -> None:
        self.context = context
        self.program = program
        self.options = options
        self.host_directory = context.directory / "host"
        self.log_path = context.directory / "system.log"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.has_disks = False

    @abstractmethod
    def open_disks(self) -> list[str]:
        """Starts the processes, creates the disks unless `has_disks`, and returns their URIs."""

    def start(self) -> list[str]:
        self.host_directory.mkdir()
        self.log_path.write_text("")
        uris = self.open_disks()
        self.has_disks = True
        return uris

    def stop(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait(STOP_TIMEOUT_SECONDS)
        self.destroy_host()

    def destroy_host(self) -> None:
        """Sends SIGKILL to the processes and deletes their local state."""
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()
        shutil.rmtree(self.host_directory, ignore_errors=True)

    def spawn_process(self, *command: str) -> subprocess.Popen[bytes]:
        with self.log_path.open("ab") as log:
            environment = self.context.build_environment()
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def wait_until(self, is_ready: Callable[[], bool]) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not is_ready():
            if any(process.poll() is not None for process in self.processes):
                log_tail = self.log_path.read_text()[-1000:]
                raise RuntimeError(f"{self.program} exited at start: {log_tail}")
            if time.monotonic() > deadline:
                raise subprocess.TimeoutExpired(
                    [self.program, "start"], START_TIMEOUT_SECONDS
                )
            time.sleep(0.005)


class Wakedisk(System):
    """One host for all disks. The options are flags of `wakedisk host`."""

    api_url = ""
    is_held_by_destroyed_host = False

    def run_on_disks(self, *arguments: str) -> list[str]:
        def run_on_disk(name: str) -> str:
            flags = ["--json", f"--api={self.api_url}"]
            return self.context.run_command(self.program, *arguments, name, *flags)

        with ThreadPoolExecutor(32) as executor:
            return list(executor.map(run_on_disk, self.context.disk_names))

    def find_api_url(self) -> str:
        return self.log_path.read_text().partition("listening on ")[2].split("\n")[0]

    def open_disks(self) -> list[str]:
        self.spawn_process(
            self.program,
            "host",
            f"--store=s3://{BUCKET}/comparison",
            "--listen=127.0.0.1:0",
            f"--cache-dir={self.host_directory}/cache",
            f"--socket-dir={self.host_directory}/sockets",
            *(f"--{name}={value}" for name, value in self.options.items()),
        )
        self.wait_until(lambda: bool(self.find_api_url()))
        self.api_url = self.find_api_url()
        if not self.has_disks:
            self.run_on_disks("create", f"--size={DISK_SIZE}")
        flags = ["--force"] if self.is_held_by_destroyed_host else []
        replies = self.run_on_disks("wake", *flags)
        self.is_held_by_destroyed_host = True
        return [json.loads(reply)["uri"] for reply in replies]

    def stop(self) -> None:
        self.run_on_disks("sleep")
        self.is_held_by_destroyed_host = False
        super().stop()


class Nbdkit(System):
    """One nbdkit for each disk. The options are parameters of its plugin and filters."""

    @abstractmethod
    def build_arguments(self, disk_name: str) -> list[str]:
        """Returns the filters, the plugin and the parameters that select the disk."""

    def open_disks(self) -> list[str]:
        paths = {
            name: self.host_directory / f"{name}.sock"
            for name in self.context.disk_names
        }
        for disk_name, path in paths.items():
            self.spawn_process(
                "nbdkit",
                "--exit-with-parent",
                "--threads=64",
                f"--unix={path}",
                *self.build_arguments(disk_name),
                f"size={DISK_SIZE >> 30}G",
                *(f"{name}={value}" for name, value in self.options.items()),
            )
        self.wait_until(lambda: all(path.exists() for path in paths.values()))
        return [f"nbd+unix:///?socket={path}" for path in paths.values()]


class NbdkitS3(Nbdkit):
    def build_arguments(self, disk_name: str) -> list[str]:
        # The plugin advertises its object size as the minimum request size, but accepts any.
        return [
            "--filter=blocksize-policy",
            *(["--filter=cache"] if "cache" in self.options else []),
            "python",
            self.program,
            "blocksize-minimum=512",
            "blocksize-preferred=4096",
            "blocksize-maximum=32M",
            f"endpoint-url={self.context.endpoint}",
            f"access-key={ACCESS_KEY_ID}",
            f"secret-key={SECRET_ACCESS_KEY}",
            f"bucket={BUCKET}",
            f"key={disk_name}",
        ]


class S3backer(Nbdkit):
    def build_arguments(self, disk_name: str) -> list[str]:
        return [
            self.program,
            f"baseURL={self.context.endpoint}/",
            f"accessId={ACCESS_KEY_ID}",
            f"accessKey={SECRET_ACCESS_KEY}",
            f"bucket={BUCKET}",
            f"prefix={disk_name}/",
            # After a crash, the bucket still holds the previous mount token.
            "force=true",
        ]


class ZeroFs(System):
    """One process and file system for all disks. The options are entries of its `[lsm]` table."""

    def open_disks(self) -> list[str]:
        return self.open_file_system(self.context.disk_names)

    def open_file_system(self, disk_names: list[str]) -> list[str]:
        directory = self.host_directory / disk_names[0]
        directory.mkdir()
        lsm_table = "\n".join(
            f"{name} = {value}" for name, value in self.options.items()
        )
        (directory / "zerofs.toml").write_text(f"""
            [telemetry]
            enabled = false
            [cache]
            dir = "{directory}/cache"
            disk_size_gb = 10.0
            memory_size_gb = 2.0
            [storage]
            url = "s3://{BUCKET}/{disk_names[0]}"
            encryption_password = "comparison-password"
            [aws]
            endpoint = "{self.context.endpoint}"
            allow_http = "true"
            default_region = "us-east-1"
            access_key_id = "{ACCESS_KEY_ID}"
            secret_access_key = "{SECRET_ACCESS_KEY}"
            [servers.nbd]
            unix_socket = "{directory}/nbd.sock"
            [servers.ninep]
            unix_socket = "{directory}/9p.sock"
            [lsm]
            {lsm_table}
        """)
        self.spawn_process(self.program, "run", f"--config={directory}/zerofs.toml")
        self.wait_until(lambda: is_listening(directory / "nbd.sock"))
        if not self.has_disks:
            self.create_disks(directory, disk_names)
        return [
            f"nbd+unix:///{name}?socket={directory}/nbd.sock" for name in disk_names
        ]

    def create_disks(self, directory: Path, disk_names: list[str]) -> None:
        """Creates the files in `.nbd` that ZeroFS exports, through its FUSE client."""
        socket_path = directory / "9p.sock"
        mount_point = directory / "mount"
        mount_point.mkdir()
        self.wait_until(lambda: is_listening(socket_path))
        client = self.spawn_process(
            self.program, "mount", f"unix:{socket_path}", str(mount_point)
        )
        self.wait_until(mount_point.is_mount)
        try:
            (mount_point / ".nbd").mkdir(exist_ok=True)
            for name in disk_names:
                with (mount_point / ".nbd" / name).open("wb") as file:
                    file.truncate(DISK_SIZE)
        finally:
            self.context.run_command("fusermount3", "-u", str(mount_point))
        client.terminate()
        client.wait(STOP_TIMEOUT_SECONDS)
        self.processes.remove(client)


class ZeroFsPerDisk(ZeroFs):
    """One process and file system for each disk, so that no flush waits for another disk's."""

    def open_disks(self) -> list[str]:
        return [self.open_file_system([name])[0] for name in self.context.disk_names]
