"""Flushes of 16 KiB on Ceph RBD, nbdkit's file plugin and wakedisk with log servers, with one load generator."""

import argparse
import json
import shutil
from dataclasses import dataclass

from ceph import Ceph
from results import BASELINE, Results, rotate_systems
from workspace import Workspace

DISK_COUNT = 100
DISK_MEBIBYTES = 16


@dataclass(frozen=True)
class Case:
    name: str
    disk_count: int
    flags: str


def list_cases(rates: list[int]) -> list[Case]:
    open_loop_cases = [
        Case(
            f"{rate:,}/s",
            DISK_COUNT,
            f"--rate={rate / DISK_COUNT} --warm-up=2s --duration=6s",
        )
        for rate in rates
    ]
    return [Case("Serial", 1, "--warm-up=1s --duration=4s"), *open_loop_cases]


class FlushComparison:
    def __init__(self, workspace: Workspace, args: argparse.Namespace) -> None:
        self.workspace, self.args = workspace, args
        sizes = {str(index): DISK_MEBIBYTES for index in range(DISK_COUNT)}
        self.uris = {BASELINE: workspace.start_nbdkit(sizes)}
        self.ceph = None if args.no_ceph else Ceph(workspace)
        if self.ceph:
            self.uris["ceph"] = self.ceph.export_images(sizes, args.qemu_nbd)
        self.results = Results([*self.uris, "wakedisk"])

    def build_system_flags(self, system: str, case: Case) -> list[str]:
        if system == "wakedisk":
            # A new cluster each time, so that no checkpoint runs beside another system.
            directory = self.workspace.directory / "run"
            shutil.rmtree(directory, ignore_errors=True)
            flags = ["--log-servers=3", "--log-server-capacity=4G", "--fast-verify"]
            return [
                *flags,
                f"--disks={case.disk_count}",
                f"--log-server-dir={directory}",
            ]
        uris = list(self.uris[system].values())[: case.disk_count]
        pids = ",".join(map(str, self.workspace.list_pids(system)))
        return [*(f"--uri={uri}" for uri in uris), f"--host-pid={pids}"]

    def measure_case(self, system: str, case: Case) -> None:
        command = [self.args.wakedisk, "bench", "flush", "--json", *case.flags.split()]
        command += [
            f"--working-set={DISK_MEBIBYTES}M",
            *self.build_system_flags(system, case),
        ]
        figures = json.loads(self.workspace.run_command(*command))["figures"]
        for statistic in ["p50", "p99"]:
            value = figures["flush_latency_ms"][statistic]
            self.results.add_value(f"{case.name}, {statistic} in ms", system, value)
        cpu_time = sum(
            figures.get(f"{role}_cpu_us_per_flush", 0)
            for role in ["host", "log_server"]
        )
        self.results.add_value(f"{case.name}, CPU per flush in µs", system, cpu_time)


def compare_flushes(workspace: Workspace, args: argparse.Namespace) -> None:
    comparison = FlushComparison(workspace, args)
    for round_index in range(args.rounds):
        for case in list_cases(args.rates):
            if comparison.ceph:
                comparison.ceph.set_deferred_writes(case.disk_count == 1)
            for system in rotate_systems(comparison.results.systems, round_index):
                comparison.measure_case(system, case)
    comparison.results.print_table()
