#!/usr/bin/env python3
"""Alternates fio's random 4 KiB requests between disks that differ in one feature. Needs fio with its nbd engine, and FUSE."""

import argparse
import json
import random
import statistics
import subprocess
from collections import defaultdict

from dev_cluster import Cluster, start_cluster

SIZE = 256 << 20
FILE_FLAGS = ["--protocol=file", "--write-cache"]


def run_fio(disk_args: list[str], *args: str) -> float:
    """Returns the requests per second. Writes end with a flush, which is not timed."""
    fixed_args = ["fio", "--name=job", f"--size={SIZE}", "--output-format=json"]
    data_args = ["--buffer_compress_percentage=50", "--buffer_compress_chunk=4k"]
    output = subprocess.check_output([*fixed_args, *data_args, *disk_args, *args])
    job = json.loads(output[output.index(b"{") :])["jobs"][0]
    if job["write"]["iops"]:
        flush_args = ["--rw=write", "--io_size=4k", "--end_fsync=1"]
        subprocess.check_output([*fixed_args, *disk_args, *flush_args])
    return float(job["read"]["iops"] + job["write"]["iops"])


def wake_disk(cluster: Cluster, name: str, flags: list[str]) -> list[str]:
    """Returns the arguments with which fio reaches the disk."""
    attachment = cluster.run_command("wake", name, *flags)
    if path := attachment.get("file_path"):
        return ["--ioengine=io_uring", "--direct=1", f"--filename={path}"]
    return ["--ioengine=nbd", f"--uri={attachment['uri']}"]


def create_warm_disk(
    cluster: Cluster, name: str, create_flags: list[str], wake_flags: list[str]
) -> list[str]:
    """Like `wake_disk`, for a new disk whose data is only in the host's cache."""
    cluster.run_command("create", name, f"--size={SIZE}", *create_flags)
    run_fio(wake_disk(cluster, name, []), "--rw=write", "--bs=1M")
    cluster.run_command("sleep", name)
    disk_args = wake_disk(cluster, name, wake_flags)
    run_fio(disk_args, "--rw=read", "--bs=1M", "--iodepth=16")
    return disk_args


def compare_disks(
    disks: dict[str, list[str]], pattern: str, depth: int, round_count: int
) -> None:
    """Prints each disk's rate in each round, in thousands per second, after their median."""
    rates = defaultdict(list)
    args = [f"--rw={pattern}", f"--iodepth={depth}", "--time_based", "--runtime=700ms"]
    for _ in range(round_count):
        for name in random.sample(list(disks), len(disks)):
            rates[name].append(run_fio(disks[name], "--bs=4k", *args) / 1000)
    for name in disks:
        rounds = " ".join(f"{rate:.0f}" for rate in rates[name])
        median = statistics.median(rates[name])
        print(f"{pattern} {depth} {name} {median:.1f} ({rounds})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of wakedisk")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--depths", type=int, nargs="+", default=[1, 32])
    args = parser.parse_args()
    with (
        start_cluster(args.binary) as cluster,
        start_cluster(
            args.binary, "--hosts=1", "--host-arg=--journal-size=0"
        ) as unjournaled_cluster,
    ):
        cluster.run_command("tenant", "create", "acme")
        disks = {
            "nbd": create_warm_disk(cluster, "nbd", [], []),
            "encrypted": create_warm_disk(cluster, "encrypted", ["--tenant=acme"], []),
            "file": create_warm_disk(cluster, "file", [], FILE_FLAGS),
            "unjournaled": create_warm_disk(unjournaled_cluster, "nbd", [], []),
        }
        for pattern in ["randread", "randwrite"]:
            for depth in args.depths:
                compare_disks(disks, pattern, depth, args.rounds)


if __name__ == "__main__":
    main()
