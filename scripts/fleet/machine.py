"""One machine's processes during one scenario, and a record of their resource usage."""

import argparse
import json
import os
import subprocess
import sys
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path
from threading import Event
from typing import Any

from usage import read_machine_usage, read_process_usage

SHARD_PORT, ROUTER_PORT, RELAY_PORT = 9000, 9001, 7071
LOG_SERVER_PORT, LOG_SERVER_METRICS_PORT = 7500, 7501
# The hosts of one machine, in order.
HOST_NAMES = ["host", *(f"host{index}" for index in range(1, 10))]
HOST_PORTS = {name: 7200 + index for index, name in enumerate(HOST_NAMES)}
HOST_PORTS |= {"host": 7070, "reader": 7100, "spare": 7101}
LOG_BUCKETS = [f"log--use1-az{zone}--x-s3" for zone in (1, 2, 3)]
UNLIMITED_STORE = "--latency 0 --write-rate 0 --read-rate 0"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Machine:
    def __init__(
        self,
        args: argparse.Namespace,
        start_time: float,
        output_directory: Path,
        work_directory: Path,
    ) -> None:
        self.args = args
        self.start_time = start_time
        self.output_directory = output_directory
        self.work_directory = work_directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.address = "127.0.0.1" if args.listen == "0.0.0.0" else args.listen
        self.store_url = f"http://{self.address}:{ROUTER_PORT}"

    def get_api_url(self, name: str) -> str:
        return f"http://{self.address}:{HOST_PORTS[name]}"

    def wait_until(self, seconds: float) -> None:
        delay = self.start_time + seconds - time.time()
        if delay < -1:
            print(f"the step at {seconds} s is {-delay:.0f} s late", file=sys.stderr)
        time.sleep(max(0, delay))

    def start_process(
        self, name: str, arguments: str, binary: Path | None = None
    ) -> subprocess.Popen[bytes]:
        environment = {
            key: value
            for key, value in os.environ.items()
            if not key.startswith("AWS_")
        } | {
            "AWS_ENDPOINT_URL": self.store_url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "fleet",
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_ALLOW_CLEARTEXT_TOKENS": "true",
        }
        if name == "shard":
            # Page faults are slow in a VM, so the store keeps the memory that it frees.
            environment["MIMALLOC_PURGE_DELAY"] = "-1"
        # A host scales its concurrent requests with this limit. Those of all readers would collect at the slowest shard.
        prefix = ["prlimit", "--nofile=4096"] if name == "reader" else []
        path = self.output_directory / name
        with (
            path.with_suffix(".out").open("a") as output,
            path.with_suffix(".log").open("a") as log,
        ):
            self.processes[name] = subprocess.Popen(
                [*prefix, (binary or self.args.binary).resolve(), *arguments.split()],
                cwd=self.work_directory,
                env=environment,
                stdout=output,
                stderr=log,
            )
        return self.processes[name]

    def run_command(self, name: str, arguments: str) -> None:
        if self.start_process(name, arguments).wait():
            message = f"{name} failed; see {self.output_directory / name}.log"
            raise subprocess.SubprocessError(message)

    def start_shard(self, options: str) -> subprocess.Popen[bytes]:
        buckets = " ".join(f"--bucket {name}" for name in ["wakedisk", *LOG_BUCKETS])
        return self.start_process(
            "shard",
            f"dev-store --listen {self.args.listen}:{SHARD_PORT} {buckets} --zonal-profile zonal {options}",
        )

    def start_router(self) -> None:
        shards = ",".join(f"{shard}:{SHARD_PORT}" for shard in self.args.shards)
        self.start_process(
            "router",
            f"dev-store --listen {self.address}:{ROUTER_PORT} --shards {shards}",
        )

    def start_host(self, name: str, options: str, binary: Path | None = None) -> None:
        """`name` is a key of HOST_PORTS."""
        machine, port = self.args.machine, HOST_PORTS[name]
        self.start_process(
            name,
            f"host --store s3://wakedisk/dev --listen {self.args.listen}:{port} --name {machine}-{name}"
            f" --advertise-url http://{machine}:{port} --gc-interval 10s"
            f" --cache-dir {name}-cache --socket-dir {name}-sockets {options}",
            binary,
        )

    def start_log_server(self, zone: str) -> None:
        listen, capacity = self.args.listen, self.args.log_server_capacity
        self.start_process(
            "log-server",
            f"log-server --listen {listen}:{LOG_SERVER_PORT} --metrics-listen {listen}:{LOG_SERVER_METRICS_PORT}"
            f" --data-dir journal --zone {zone} --capacity {capacity}",
            self.args.host_binary,
        )

    def control_shard(self, method: str, path: str, **body: Any) -> bytes:
        request = urllib.request.Request(
            f"http://{self.address}:{SHARD_PORT}/_control/{path}",
            json.dumps(body).encode() if body else None,
            method=method,
        )
        with HTTP_OPENER.open(request, timeout=5) as response:
            return bytes(response.read())

    def configure_shard(self, **changes: Any) -> None:
        """Selects the standard store, except for `changes`."""
        self.control_shard("PUT", "settings", zonal_profile="zonal", **changes)

    def read_service_metrics(self) -> dict[str, float]:
        """Returns the shard's counters or the metrics of the host or log server, without those that are zero."""
        metrics: dict[str, float] = {}
        if "shard" in self.processes:
            counters = json.loads(self.control_shard("GET", "counters"))
            for name in ("object_count", "stored_bytes", "late_response_count"):
                metrics[name] = counters[name]
            for row in counters["rows"]:
                store = "zonal" if row["bucket"] in LOG_BUCKETS else "main"
                name = f"{store}_{row['kind']}_{row['status']}"
                count = row["key_count" if row["kind"] == "delete" else "request_count"]
                metrics[name] = metrics.get(name, 0) + count
                for name in ("received_bytes", "sent_bytes"):
                    metrics[name] = metrics.get(name, 0) + row[name]
        elif "host" in self.processes or "log-server" in self.processes:
            is_host = "host" in self.processes
            port = HOST_PORTS["host"] if is_host else LOG_SERVER_METRICS_PORT
            request = urllib.request.Request(
                f"http://{self.address}:{port}/metrics",
                headers={"Authorization": f"Bearer {os.environ['WAKEDISK_TOKEN']}"},
            )
            with HTTP_OPENER.open(request, timeout=1) as response:
                for line in response.read().decode().splitlines():
                    if not line.startswith("#") and 'le="' not in line:
                        name, _, value = line.rpartition(" ")
                        metrics[name.removeprefix("wakedisk_")] = float(value)
        return {name: value for name, value in metrics.items() if value}

    def record_usage(self, origin: float, interval: float, stop: Event) -> None:
        """Writes a line to usage.jsonl at each multiple of `interval` from `origin`, until `stop` is set."""
        with (self.output_directory / "usage.jsonl").open("w", buffering=1) as file:
            while not stop.wait(-(time.time() - self.start_time - origin) % interval):
                sample = {"time": time.time() - self.start_time - origin}
                sample |= read_machine_usage(self.args.link_device)
                for name, process in list(self.processes.items()):
                    sample |= read_process_usage(name, process.pid)
                try:
                    sample |= self.read_service_metrics()
                except (OSError, HTTPException):
                    sample["is_unresponsive"] = 1
                print(json.dumps(sample), file=file)

    def kill_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
