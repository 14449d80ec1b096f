#!/usr/bin/env python3
"""Shows where the time of the scenario whole-job went. A range is minimum-maximum(median) over the machines."""

import argparse
import json
import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from summarize import (
    Sample,
    compute_rates,
    format_range,
    merge_figures,
    print_table,
    select_period,
)

INCOMPLETE_PREFIX = "incomplete report: "
INTERVAL_SECONDS = 2
SLOWEST_COUNT = 5
REQUEST_METRIC = re.compile(r'store_requests_total\{class="(\w+)",method="(\w+)"\}')
EVENT_METRICS = [
    "checkpoints",
    "log_server_failures",
    "log_server_fallback_records",
    "recoveries",
]
# Each role's columns: the counters that a column sums, and their unit.
Columns = dict[str, tuple[str, float]]
MACHINE_COLUMNS: Columns = {
    "busy_cores": ("busy_seconds", 1),
    "stolen_cores": ("stolen_seconds", 1),
    "tx_mb": ("tx_bytes", 1e6),
    "rx_mb": ("rx_bytes", 1e6),
    "drive_percent": ("drive_seconds", 0.01),
    "retransmits": ("retransmitted_segments", 1),
}
ROLE_COLUMNS: dict[str, Columns] = {
    "host": {
        "host_cores": (r"(host\d?|reader)_seconds", 1),
        "generator_cores": (r"(fleet\d?|relay)_seconds", 1),
        "router_cores": ("router_seconds", 1),
        "runnable_threads": (r"thread_.*_runnable_seconds", 1),
        "connects": ("opened_connections", 1),
        "batches": ("log_server_batches_total", 1),
        "fallbacks": ("log_server_fallback_records_total", 1),
        "delayed_writes": ("memory_delayed_writes_total", 1),
    },
    "log-server": {
        "server_cores": ("log-server_seconds", 1),
        "written_mb": ("log_server_written_bytes_total", 1e6),
        "syncs": ("log_server_commit_seconds_count", 1),
        "concurrent_syncs": ("log_server_commit_seconds_sum", 1),
    },
    "shard": {"shard_cores": ("shard_seconds", 1)},
}
STORE_COLUMNS: Columns = {
    "put": (r"main_put_(?!503)\d+", 1),
    "put_503": ("main_put_503", 1),
    "get": (r"main_get_(?!503)\d+", 1),
    "get_503": ("main_get_503", 1),
    "list": (r"main_list_\d+", 1),
    "deleted": ("main_delete_20.", 1),
    "in_mb": ("received_bytes", 1e6),
    "out_mb": ("sent_bytes", 1e6),
    "late": ("late_response_count", 1),
}


@dataclass
class MachineResult:
    name: str
    samples: list[Sample]
    reports: list[Any]
    is_lost: bool
    round_trips: list[tuple[float, float]]
    """Seconds of the load, and ms."""

    def has_role(self, role: str) -> bool:
        return any(f"{role}_seconds" in sample for sample in self.samples)

    def get_figure(self, name: str, statistic: str) -> float | None:
        """Returns the largest value among the machine's generators."""
        figures = (report["figures"].get(name) for report in self.reports)
        return max((figure[statistic] for figure in figures if figure), default=None)

    def list_round_trips(self, start: float, end: float) -> list[float]:
        return [ms for seconds, ms in self.round_trips if start <= seconds < end]


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else 0


def load_machine(directory: Path) -> MachineResult:
    reports = []
    for path in sorted(directory.glob("fleet*.out")):
        text, log = path.read_text(), path.with_suffix(".log").read_text()
        if not text:
            lines = log.splitlines()
            text = next((x for x in lines if x.startswith(INCOMPLETE_PREFIX)), "")
            messages = " ".join(line for line in lines if line != text)
            print(f"FAILED: {path}: {messages[-300:]}")
        if text:
            reports.append(json.loads(text.removeprefix(INCOMPLETE_PREFIX)))
    schedule_path, path = directory / "schedule.json", directory / "round_trips.txt"
    schedule = json.loads(schedule_path.read_text()) if schedule_path.exists() else {}
    probes = map(str.split, path.read_text().splitlines()) if path.exists() else []
    return MachineResult(
        directory.name,
        list(map(json.loads, (directory / "usage.jsonl").read_text().splitlines())),
        reports,
        schedule.get("is_lost", False),
        [(float(time) - schedule["load_time"], float(ms)) for time, ms in probes],
    )


def compute_columns(
    machines: list[MachineResult],
    columns: Columns,
    start: float,
    end: float,
) -> dict[str, list[float]]:
    periods = (select_period(machine.samples, start, end) for machine in machines)
    samples = [period for period in periods if len(period) > 1]
    return {
        title: compute_rates(samples, pattern, unit)
        for title, (pattern, unit) in columns.items()
    }


def format_store_rates(
    machines: list[MachineResult], start: float, end: float
) -> dict[str, str]:
    shards = [machine for machine in machines if machine.has_role("shard")]
    columns = compute_columns(shards, STORE_COLUMNS, start, end)
    return {title: f"{sum(rates):.0f}" for title, rates in columns.items()}


