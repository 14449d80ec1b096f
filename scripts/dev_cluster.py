"""A `wakedisk dev` cluster for measurements."""

import json
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Cluster:
    binary: str
    environment: dict[str, str]
    store_url: str
    api_urls: list[str]
    token: str

    def run_command(self, *args: str) -> Any:
        return json.loads(
            subprocess.check_output(
                [self.binary, *args, "--json"], env=self.environment
            )
        )

    def read_metric(self, name: str) -> int:
        lines = subprocess.check_output(
            [self.binary, "metrics"], env=self.environment, text=True
        ).splitlines()
        return int(
            next(
                float(line.split()[1])
                for line in lines
                if line.startswith(f"wakedisk_{name} ")
            )
        )

    def read_counters(self, method: str = "GET") -> Any:
        request = urllib.request.Request(
            f"{self.store_url}/_control/counters", method=method
        )
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")


@contextmanager
def start_cluster(binary: str, *dev_args: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        dev_path = Path(directory, "dev.json")
        environment = {"WAKEDISK_DEV_FILE": str(dev_path)}
        command = [binary, "dev", *(dev_args or ["--hosts=1"])]
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                assert process.stdout
                store_url = process.stdout.readline().split()[1]
                dev_file = json.loads(dev_path.read_text())
                yield Cluster(
                    binary,
                    environment,
                    store_url,
                    dev_file["api_urls"],
                    dev_file["token"],
                )
            finally:
                process.terminate()
