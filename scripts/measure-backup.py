#!/usr/bin/env python3
"""Measures the bytes and requests of backups between two `wakedisk dev` clusters. Needs fio with its nbd engine."""

import argparse
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MIB = 1 << 20
DISK_SIZE = 512 * MIB
ROUND_SIZE = DISK_SIZE // 20 // 4096 * 4096
ROUND_COUNT = 10
SLEEPING_DISK_COUNT = 1000


@dataclass
class Cluster:
    binary: str
    environment: dict[str, str]
    store_url: str
    api_url: str
    token: str

    def run_command(self, *args: str) -> Any:
        return json.loads(
            subprocess.check_output(
                [self.binary, *args, "--json"], env=self.environment
            )
        )

    def read_metric(self, name: str) -> int:
        lines = subprocess.check_output(
            [self.binary, "metrics"], env=self.environment, text=True
        ).splitlines()
        return int(
            next(
                float(line.split()[1])
                for line in lines
                if line.startswith(f"wakedisk_{name} ")
            )
        )

    def read_counters(self, method: str = "GET") -> Any:
        request = urllib.request.Request(
            f"{self.store_url}/_control/counters", method=method
        )
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")


@contextmanager
def start_cluster(binary: str, *host_args: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        dev_path = Path(directory, "dev.json")
        environment = {"WAKEDISK_DEV_FILE": str(dev_path)}
        command = [
            binary,
            "dev",
            "--hosts=1",
            *(f"--host-arg={arg}" for arg in host_args),
        ]
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                assert process.stdout
                store_url = process.stdout.readline().split()[1]
                dev_file = json.loads(dev_path.read_text())
                yield Cluster(
                    binary,
                    environment,
                    store_url,
                    dev_file["api_urls"][0],
                    dev_file["token"],
                )
            finally:
                process.terminate()


class CountingProxy:
    """Forwards TCP connections to `api_url`, and counts the bytes of both directions."""

    def __init__(self, api_url: str) -> None:
        self.byte_counts: list[int] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(
            target=self.accept_connections,
            args=[int(api_url.split(":")[-1])],
            daemon=True,
        ).start()

    def accept_connections(self, port: int) -> None:
        while True:
            sockets = [
                self.listener.accept()[0],
                socket.create_connection(("127.0.0.1", port)),
            ]
            for pair in (sockets, sockets[::-1]):
                threading.Thread(
                    target=self.forward_bytes, args=pair, daemon=True
                ).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(MIB):
                self.byte_counts.append(len(data))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def take_byte_count(self) -> int:
        counts, self.byte_counts = self.byte_counts, []
        return sum(counts)


def write_disk(cluster: Cluster, name: str, *fio_args: str) -> None:
    """Writes incompressible data, and no block twice. Leaves the disk asleep."""
    uri = cluster.run_command("wake", name)["uri"]
    fixed_args = [
        "--name=write",
        "--ioengine=nbd",
        f"--uri={uri}",
        "--iodepth=16",
        "--refill_buffers",
        "--end_fsync=1",
    ]
    subprocess.run(
        ["fio", *fixed_args, f"--output={os.devnull}", *fio_args], check=True
    )
    cluster.run_command("sleep", name)


def create_filled_disk(cluster: Cluster, written_size: int) -> str:
    name = f"disk-{written_size // MIB}"
    cluster.run_command("create", name, f"--size={DISK_SIZE}")
    write_disk(cluster, name, "--rw=write", "--bs=1M")
    return name


def overwrite_and_collect(
    cluster: Cluster, name: str, written_size: int, round_index: int
) -> int:
    """Overwrites ROUND_SIZE bytes within the first `written_size`, runs GC, and returns the disk's stored bytes."""
    # fio ignores --randseed for offsets unless --randrepeat is off.
    order = [
        "--rw=randwrite",
        "--bs=4k",
        "--randrepeat=0",
        f"--randseed={round_index + 1}",
    ]
    write_disk(
        cluster, name, *order, f"--size={written_size}", f"--io_size={ROUND_SIZE}"
    )
    cluster.run_command("gc")
    return int(cluster.run_command("fsck", name)["stored_bytes"])


def measure_workload(
    source: Cluster, target: Cluster, proxy: CountingProxy, written_size: int
) -> None:
    name = create_filled_disk(source, written_size)
    target.run_command("backup", "run")
    proxy.take_byte_count()
    ratios, space_ratios, initial_moved_bytes = (
        [],
        [],
        source.read_metric("gc_moved_bytes_total"),
    )
    for index in range(ROUND_COUNT):
        space_ratios.append(
            (overwrite_and_collect(source, name, written_size, index) - ROUND_SIZE)
            / DISK_SIZE
        )
        target.run_command("backup", "run")
        ratios.append(proxy.take_byte_count() / ROUND_SIZE)
    moved_bytes = source.read_metric("gc_moved_bytes_total") - initial_moved_bytes
    print(
        f"{name}: {min(ratios):.3f} to {max(ratios):.3f} bytes per changed byte; gc moved {moved_bytes // MIB} MiB"
    )
    print(
        f"{name}: stored bytes per byte, besides the changes:",
        *(f"{ratio:.2f}" for ratio in space_ratios),
    )
    print(f"{name}: {target.run_command('backup', 'verify', name)}")


def measure_space_without_backup(cluster: Cluster, written_size: int) -> None:
    name, space_ratios = create_filled_disk(cluster, written_size), []
    for index in range(ROUND_COUNT):
        space_ratios.append(
            overwrite_and_collect(cluster, name, written_size, index) / DISK_SIZE
        )
    print(
        f"{name}: stored bytes per byte without a backup:",
        *(f"{ratio:.2f}" for ratio in space_ratios),
    )


def measure_unchanged_disks(
    source: Cluster, target: Cluster, proxy: CountingProxy
) -> None:
    source.run_command("create", "template", "--size=16M")
    write_disk(source, "template", "--rw=write", "--bs=1M")
    source.run_command("snapshot", "create", "template@base")
    with ThreadPoolExecutor(16) as executor:
        names = [f"fork-{index}" for index in range(SLEEPING_DISK_COUNT)]
        list(
            executor.map(
                lambda name: source.run_command("create", name, "--from=template@base"),
                names,
            )
        )
    for index in range(3):
        proxy.take_byte_count()
        source.read_counters("DELETE")
        start = time.monotonic()
        report = target.run_command("backup", "run")
        duration, byte_count, requests = (
            time.monotonic() - start,
            proxy.take_byte_count(),
            Counter[str](),
        )
        for row in source.read_counters()["rows"]:
            requests[row["kind"]] += row["request_count"]
        print(
            f"pass {index} of {report['disk_count']} disks: {duration:.1f} s, {byte_count} bytes, {dict(requests)}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="path of wakedisk")
    binary = parser.parse_args().binary
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(binary))
        proxy, token_path = (
            CountingProxy(source.api_url),
            Path(stack.enter_context(tempfile.TemporaryDirectory()), "token"),
        )
        token_path.write_text(source.token)
        host_args = [
            f"--backup-source={proxy.url}",
            f"--backup-token-file={token_path}",
            "--backup-interval=24h",
        ]
        target = stack.enter_context(start_cluster(binary, *host_args))
        for written_size in (DISK_SIZE, DISK_SIZE // 5 // MIB * MIB):
            measure_workload(source, target, proxy, written_size)
            with start_cluster(binary) as cluster:
                measure_space_without_backup(cluster, written_size)
        measure_unchanged_disks(source, target, proxy)


if __name__ == "__main__":
    main()