def print_host_totals(machines: list[MachineResult], start: float, end: float) -> None:
    """Prints the hosts' requests with their retries, their events, and the mean of each of their timers."""
    totals: defaultdict[str, float] = defaultdict(float)
    delayed_host_count = 0
    for machine in machines:
        samples = select_period(machine.samples, start, end)
        if len(samples) > 1 and not machine.has_role("shard"):
            increases = {k: v - samples[0].get(k, 0) for k, v in samples[-1].items()}
            delayed_host_count += increases.get("memory_delayed_writes_total", 0) > 0
            for name, increase in increases.items():
                totals[name] += increase
    requests, means = [], []
    for name, total in sorted(totals.items()):
        if total and (match := REQUEST_METRIC.fullmatch(name)):
            requests.append(f"{match[1]}_{match[2]}={total:.0f}")
        elif total and name.endswith("_seconds_count"):
            timer = name.removesuffix("_seconds_count")
            means.append(f"{timer}={totals[f'{timer}_seconds_sum'] / total * 1e3:.2f}")
    events = (f"{name}={totals[f'{name}_total']:.0f}" for name in EVENT_METRICS)
    print("  requests:", *requests)
    print("  events:", *events, f"hosts_that_delayed_writes={delayed_host_count}")
    print("  mean ms:", *means)


def print_usage(machines: list[MachineResult], start: float, end: float) -> None:
    start, end = start - 1, max(end, start + INTERVAL_SECONDS) + 1
    for role, role_columns in ROLE_COLUMNS.items():
        group = [
            machine
            for machine in machines
            if machine.has_role(role) and not (machine.is_lost and end > 0)
        ]
        columns = compute_columns(group, MACHINE_COLUMNS | role_columns, start, end)
        cells = (f"{title}={format_range(rates)}" for title, rates in columns.items())
        print(f"  {role}:", *cells)
    rates = format_store_rates(machines, start, end)
    print("  store:", *(f"{title}={rate}" for title, rate in rates.items()))
    print_host_totals(machines, start, end)


def print_slowest(
    ranking: list[tuple[float, MachineResult]], start: float, end: float
) -> None:
    """Prints the median machine and the slowest ones."""
    rows = []
    for value, machine in [ranking[len(ranking) // 2], *ranking[-SLOWEST_COUNT:]]:
        columns = MACHINE_COLUMNS | ROLE_COLUMNS["host"]
        rates = compute_columns([machine], columns, start - 1, end + 1)
        round_trips = machine.list_round_trips(start, end)
        rows.append(
            {"machine": machine.name, "ms": f"{value:.1f}"}
            | {"probe_p50": f"{get_quantile(round_trips, 0.5):.1f}"}
            | {"probe_p99": f"{get_quantile(round_trips, 0.99):.1f}"}
            | {title: f"{sum(values):.2f}" for title, values in rates.items()}
        )
    print_table(rows)


def print_phase(
    machines: list[MachineResult], figure: str, start: float, duration: float
) -> None:
    """Ranks the machines by the last operation of a phase, or by the p99 of flushes."""
    statistic = "max" if figure.endswith("finished_ms") else "p99"
    values = ((machine.get_figure(figure, statistic), machine) for machine in machines)
    ranking = [(value, machine) for value, machine in values if value is not None]
    ranking.sort(key=lambda item: item[0])
    if not ranking:
        return
    half, most, last = (
        get_quantile((value for value, _ in ranking), fraction)
        for fraction in (0.5, 0.9, 1)
    )
    print(
        f"\n{figure} {statistic} of {len(ranking)} machines: 50% {half:.1f}, 90% {most:.1f}, last {last:.1f}"
    )
    end = start + (most / 1e3 if statistic == "max" else duration)
    probes = [ms for item in machines for ms in item.list_round_trips(start, end)]
    if probes:
        print(
            f"  probe: mean={sum(probes) / len(probes):.2f}",
            *(f"p{x}={get_quantile(probes, x / 100):.2f}" for x in (1, 50, 99)),
        )
    print_usage(machines, start, end)
    print_slowest(ranking, start, max(end, start + INTERVAL_SECONDS))


def print_timeline(
    machines: list[MachineResult], figures: dict[str, Any], start: int, end: int
) -> None:
    rows = []
    for second in range(start - start % INTERVAL_SECONDS, end, INTERVAL_SECONDS):
        name = f"flush_latency_at_{second}s_ms"
        latency = figures.get(name, {"count": 0, "p50": 0, "p99": 0, "max": 0})
        host_p99s = (machine.get_figure(name, "p99") for machine in machines)
        rows.append(
            {"second": str(second)}
            | {"flushes": f"{latency['count'] / INTERVAL_SECONDS:.0f}"}
            | {key: f"{latency[key]:.1f}" for key in ("p50", "p99", "max")}
            | {"p99_by_host": format_range(x for x in host_p99s if x is not None)}
            | format_store_rates(machines, second, second + INTERVAL_SECONDS)
        )
    print_table(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has a directory for each machine")
    parser.add_argument("--binary", default="target/release/wakedisk")
    args = parser.parse_args()
    schedule_paths = list(args.directory.glob("*/schedule.json"))
    if not schedule_paths:
        parser.error(f"{args.directory} has no MACHINE/schedule.json")
    phases = json.loads(schedule_paths[0].read_text())["phases"]
    usage_paths = sorted(args.directory.glob("*/usage.jsonl"))
    machines = [load_machine(path.parent) for path in usage_paths]
    reports = [report for machine in machines for report in machine.reports]
    raw_figures = [figure for report in reports for figure in report["raw"]["figures"]]
    figures = merge_figures(args.binary, raw_figures)
    for name, value in figures.items():
        if not isinstance(value, dict):
            print(f"{name} {value:.1f}")
        elif not re.search(r"_at_\d+s", name):
            keys = ("count", "mean", "p50", "p90", "p99", "p999", "max")
            print(name, *(f"{key}={value[key]:.1f}" for key in keys))
    for phase, (start, duration) in phases.items():
        for figure in (f"{phase}_finished_ms", f"flush_{phase}_ms"):
            print_phase(machines, figure, start, duration)
    print()
    print_timeline(machines, figures, phases["wake"][0], phases["verification"][0])


if __name__ == "__main__":
    main()
