#!/usr/bin/env python3
"""Summarizes one fleet scenario from the output of all its machines. Times are in ms, and byte rates in MB/s."""

import argparse
import itertools
import json
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, float]


def merge_figures(binary: str, figures: list[Any]) -> dict[str, Any]:
    """Combines the raw figures that share a name."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, name) for name in ("empty", "figures")]
        for path, content in zip(paths, ([], figures), strict=True):
            path.write_text(json.dumps({"raw": {"title": "", "figures": content}}))
        output = subprocess.check_output([binary, "bench", "merge", "--json", *paths])
    return dict(json.loads(output)["figures"])


def format_range(values: Iterable[float]) -> str:
    ordered = sorted(values)
    if not ordered:
        return "-"
    precision = 0 if ordered[-1] >= 20 else 1
    summary = (ordered[0], ordered[-1], statistics.median(ordered))
    return "{}-{}({})".format(*(f"{value:.{precision}f}" for value in summary))


def print_table(rows: list[dict[str, str]]) -> None:
    columns = [[title, *(row[title] for row in rows)] for title in rows[0]]
    cells = [
        [cell.rjust(max(map(len, column))) for cell in column] for column in columns
    ]
    for line in zip(*cells, strict=True):
        print(*line)


def select_period(samples: list[Sample], start: float, end: float) -> list[Sample]:
    return [
        sample
        for sample in samples
        if start <= round(sample["time"]) <= end and "is_unresponsive" not in sample
    ]


def compute_rates(
    machines: list[list[Sample]], pattern: str, unit: float = 1
) -> list[float]:
    """Returns, for each machine, the increase per second of the counters whose name matches `pattern`."""
    return [
        sum(
            value - first.get(name, 0)
            for name, value in last.items()
            if re.fullmatch(pattern, name)
        )
        / (last["time"] - first["time"])
        / unit
        for first, last in ((samples[0], samples[-1]) for samples in machines)
    ]


def summarize_usage(
    all_samples: list[list[Sample]], start: int, end: int
) -> dict[str, str]:
    periods = [select_period(samples, start, end) for samples in all_samples]
    periods = [samples for samples in periods if len(samples) > 1]
    shards = [samples for samples in periods if "shard_seconds" in samples[0]]
    hosts = [samples for samples in periods if "host_seconds" in samples[0]]
    counters = {
        "put": r"main_put_\d+",
        "zonal_put": r"zonal_put_\d+",
        "get": r"main_get_\d+",
        "deleted": "main_delete_20.",
        "refused": r"\w+_503",
        "late": "late_response_count",
    }
    row = {
        title: f"{sum(compute_rates(shards, pattern)):.0f}"
        for title, pattern in counters.items()
    }
    return row | {
        "stored_gb": f"{sum(samples[-1].get('stored_bytes', 0) for samples in shards) / 1e9:.1f}",
        "objects": f"{sum(samples[-1].get('object_count', 0) for samples in shards):.0f}",
        "up": format_range(compute_rates(hosts, "tx_bytes", 1e6)),
        "down": format_range(compute_rates(hosts, "rx_bytes", 1e6)),
        "host_cores": format_range(compute_rates(hosts, "host_seconds")),
        "machine_cores": format_range(compute_rates(hosts, "busy_seconds")),
        "shard_cores": format_range(compute_rates(shards, "busy_seconds")),
        "stolen_cores": format_range(compute_rates(periods, "stolen_seconds")),
        "rss_mib": format_range(
            samples[-1].get("host_rss_bytes", 0) / 2**20 for samples in hosts
        ),
    }


def print_periods(args: argparse.Namespace, reports: list[Any]) -> None:
    paths = sorted(args.directory.glob("*/usage.jsonl"))
    samples = [list(map(json.loads, path.read_text().splitlines())) for path in paths]
    rows = []
    for start, end in itertools.pairwise(args.periods):
        figures = [
            [name, figure]
            for index, report in enumerate(reports)
            for interval_name, figure in report["raw"]["figures"]
            if (match := re.fullmatch(r"flush_latency_at_(\d+)s_ms", interval_name))
            and start <= int(match[1]) < end
            for name in ("all", str(index))
        ]
        latencies = merge_figures(args.binary, figures)
        latency = latencies.pop("all", {"count": 0, "p50": 0, "p99": 0, "max": 0})
        row = {
            "seconds": f"{start}-{end}",
            "flushes": f"{latency['count'] / (end - start):.0f}",
        }
        row |= {name: f"{latency[name]:.1f}" for name in ("p50", "p99", "max")}
        row["p99_by_host"] = format_range(item["p99"] for item in latencies.values())
        rows.append(row | summarize_usage(samples, start, end))
    print_table(rows)


def load_reports(directory: Path, benchmark: str) -> list[Any]:
    reports = []
    for path in sorted(directory.glob(f"*/{benchmark}.out")):
        if text := path.read_text():
            reports.append(json.loads(text))
        else:
            print(f"FAILED: {path}: {path.with_suffix('.log').read_text()[-300:]}")
    return reports


def print_totals(binary: str, reports: list[Any]) -> None:
    """Prints the merged latencies of the reports with each title, and the number of verified blocks."""
    for title in sorted({report["benchmark"] for report in reports}):
        group = [report for report in reports if report["benchmark"] == title]
        print(f"{len(group)} x {title}")
        figures = [
            figure
            for report in group
            for figure in report["raw"]["figures"]
            if "_at_" not in figure[0]
        ]
        for name, value in merge_figures(binary, figures).items():
            if isinstance(value, dict):
                maxima = (
                    report["figures"].get(name, {"max": 0})["max"] for report in group
                )
                summary = (f"{key}={value[key]:.1f}" for key in ("mean", "p50", "p99"))
                print(
                    f"  {name}",
                    *summary,
                    f"count={value['count']} max_by_host={format_range(maxima)}",
                )
            elif name.endswith(("verified_block_count", "flush_count", "detection_ms")):
                print(f"  {name} {value:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has a directory for each machine")
    parser.add_argument(
        "periods",
        type=int,
        nargs="*",
        help="boundaries of the rows, in even seconds of the load",
    )
    parser.add_argument("--binary", default="target/release/wakedisk")
    args = parser.parse_args()
    links = [
        json.loads(path.read_text()) for path in args.directory.glob("*/links.json")
    ]
    for name in links[0] if links else []:
        print(name, format_range(figures[name] for figures in links))
    names = ("flush", "jobs", "takeover", "wake")
    reports = [
        report for name in names for report in load_reports(args.directory, name)
    ]
    print_totals(args.binary, reports)
    if len(args.periods) > 1:
        print_periods(args, reports)


if __name__ == "__main__":
    main()
