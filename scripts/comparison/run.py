#!/usr/bin/env python3
"""Measures systems alternately, each on a new standard dev-store, and prints one JSON line for each run."""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from systems import (
    DISK_SIZE,
    Context,
    NbdkitS3,
    S3backer,
    System,
    Wakedisk,
    ZeroFs,
    ZeroFsPerDisk,
)

Figures = dict[str, Any]

TIMEOUT_SECONDS = 180
OPEN_LOOP_TIMEOUT_SECONDS = 90
JOBS_TIMEOUT_SECONDS = 360
FILL_TIMEOUT_SECONDS = 480
COLD_START_TRACE = "python-plot"
JOB_TRACES = ["git", "git-fsync", "sqlite-wal", "sqlite-rollback", "dpkg", "pip"]
MARKER = f"-P 0x5a {DISK_SIZE - (16 << 10)} 16k"
DRIVERS: dict[str, type[System]] = {
    "wakedisk": Wakedisk,
    "nbdkit-s3": NbdkitS3,
    "s3backer": S3backer,
    "zerofs": ZeroFs,
    "zerofs-per-disk": ZeroFsPerDisk,
}


@dataclass
class Measurement:
    """Each method adds to `figures` as it proceeds, so that a timeout keeps the earlier ones."""

    wakedisk: str
    system: System
    figures: Figures
    can_fill: bool

    def run_wakedisk(self, *arguments: str, timeout: float) -> Figures:
        output = self.system.context.run_command(
            self.wakedisk, *arguments, "--json", timeout=timeout
        )
        return dict(json.loads(output))

    def set_store_settings(self, **settings: str | int) -> None:
        """An omitted setting takes its standard value."""
        url = f"{self.system.context.endpoint}/_control/settings"
        body = json.dumps(settings).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, method="PUT")).close()

    def fill_disks(self, *options: str) -> None:
        """Writes a file system of 3.1 GiB to each disk without the store's latency, and stops the system."""

        def fill_disk(uri: str) -> None:
            replay = ["trace", "replay", "image", uri, "--no-think-time"]
            self.run_wakedisk(
                *replay, "--assume-empty", *options, timeout=FILL_TIMEOUT_SECONDS
            )

        self.set_store_settings(latency="0", write_rate=0, read_rate=0)
        with ThreadPoolExecutor() as executor:
            list(executor.map(fill_disk, self.system.start()))
        self.system.stop()
        self.set_store_settings()

    def run_benchmark(
        self, *arguments: str, timeout: float = TIMEOUT_SECONDS
    ) -> list[str]:
        uris = self.system.start()
        report = self.run_wakedisk(
            "bench",
            *arguments,
            f"--store-endpoint={self.system.context.endpoint}",
            *(f"--uri={uri}" for uri in uris),
            *(f"--host-pid={process.pid}" for process in self.system.processes),
            timeout=timeout,
        )
        self.figures |= report["figures"]
        return uris

    def measure_serial_flushes(self) -> None:
        self.run_benchmark("flush")

    def measure_open_loop(self) -> None:
        self.run_benchmark("flush", "--rate=50", timeout=OPEN_LOOP_TIMEOUT_SECONDS)

    def measure_jobs(self) -> None:
        traces = f"--trace={','.join(JOB_TRACES)}"
        self.run_benchmark("jobs", traces, timeout=JOBS_TIMEOUT_SECONDS)

    def measure_sqlite_jobs(self) -> None:
        self.run_benchmark("jobs", "--trace=sqlite-wal")

    def measure_flushes_and_crash(self) -> None:
        """Times the first read on a new host, which must return the last flushed write."""
        if self.can_fill:
            self.fill_disks()
        [uri] = self.run_benchmark("flush")
        run_command = self.system.context.run_command
        run_command("qemu-io", "-f", "raw", "-c", f"write {MARKER}", "-c", "flush", uri)
        self.system.destroy_host()
        start_time = time.monotonic()
        [uri] = self.system.start()
        run_command("qemu-io", "-r", "-f", "raw", "-c", f"read {MARKER}", uri)
        self.figures["crash_first_read_seconds"] = time.monotonic() - start_time

    def count_downloaded_bytes(self) -> int:
        url = f"{self.system.context.endpoint}/_control/counters"
        with urllib.request.urlopen(url) as response:
            return sum(row["sent_bytes"] for row in json.load(response)["rows"])

    def measure_cold_starts(self) -> None:
        """Times the disk's first and second run of a recorded start, each from the launch of the system."""
        history_path = self.system.context.directory / "history"
        replay = ["trace", "replay", "--no-think-time", f"--history={history_path}"]
        self.fill_disks(f"--history={history_path}")
        for label in ["first", "second"]:
            start_bytes = self.count_downloaded_bytes()
            start_time = time.monotonic()
            [uri] = self.system.start()
            open_seconds = time.monotonic() - start_time
            self.figures[f"{label}_start_open_seconds"] = open_seconds
            timeout = TIMEOUT_SECONDS - open_seconds
            self.run_wakedisk(*replay, COLD_START_TRACE, uri, timeout=timeout)
            self.figures[f"{label}_start_seconds"] = time.monotonic() - start_time
            downloaded_bytes = self.count_downloaded_bytes() - start_bytes
            self.figures[f"{label}_start_downloaded_mib"] = downloaded_bytes / 2**20
            self.system.stop()


