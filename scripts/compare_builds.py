#!/usr/bin/env python3
"""Times every job that users wait for with two builds, on each kind of log, and marks the regressions.

The builds alternate. The new one generates the load and runs the store for both, and every run verifies its data.
An old build without log servers uses log stores in their rows. The exit status is 1 if any run failed.
"""

import argparse
import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product

LOG_OPTIONS = {
    "bucket": [],
    "stores": ["--log-stores=3"],
    "servers": ["--log-servers=3", "--log-server-capacity=1G"],
}
REGRESSION_FACTOR = 1.1
RUN_TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Job:
    name: str
    arguments: str
    # Each is FIGURE, or FIGURE.STATISTIC for a histogram.
    figures: tuple[str, ...]
    # Its result depends on free cores, so nothing runs beside it.
    is_cpu_bound: bool = False


FLUSH_FIGURES = ("flush_latency_ms.p50", "flush_latency_ms.p99")
IO_FIGURES = (
    "sequential_write_mb_per_second",
    "sequential_read_mb_per_second",
    "random_read_depth_32_iops",
    "random_write_depth_32_iops",
)
TAKEOVER_FIGURES = ("time_to_first_read_ms.p50",)
JOBS = [
    Job("serial", "flush --disks=1 --duration=10s", FLUSH_FIGURES[:1]),
    Job(
        "empty",
        "flush --disks=1 --duration=5s --empty-fraction=1",
        ("empty_flush_latency_ms.p50",),
    ),
    Job("peak", "flush --rate=50 --duration=15s", FLUSH_FIGURES, is_cpu_bound=True),
    Job("sqlite", "jobs --disks=1 --trace=sqlite-wal", ("sqlite_wal_wait_ms.mean",)),
    Job("git", "jobs --disks=1 --trace=git-fsync", ("git_fsync_wait_ms.mean",)),
    Job("dpkg", "jobs --disks=1 --trace=dpkg", ("dpkg_wait_ms.mean",)),
    Job("pip", "jobs --disks=1 --trace=pip", ("pip_wait_ms.mean",)),
    Job("wake", "wake --case=first-read --repeats=3", ("full_first_read_ms.p50",)),
    Job(
        "fork",
        "fork --forks=100 --data-size=64M",
        ("fork_ms.p50", "awake_snapshot_ms.p50", "restore_ms.p50"),
    ),
    Job("forced", "takeover --warm-up=10s", TAKEOVER_FIGURES, is_cpu_bound=True),
    Job(
        "detected",
        "takeover --warm-up=5s --disks=20 --scenario=detect",
        TAKEOVER_FIGURES,
    ),
    Job("upgrade", "upgrade --disks=20", ("longest_write_or_flush_during_ms.p50",)),
    Job("nbd", "io --size=2G --rounds=2", IO_FIGURES, is_cpu_bound=True),
]

Case = tuple[Job, str]
# The values of each figure, for the old and for the new build.
Samples = dict[str, tuple[list[float], list[float]]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("old_binary", help="a release build of the version to compare with")
    add("new_binary", help="a release build of this version")
    add("--rounds", type=int, default=3, help="runs of each build; default: 3")
    add(
        "--job",
        action="append",
        choices=[job.name for job in JOBS],
        help="default: all",
    )
    add("--log", action="append", choices=LOG_OPTIONS, help="default: all")
    add(
        "--parallel",
        type=int,
        default=1,
        help="jobs at once, of those that mostly wait",
    )
    return parser.parse_args()


def run_benchmark(case: Case, generator: str, host_binary: str) -> dict[str, float]:
    job, log = case
    options = [
        *job.arguments.split(),
        *LOG_OPTIONS[log],
        f"--host-binary={host_binary}",
    ]
    command = [generator, "bench", *options, "--json"]
    result = subprocess.run(
        command,
        capture_output=True,
        text=True,
        timeout=RUN_TIMEOUT_SECONDS,
        check=False,
    )
    if result.returncode != 0:
        raise subprocess.SubprocessError(
            f"{' '.join(command)} failed:\n{result.stderr[-2000:]}"
        )
    report = json.loads(result.stdout)["figures"]

    def get_value(figure: str) -> float:
        name, _, statistic = figure.partition(".")
        return float(report[name][statistic] if statistic else report[name])

    return {figure: get_value(figure) for figure in job.figures}


def has_log_servers(binary: str) -> bool:
    return "--log-server " in subprocess.check_output(
        [binary, "host", "--help"], text=True
    )


def measure_case(case: Case, args: argparse.Namespace) -> Samples | None:
    """Returns None after it has printed a failure."""
    job, log = case
    old_log = (
        "stores" if log == "servers" and not has_log_servers(args.old_binary) else log
    )
    builds = [((job, old_log), args.old_binary), (case, args.new_binary)]
    samples: Samples = {figure: ([], []) for figure in job.figures}
    for _, (index, (build_case, binary)) in product(
        range(args.rounds), enumerate(builds)
    ):
        try:
            values = run_benchmark(build_case, args.new_binary, binary)
        except subprocess.SubprocessError as error:
            print(f"{job.name} {log}: FAILED: {error}", flush=True)
            return None
        for figure, value in values.items():
            samples[figure][index].append(value)
    return samples


def format_values(values: list[float]) -> str:
    def format_number(value: float) -> str:
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"

    spread = f" ({format_number(min(values))}-{format_number(max(values))})"
    return format_number(statistics.median(values)) + (
        spread if len(values) > 1 else ""
    )


def print_rows(case: Case, samples: Samples) -> None:
    for figure, (old_values, new_values) in samples.items():
        ratio = statistics.median(new_values) / statistics.median(old_values)
        slowdown = ratio if "_ms." in figure else 1 / ratio
        verdict = " WORSE" if slowdown > REGRESSION_FACTOR else ""
        values = f"{format_values(old_values)} -> {format_values(new_values)}"
        print(f"{case[0].name} {case[1]} {figure}: {values}{verdict}", flush=True)


def main() -> None:
    args = parse_arguments()
    jobs = [job for job in JOBS if not args.job or job.name in args.job]
    has_failed = False
    for is_cpu_bound, worker_count in [(False, args.parallel), (True, 1)]:
        selected_jobs = [job for job in jobs if job.is_cpu_bound == is_cpu_bound]
        cases: list[Case] = list(product(selected_jobs, args.log or LOG_OPTIONS))
        with ThreadPoolExecutor(worker_count) as executor:
            results = executor.map(lambda case: measure_case(case, args), cases)
            for case, samples in zip(cases, results, strict=True):
                has_failed |= samples is None
                print_rows(case, samples or {})
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
