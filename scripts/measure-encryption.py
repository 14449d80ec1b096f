#!/usr/bin/env python3
"""Runs `bench flush` and `bench io` on plaintext and on encrypted disks in turn, with each kind of log."""

import argparse
import json
import random
import subprocess
from typing import Any

LOG_FLAGS = {
    "bucket": "",
    "stores": "--log-stores 3",
    "servers": "--log-servers 3 --log-server-capacity 512M",
}
FLUSH = "flush --disks 100 --rate 30 --duration 12s --warm-up 3s --no-verify"
IO = "io --size 4G --rounds 2"
IO_FIGURES = [
    "sequential_write_mb_per_second",
    "sequential_read_mb_per_second",
    "random_read_depth_1_iops",
    "random_read_depth_32_iops",
]


def run_benchmark(binary: str, arguments: str) -> dict[str, Any]:
    output = subprocess.run(
        [binary, "bench", *arguments.split(), "--json"],
        check=True,
        stdout=subprocess.PIPE,
    ).stdout
    figures: dict[str, Any] = json.loads(output)["figures"]
    latencies = figures.get("flush_latency_ms", {})
    return figures | {f"flush_{name}_ms": value for name, value in latencies.items()}


def compare_disks(binary: str, title: str, arguments: str, names: list[str]) -> None:
    """Prints each figure in `names` for plaintext and for encrypted disks. They run in a random order."""
    flags = ["", "--tenant bench"]
    figures = {
        flag: run_benchmark(binary, f"{arguments} {flag}")
        for flag in random.sample(flags, len(flags))
    }
    for name in names:
        print(
            title, name, *(f"{figures[flag][name]:.6g}" for flag in flags), flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of wakedisk")
    binary = parser.parse_args().binary
    for log, flags in LOG_FLAGS.items():
        compare_disks(binary, log, f"{FLUSH} {flags}", ["flush_p50_ms", "flush_p99_ms"])
        compare_disks(binary, log, f"{IO} {flags}", IO_FIGURES)
    compare_disks(
        binary,
        "vhost",
        "io --size 256M --rounds 2 --protocol vhost-user-blk",
        IO_FIGURES[2:],
    )


if __name__ == "__main__":
    main()