# The disk count and the procedure of each scenario.
SCENARIOS: dict[str, tuple[int, Callable[[Measurement], None]]] = {
    "flush-1": (1, Measurement.measure_flushes_and_crash),
    "flush-100": (100, Measurement.measure_serial_flushes),
    "open-loop": (100, Measurement.measure_open_loop),
    "jobs": (len(JOB_TRACES), Measurement.measure_jobs),
    "jobs-100": (100, Measurement.measure_sqlite_jobs),
    "cold-start": (1, Measurement.measure_cold_starts),
}


def run_scenario(wakedisk: str, settings: dict[str, Any], scenario: str) -> Figures:
    disk_count, measure = SCENARIOS[scenario]
    options = settings.get("options", {}) | settings.get(scenario, {})
    driver = options.pop("driver", settings["driver"])
    can_fill = options.pop("can_fill", True)
    result: Figures = {
        "driver": driver,
        "options": options,
        "outcome": "completed",
        "figures": {},
    }
    store_command = [wakedisk, "dev-store", "--listen=127.0.0.1:0"]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(store_command, stdout=subprocess.PIPE, text=True) as store,
    ):
        assert store.stdout is not None
        endpoint = store.stdout.readline().removeprefix("listening on ").strip()
        if not endpoint:
            sys.exit(f"{store_command} printed no endpoint")
        disk_names = [f"disk-{index}" for index in range(disk_count)]
        context = Context(endpoint, Path(directory), disk_names)
        system = DRIVERS[driver](context, settings["program"], options)
        try:
            measure(Measurement(wakedisk, system, result["figures"], can_fill))
        except subprocess.TimeoutExpired as error:
            step = [str(argument) for argument in error.cmd[1:3]]
            result["outcome"] = f"timeout of {error.timeout:.0f} s in {' '.join(step)}"
        except RuntimeError as error:
            result["outcome"] = f"error: {error}"
        finally:
            system.destroy_host()
            store.kill()
    return result | {"load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    default_config = Path(__file__).with_name("systems.toml")
    parser.add_argument("--config", type=Path, default=default_config)
    parser.add_argument("--wakedisk", default="wakedisk", help="store and generator")
    parser.add_argument("--systems", nargs="+", help="default: all in --config")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    config = tomllib.loads(args.config.read_text())
    if unknown_names := set(args.systems or []) - set(config):
        parser.error(f"--systems {sorted(unknown_names)} are not in {args.config}")
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    for _ in range(args.rounds):
        for scenario in args.scenarios:
            for name in args.systems or config:
                result = run_scenario(args.wakedisk, config[name], scenario)
                record = {"system": name, "scenario": scenario} | result
                print(json.dumps(record), flush=True)


if __name__ == "__main__":
    main()
