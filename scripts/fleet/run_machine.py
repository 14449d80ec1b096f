#!/usr/bin/env python3
"""Runs one machine's part of a fleet scenario. Start it on every machine with the same options, except --machine.

The machines coordinate only by their clocks. Times are seconds after --start-at.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

STORE_PORT, HOST_PORT, RELAY_PORT, SECOND_HOST_PORT = 9000, 7070, 7071, 7100
STORE_URL = f"http://127.0.0.1:{STORE_PORT}"
POPULATE_TIME, HOST_START_TIME, BENCH_START_TIME = 2, 22, 26
WARM_UP_SECONDS = 30
BASELINE_SECONDS = 20
READ_BACK_SECONDS = 45
# The default time of the event, and the default seconds measured after it.
TIMELINES = {
    "flush": (62, 30),
    "jobs": (35, 60),
    "takeover": (82, 20),
    "wake-idle": (110, 36),
    "wake-busy": (440, 80),
}


class Machine:
    def __init__(self, args: argparse.Namespace, work_directory: Path) -> None:
        self.args = args
        self.work_directory = work_directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.event_time: int = args.event_at or TIMELINES[args.scenario][0]
        self.end_time: int = self.event_time + (
            args.duration or TIMELINES[args.scenario][1]
        )

    def wait_until(self, seconds: float) -> None:
        delay = self.args.start_at + seconds - time.time()
        if delay < -1:
            raise SystemExit(f"the step at {seconds} s is {-delay:.0f} s late")
        time.sleep(max(0, delay))

    def start_process(self, name: str, arguments: str) -> subprocess.Popen[bytes]:
        environment = {
            key: value
            for key, value in os.environ.items()
            if not key.startswith("AWS_")
        } | {
            "AWS_ENDPOINT_URL": STORE_URL,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "fleet",
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
        }
        path = self.args.output / name
        with (
            path.with_suffix(".out").open("w") as output,
            path.with_suffix(".log").open("w") as log,
        ):
            command = [self.args.binary.resolve(), *arguments.split()]
            self.processes[name] = subprocess.Popen(
                command,
                cwd=self.work_directory,
                env=environment,
                stdout=output,
                stderr=log,
            )
        return self.processes[name]

    def start_host(
        self, name: str, port: int, options: str = ""
    ) -> subprocess.Popen[bytes]:
        return self.start_process(
            name,
            f"host --store s3://wakedisk/dev --listen 0.0.0.0:{port} --gc-interval 10s"
            f" --advertise-url http://{self.args.machine}:{port} --cache-size {self.args.cache_size}"
            " --allow-cleartext-tokens"
            f" --cache-dir {name}-cache --socket-dir {name}-sockets {options}",
        )

    def configure_shard(self, **settings: int) -> None:
        request = urllib.request.Request(
            f"{STORE_URL}/_control/settings",
            json.dumps(settings).encode(),
            method="PUT",
        )
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request
        ).close()

    def run_shard(self) -> None:
        """Lifts the standard limits only to fill the store and to read the data back."""
        self.start_process(
            "shard",
            f"dev-store --listen 0.0.0.0:{STORE_PORT} --latency 0 --write-rate 0 --read-rate 0",
        )
        self.wait_until(HOST_START_TIME - 1)
        self.configure_shard(partition_count=self.args.partitions)
        self.wait_until(self.end_time + 1)
        # The last jobs are still being measured after end_time.
        if self.args.scenario != "jobs":
            self.configure_shard(write_rate=0, read_rate=0)

    def run_load(self, name: str, options: str) -> None:
        self.start_process(
            name,
            f"bench {name} --json --api localhost:{HOST_PORT} --standby-api localhost:{SECOND_HOST_PORT}"
            f" --store-endpoint {STORE_URL} {options}",
        )
        self.wait_until(self.end_time - 3)
        self.start_host("reader", SECOND_HOST_PORT, "--gc-rate 0")

    def run_flush_load(self, start_time: int) -> None:
        self.run_load(
            "flush",
            f"--rate 50 --start-at {self.args.start_at + start_time - WARM_UP_SECONDS}"
            f" --warm-up {WARM_UP_SECONDS}s --duration {self.end_time - start_time}s --interval 2s",
        )

    def start_cold_starts(self, name: str, lost_host: str) -> None:
        self.start_process(
            name,
            "bench wake --json --case cold-start --condition crash --previous same --trace node-build --fill reads"
            f" --disks 100 --api {lost_host} --standby-api localhost:{HOST_PORT} --relay-port {RELAY_PORT}",
        )

    def lose_host(self, name: str) -> None:
        self.wait_until(self.event_time)
        if not self.args.no_kill:
            self.processes[name].kill()

    def run_host(self) -> None:
        hosts, scenario = self.args.hosts, self.args.scenario
        index, survivor_count = hosts.index(self.args.machine), len(hosts) // 3
        shards = ",".join(f"{shard}:{STORE_PORT}" for shard in self.args.shards)
        self.start_process(
            "router", f"dev-store --listen 127.0.0.1:{STORE_PORT} --shards {shards}"
        )
        self.wait_until(POPULATE_TIME)
        populate = f"bench populate --store-endpoint {STORE_URL} --host-arg=--gc-rate=0 --dead-per-disk {self.args.dead_per_disk}"
        if self.start_process(
            "populate", f"{populate} --disks {self.args.sleeping_disks // len(hosts)}"
        ).wait():
            raise SystemExit("bench populate failed; see populate.log")
        self.wait_until(HOST_START_TIME)
        self.start_host("host", HOST_PORT)
        if scenario == "wake-idle" and index >= survivor_count:
            self.start_host("lost", SECOND_HOST_PORT)
        self.wait_until(BENCH_START_TIME - 1)
        self.start_process(
            "relay",
            f"bench relay --listen 0.0.0.0:{RELAY_PORT} --socket-dir host-sockets",
        )
        self.wait_until(BENCH_START_TIME)

        if scenario == "flush":
            self.run_flush_load(self.event_time)
        elif scenario == "jobs":
            start_at, duration = (
                self.args.start_at + self.event_time,
                self.end_time - self.event_time,
            )
            self.run_load(
                "jobs", f"--disk-skew 0.5 --start-at {start_at} --duration {duration}s"
            )
        elif scenario == "takeover" and index == 0:
            self.lose_host("host")
        elif scenario == "takeover" and index == 1:
            self.start_process(
                "takeover",
                f"bench takeover --json --api {hosts[0]}:{HOST_PORT} --standby-api {hosts[2]}:{HOST_PORT}"
                f" --relay-port {RELAY_PORT} --verify-after {self.end_time - self.event_time}s",
            )
        elif scenario == "wake-idle" and index >= survivor_count:
            self.start_cold_starts("wake", f"localhost:{SECOND_HOST_PORT}")
            self.lose_host("lost")
        elif scenario == "wake-busy" and index >= survivor_count:
            self.lose_host("host")
        else:
            if scenario == "wake-busy":
                for lost_index in range(
                    index + survivor_count, len(hosts), survivor_count
                ):
                    self.start_cold_starts(
                        f"wake-{lost_index}", f"{hosts[lost_index]}:{HOST_PORT}"
                    )
            self.run_flush_load(self.event_time - BASELINE_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=TIMELINES)
    parser.add_argument(
        "--machine", required=True, help="this machine's name in --hosts or --shards"
    )
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--shards", nargs="+", required=True)
    parser.add_argument("--start-at", type=int, required=True, help="Unix seconds")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=Path("target/release/wakedisk"))
    parser.add_argument(
        "--event-at",
        type=int,
        help="time of the failure, or else of the measurement's start",
    )
    parser.add_argument(
        "--duration", type=int, help="seconds measured after --event-at"
    )
    parser.add_argument(
        "--no-kill",
        action="store_true",
        help="you destroy the lost hosts' machines at --event-at",
    )
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--sleeping-disks", type=int, default=37_020)
    parser.add_argument("--dead-per-disk", type=int, default=50)
    parser.add_argument("--cache-size", default="10G")
    args = parser.parse_args()
    if args.machine not in args.hosts + args.shards:
        parser.error(f"--machine {args.machine} is in neither --hosts nor --shards")
    if "WAKEDISK_TOKEN" not in os.environ:
        parser.error("set WAKEDISK_TOKEN to the same secret on every machine")
    args.output.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as work_directory:
        machine = Machine(args, Path(work_directory))
        try:
            machine.wait_until(0)
            if args.machine in args.shards:
                machine.run_shard()
            else:
                machine.run_host()
            machine.wait_until(machine.end_time + READ_BACK_SECONDS)
        finally:
            for process in machine.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
