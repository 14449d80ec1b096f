#!/usr/bin/env python3
"""Compares plaintext and encrypted disks: `bench flush` with each kind of log, and `bench io`."""

import argparse
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

LOG_FLAGS = {
    "bucket": "",
    "stores": "--log-stores 3",
    "servers": "--log-servers 3 --log-server-capacity 512M",
}
FLUSH = "flush --disks 100 --rate 30 --duration 12s --warm-up 3s --no-verify"
FLUSH_FIGURES = ["flush_p50_ms", "flush_p99_ms", "host_cpu_us_per_flush"]
IO = "io --size 4G --rounds 0"
IO_FIGURES = ["sequential_write_mb_per_second", "sequential_read_mb_per_second"]


def run_benchmark(binary: str, arguments: str) -> dict[str, Any]:
    output = subprocess.run(
        [binary, "bench", *arguments.split(), "--json"],
        check=True,
        stdout=subprocess.PIPE,
    ).stdout
    figures: dict[str, Any] = json.loads(output)["figures"]
    latencies = figures.get("flush_latency_ms", {})
    return figures | {f"flush_{name}_ms": value for name, value in latencies.items()}


def compare_disks(
    binary: str, title: str, arguments: str, names: list[str], job_count: int
) -> None:
    """Prints each figure in `names` for plaintext and for encrypted disks. They start in a random order."""
    flags = ["", "--tenant bench"]
    with ThreadPoolExecutor(job_count) as executor:
        jobs = {
            flag: executor.submit(run_benchmark, binary, f"{arguments} {flag}")
            for flag in random.sample(flags, len(flags))
        }
    for name in names:
        values = (f"{jobs[flag].result()[name]:.4g}" for flag in flags)
        print(title, name, *values, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of wakedisk")
    parser.add_argument("kinds", nargs="*", default=[*LOG_FLAGS, "sequential"])
    args = parser.parse_args()
    for kind in args.kinds:
        if kind == "sequential":
            compare_disks(args.binary, kind, IO, IO_FIGURES, job_count=1)
        else:
            # Both run at once, so that a stall of the machine or its drive affects both.
            arguments = f"{FLUSH} {LOG_FLAGS[kind]}"
            compare_disks(args.binary, kind, arguments, FLUSH_FIGURES, job_count=2)


if __name__ == "__main__":
    main()
