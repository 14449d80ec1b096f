#!/usr/bin/env python3
"""Runs one machine's part of fleet scenarios, one after another.

Start it on every machine with the same options, except --machine. `prepare` fills the store once, and every
scenario starts from that state.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Event, Thread

from machine import UNLIMITED_STORE, Machine
from scenarios import SCENARIOS as SINGLE_SCENARIOS
from scenarios import TRIGGERS
from whole_job import WholeJob

MAX_SAMPLE_COUNT = 180
SCENARIOS = SINGLE_SCENARIOS | {"whole-job": WholeJob}


def parse_arguments() -> argparse.Namespace:
    summaries = (f"  {name:16}{item.__doc__}" for name, item in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="scenarios:\n" + "\n".join(summaries),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("scenarios", nargs="+", choices=["prepare", *SCENARIOS], metavar="SCENARIO")
    add(
        "--machine",
        required=True,
        help="its name in --hosts, --shards or --log-servers",
    )
    add(
        "--hosts",
        nargs="+",
        required=True,
        help="for prepare, any equally many machines",
    )
    add("--shards", nargs="+", required=True)
    add("--log-servers", nargs="+", default=[], help="in three zones in turn")
    add("--start-at", type=int, required=True, help="Unix seconds")
    add("--output", type=Path, required=True, help="gets INDEX-SCENARIO/MACHINE/")
    add(
        "--store-directory", type=Path, required=True, help="a shard's prepared objects"
    )
    add("--binary", type=Path, default=Path("target/release/wakedisk"))
    add("--host-binary", type=Path, help="default: --binary")
    add("--host-arg", dest="host_args", action="append", default=[])
    add(
        "--listen",
        default="0.0.0.0",
        help="this machine's address, if several share one",
    )
    add("--link-device", help="network device to measure, and to shape for slow-links")
    add("--disks", type=int, default=100, help="under load on each host")
    add(
        "--aged-disks",
        type=int,
        default=167,
        help="of each host; `wake` starts the others",
    )
    add("--aged-gib", type=int, default=30)
    add("--total-disks", type=int, default=40_000)
    add(
        "--dead-per-disk",
        type=int,
        default=50,
        help="objects, on the disks that are not aged",
    )
    add("--load", default="--rate 50 --real-blocks", help="options of `bench flush`")
    add("--duration", type=int, help="seconds of load; default: the scenario's")
    add(
        "--store-start-seconds",
        type=int,
        default=6,
        help="time to open --store-directory",
    )
    add("--triggers", nargs="+", default=TRIGGERS, help="of overload; A+B combines two")
    add("--slow-rate", default="300Mbit", help="of slow-links and slow-shard")
    WholeJob.add_arguments(parser)
    args = parser.parse_args()
    if args.machine not in args.hosts + args.shards + args.log_servers:
        parser.error(
            f"--machine {args.machine} is not in --hosts, --shards or --log-servers"
        )
    if "WAKEDISK_TOKEN" not in os.environ:
        parser.error("set WAKEDISK_TOKEN to the same secret on every machine")
    if "prepare" in args.scenarios and len(args.scenarios) > 1:
        parser.error("prepare has no fixed duration, so no scenario can follow it")
    trigger_parts = set("+".join(args.triggers).split("+"))
    if unknown_parts := trigger_parts - set(TRIGGERS):
        parser.error(f"--triggers {sorted(unknown_parts)} are not in {TRIGGERS}")
    if (
        "overload" in args.scenarios
        and "slow-links" in trigger_parts
        and not args.link_device
    ):
        parser.error("the trigger slow-links needs --link-device")
    if args.start_at < time.time():
        parser.error(f"--start-at {args.start_at} has passed")
    return args


@contextmanager
def open_machine(
    args: argparse.Namespace, name: str, start_time: int
) -> Iterator[Machine]:
    output_directory = args.output / name / args.machine
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as work_directory:
        machine = Machine(args, start_time, output_directory, Path(work_directory))
        try:
            machine.wait_until(0)
            yield machine
        finally:
            machine.kill_processes()


def prepare_store(machine: Machine) -> None:
    """Each host adds its share of the disks. A shard runs until it is stopped."""
    args = machine.args
    if args.machine in args.shards:
        machine.start_shard(f"--dir {args.store_directory.resolve()} {UNLIMITED_STORE}")
    if args.machine in args.hosts:
        machine.start_router()
        host_binary = f"--host-binary {(args.host_binary or args.binary).resolve()}"
        machine.run_command(
            "age",
            f"bench age image --disks {args.aged_disks} --disk-size {args.aged_gib}G {host_binary}"
            f" --first-disk {args.hosts.index(args.machine) * args.aged_disks}",
        )
        machine.run_command(
            "populate",
            f"bench populate --store-endpoint {machine.store_url} --image image {host_binary}"
            f" --disks {args.total_disks // len(args.hosts) - args.aged_disks} --dead-per-disk {args.dead_per_disk}"
            " --host-arg=--gc-rate=0 --host-arg=--failure-timeout=1h",
        )
        print("prepared", flush=True)
    if args.machine in args.shards:
        machine.processes["shard"].wait()


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    start_time, has_failed = args.start_at, False
    if args.scenarios == ["prepare"]:
        with open_machine(args, "prepare", start_time) as machine:
            return prepare_store(machine)
    for index, name in enumerate(args.scenarios):
        scenario, stop = SCENARIOS[name](args), Event()
        end_time = start_time + scenario.total_seconds
        print(
            f"{name}: load at {start_time + scenario.load_time}, end at {end_time}",
            flush=True,
        )
        with open_machine(args, f"{index}-{name}", start_time) as machine:
            interval = 2 * max(1, scenario.duration // (2 * MAX_SAMPLE_COUNT))
            sampling = [scenario.load_time, interval, stop]
            Thread(target=machine.record_usage, args=sampling, daemon=True).start()
            try:
                if args.machine in args.shards:
                    scenario.run_shard(machine)
                elif args.machine in args.hosts:
                    scenario.run_host(machine)
                else:
                    scenario.run_log_server(machine)
            except (OSError, subprocess.SubprocessError):
                # The other machines continue, so this one must be ready for the next scenario.
                traceback.print_exc()
                has_failed = True
            machine.wait_until(scenario.total_seconds)
            stop.set()
        start_time = end_time + 2
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
