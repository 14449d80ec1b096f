#!/usr/bin/env python3
"""Runs a benchmark, and prints when each phase ended and the CPU time of each process.

Usage: takeover_phases.py BINARY takeover|crash [ARGUMENT OF THAT BENCHMARK]...
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from datetime import datetime
from pathlib import Path

LOG_FILTER = (
    "info,wakedisk_engine::takeover=trace,wakedisk_engine::lifecycle::wake=trace,"
    "wakedisk_bench::takeover=trace,wakedisk_bench::upgrade=trace"
)
START_MESSAGE = "killing the host"
END_MESSAGES = {"takeover": "the guest has flushed", "crash": "host is ready"}
SAMPLE_INTERVAL_SECONDS = 0.05

# The Unix time, and the CPU seconds of each process by pid.
CpuSample = tuple[float, dict[int, float]]


def list_processes(pid: int) -> list[int]:
    """Returns `pid` and its children."""
    pids = [pid]
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == pid:
                pids.append(int(path.parent.name))
    return pids


def sample_cpu(
    process: subprocess.Popen[bytes],
) -> tuple[list[CpuSample], dict[int, str]]:
    """Returns samples until `process` exits, and the subcommand of each pid."""
    samples: list[CpuSample] = []
    names: dict[int, str] = {}
    while process.poll() is None:
        seconds = {}
        for pid in (
            list_processes(process.pid) if len(samples) % 20 == 0 else list(names)
        ):
            with suppress(OSError, IndexError):
                names[pid] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
                fields = (
                    Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                )
                seconds[pid] = (int(fields[11]) + int(fields[12])) / os.sysconf(
                    "SC_CLK_TCK"
                )
        samples.append((time.time(), seconds))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return samples, names


def read_events(directory: Path) -> dict[str, list[float]]:
    """Returns the Unix times of each message in the logs under `directory`."""
    events = defaultdict(list)
    for path in [*directory.glob("*.log"), *directory.glob("*/host.log")]:
        for line in path.read_text().splitlines():
            if line.startswith("{"):
                event = json.loads(line)
                timestamp = event["timestamp"].replace("Z", "+00:00")
                events[event["message"]].append(
                    datetime.fromisoformat(timestamp).timestamp()
                )
    return events


def print_phases(events: dict[str, list[float]], start: float, end: float) -> None:
    rows = []
    for message, times in events.items():
        offsets = sorted(
            round((at - start) * 1000) for at in times if start < at <= end
        )
        if offsets:
            rows.append(
                (
                    [
                        offsets[(len(offsets) - 1) * percent // 100]
                        for percent in (50, 90, 100, 0)
                    ],
                    len(offsets),
                    message,
                )
            )
    print("first 50% 90% last count, in ms")
    for (median, p90, last, first), count, message in sorted(rows):
        print(first, median, p90, last, count, message[:32])


def print_cpu(
    samples: list[CpuSample], names: dict[int, str], start: float, end: float
) -> None:
    first, last = (
        min(samples, key=lambda sample: abs(sample[0] - at))[1] for at in (start, end)
    )
    print(
        "CPU s:",
        *(
            f"{names[pid]} {last[pid] - first[pid]:.1f}"
            for pid in sorted(first.keys() & last.keys())
        ),
    )


def main() -> None:
    if len(sys.argv) < 3 or sys.argv[2] not in END_MESSAGES:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        log_path, report_path = directory / "bench.log", directory / "report.json"
        command = [
            sys.argv[1],
            "bench",
            sys.argv[2],
            "--json",
            f"--dir={directory}",
            *sys.argv[3:],
        ]
        environment = os.environ | {
            "RUST_LOG": LOG_FILTER,
            "WAKEDISK_LOG_FORMAT": "json",
        }
        with log_path.open("wb") as log, report_path.open("wb") as report:
            process = subprocess.Popen(
                command, stdout=report, stderr=log, env=environment
            )
            samples, names = sample_cpu(process)
        if process.returncode != 0:
            sys.exit(f"the benchmark failed: {log_path.read_text()[-1000:]}")
        events, figures = (
            read_events(directory),
            json.loads(report_path.read_text())["figures"],
        )
    start, end = events[START_MESSAGE][0], max(events[END_MESSAGES[sys.argv[2]]])
    print_phases(events, start, end)
    print_cpu(samples, names, start, end)
    print(
        *(
            f"{name} {figures[name]:.0f}"
            for name in ("put_count", "get_count", "uploaded_kib")
            if name in figures
        )
    )
    for name, figure in figures.items():
        if name.startswith(("other_flush_latency", "longest_write_or_flush_during")):
            print(name, *(f"{key} {figure[key]:.1f}" for key in ("p50", "p99", "max")))


if __name__ == "__main__":
    main()
