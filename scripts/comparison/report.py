#!/usr/bin/env python3
"""Prints the results of run.py as a Markdown table, and plots them as SVG."""

import argparse
import json
import math
import statistics
from dataclasses import dataclass
from html import escape
from pathlib import Path
from typing import Any

Record = dict[str, Any]

PANEL_WIDTH = 450
LABEL_WIDTH = 100
BAR_WIDTH = 270
ROW_HEIGHT = 20
COLORS = {"wakedisk": "#1f6fb2"}
PEER_COLOR = "#b0b0b0"


@dataclass
class Metric:
    title: str
    scenario: str
    figure: str
    statistic: str | None = None
    scale: float = 1

    def collect_values(self, records: list[Record], system: str) -> list[float]:
        """Returns one value for each run. A run that did not reach the figure counts as infinite."""
        values = []
        for record in records:
            if (record["system"], record["scenario"]) == (system, self.scenario):
                value = record["figures"].get(self.figure)
                if value is None:
                    values.append(math.inf)
                else:
                    value = value[self.statistic] if self.statistic else value
                    values.append(value * self.scale)
        return values


def build_job_metric(trace: str) -> Metric:
    figure = f"{trace.replace('-', '_')}_job_ms"
    return Metric(f"Job {trace}, s", "jobs", figure, "max", 0.001)


def build_flush_metrics(label: str, scenario: str) -> list[Metric]:
    latency = "flush_latency_ms"
    return [
        Metric(f"{label}: flush p50, ms", scenario, latency, "p50"),
        Metric(f"{label}: flush p99, ms", scenario, latency, "p99"),
        Metric(f"{label}: PUTs per flush", scenario, "puts_per_flush"),
    ]


FLUSH_METRICS = [
    *build_flush_metrics("1 disk", "flush-1"),
    *build_flush_metrics("100 disks", "flush-100"),
    *build_flush_metrics("5,000/s open loop", "open-loop"),
]
JOB_TRACES = ["git", "git-fsync", "sqlite-wal", "sqlite-rollback", "dpkg", "pip"]
JOB_METRICS = [build_job_metric(trace) for trace in JOB_TRACES] + [
    Metric(
        "100 sqlite-wal jobs: p50, s", "jobs-100", "sqlite_wal_job_ms", "p50", 0.001
    ),
    Metric(
        "100 sqlite-wal jobs: slowest, s", "jobs-100", "sqlite_wal_job_ms", "max", 0.001
    ),
    Metric("100 sqlite-wal jobs: PUTs per flush", "jobs-100", "puts_per_flush"),
]
WAKE_METRICS = [
    Metric("First read after a crash, s", "flush-1", "crash_first_read_seconds"),
    Metric("First cold start, s", "cold-start", "first_start_seconds"),
    Metric("Second cold start, s", "cold-start", "second_start_seconds"),
]


def format_value(value: float) -> str:
    if math.isinf(value):
        return "over"
    decimal_count = sum(value < limit for limit in [100, 10, 0.1])
    return f"{value:,.{decimal_count}f}"


def format_table(
    metrics: list[Metric], records: list[Record], systems: list[str]
) -> str:
    rows = [["", *systems], ["---"] * (len(systems) + 1)]
    for metric in metrics:
        cells = [metric.title]
        for system in systems:
            values = metric.collect_values(records, system)
            if not values:
                cells.append("")
            elif math.isinf(min(values)):
                cells.append("over")
            else:
                median = format_value(statistics.median(values))
                cells.append(f"{median} ({format_value(max(values))})")
        rows.append(cells)
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def draw_panel(metric: Metric, records: list[Record], systems: list[str]) -> list[str]:
    """Draws a bar for each system's median and a tick for each run, on a linear scale from zero."""
    values_by_system = {name: metric.collect_values(records, name) for name in systems}
    all_values = [value for values in values_by_system.values() for value in values]
    scale = BAR_WIDTH / max(filter(math.isfinite, all_values), default=1)
    elements = [f'<text y="14" font-weight="bold">{escape(metric.title)}</text>']
    for index, (system, values) in enumerate(values_by_system.items()):
        top = 24 + index * ROW_HEIGHT
        elements.append(f'<text y="{top + 12}">{escape(system)}</text>')
        if not values:
            continue
        median = statistics.median(values)
        if math.isfinite(median):
            elements.append(
                f'<rect x="{LABEL_WIDTH}" y="{top}" width="{median * scale:.1f}" height="15" '
                f'fill="{COLORS.get(system, PEER_COLOR)}"/>'
            )
        positions = [LABEL_WIDTH + v * scale for v in values if math.isfinite(v)]
        elements += [
            f'<path d="M{x:.1f} {top + 3}v9" stroke="black"/>' for x in positions
        ]
        label_x = max(positions, default=LABEL_WIDTH) + 5
        label = format_value(median)
        elements.append(f'<text x="{label_x:.1f}" y="{top + 12}">{label}</text>')
    return elements


def draw_plot(metrics: list[Metric], records: list[Record], systems: list[str]) -> str:
    column_count = 3
    panel_height = 40 + len(systems) * ROW_HEIGHT
    width = column_count * PANEL_WIDTH
    height = math.ceil(len(metrics) / column_count) * panel_height + 30
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="14">',
        f'<rect width="{width}" height="{height}" fill="white"/>',
        f'<text x="10" y="{height - 8}" fill="#555">Lower is better. Bars are medians, ticks are runs, and "over" is a timeout.</text>',
    ]
    for index, metric in enumerate(metrics):
        row, column = divmod(index, column_count)
        origin = f"{10 + column * PANEL_WIDTH} {10 + row * panel_height}"
        panel = draw_panel(metric, records, systems)
        elements += [f'<g transform="translate({origin})">', *panel, "</g>"]
    return "\n".join([*elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="output of run.py")
    parser.add_argument("output_directory", type=Path, help="receives the plots")
    args = parser.parse_args()
    records = [json.loads(line) for line in args.results.read_text().splitlines()]
    for record in records:
        if record["outcome"] != "completed":
            print(f"{record['system']}, {record['scenario']}: {record['outcome']}")
    records = [r for r in records if not r["outcome"].startswith("error")]
    systems = list(dict.fromkeys(record["system"] for record in records))
    plots = {"flush": FLUSH_METRICS, "jobs": JOB_METRICS, "wake": WAKE_METRICS}
    for name, metrics in plots.items():
        plot = draw_plot(metrics, records, systems)
        (args.output_directory / f"{name}.svg").write_text(plot)
        print(format_table(metrics, records, systems), end="\n\n")


if __name__ == "__main__":
    main()
