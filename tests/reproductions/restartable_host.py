"""A host whose processes can be stopped and started at any step, including those that an upgrade has created."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Self

from harness import Cluster, Server, allocate_port, is_running, list_descendants, wait_until


class RestartableHost(Server):
    """Keeps its port, cache and socket directory across restarts."""

    def __init__(self, cluster: Cluster, name: str, store: Server, socket_directory: Path | None = None) -> None:
        super().__init__(None, f"http://127.0.0.1:{allocate_port()}", cluster.directory / f"{name}.log")
        self.cluster, self.name = cluster, name
        self.socket_directory = socket_directory or cluster.socket_directory / name
        self.environment = cluster.create_host_environment(name, store)
        self.environment["WAKEDISK_SOCKET_DIR"] = str(self.socket_directory)

    def spawn_process(self) -> None:
        """Does not wait until the host listens."""
        self.process = self.cluster.spawn_server(self.name, ["host"], self.environment, self.port).process

    def start_process(self, *arguments: str) -> Self:
        self.process = self.cluster.start_server(self.name, ["host", *arguments], self.environment, self.port).process
        return self

    def spawn_upgrade(self) -> subprocess.Popen:
        return self.spawn_command("upgrade", f"--socket-dir={self.socket_directory}")

    def list_pids(self) -> list[int]:
        descendants = list_descendants(os.getpid())
        return [pid for pid, arguments in descendants.items() if f"--listen=127.0.0.1:{self.port}" in arguments]

    def stop_processes(self, signal_number: int = signal.SIGKILL, pids: list[int] | None = None) -> None:
        pids = self.list_pids() if pids is None else pids
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of {self.name}", 120)
