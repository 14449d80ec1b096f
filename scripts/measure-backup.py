#!/usr/bin/env python3
"""Measures the bytes, requests and lag of backups between two `wakedisk dev` clusters. Needs fio with its nbd engine."""

import argparse
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from dev_cluster import Cluster, start_cluster

MIB = 1 << 20
DISK_SIZE = 512 * MIB
ROUND_SIZE = DISK_SIZE // 20 // 4096 * 4096
ROUND_COUNT = 10
SLEEPING_DISK_COUNT = 1000
FLEET_HOSTS = "--hosts=4"
FLEET_SETUP_SECONDS = 45
INTERVAL_SECONDS = 30
INTERVAL_COUNT_WITHOUT_TARGET = 2
INTERVAL_COUNT = 16


@contextmanager
def start_target(
    source: Cluster, api_urls: list[str], *dev_args: str
) -> Iterator[Cluster]:
    with tempfile.NamedTemporaryFile("w", buffering=1) as token_file:
        print(source.token, file=token_file)
        backup_args = [f"--host-arg=--backup-source={url}" for url in api_urls]
        backup_args.append(f"--host-arg=--backup-token-file={token_file.name}")
        with start_cluster(source.binary, *dev_args, *backup_args) as target:
            yield target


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


def measure_traffic(binary: str) -> None:
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(binary))
        proxy = CountingProxy(source.api_urls[0])
        target = stack.enter_context(
            start_target(
                source, [proxy.url], "--hosts=1", "--host-arg=--backup-interval=24h"
            )
        )
        for written_size in (DISK_SIZE, DISK_SIZE // 5 // MIB * MIB):
            measure_workload(source, target, proxy, written_size)
            with start_cluster(binary) as cluster:
                measure_space_without_backup(cluster, written_size)
        measure_unchanged_disks(source, target, proxy)


def measure_fleet(binary: str, log_server_count: int) -> None:
    """Starts a target while 3,000 disks flush, and prints their latency and the target's state in each interval."""
    with ExitStack() as stack:
        source = stack.enter_context(
            start_cluster(binary, FLEET_HOSTS, f"--log-servers={log_server_count}")
        )
        start_time = int(time.time()) + FLEET_SETUP_SECONDS
        options = (
            f"--disks=3000 --rate=0.2 --start-at={start_time} --warm-up=0s --interval={INTERVAL_SECONDS}s"
            f" --duration={INTERVAL_COUNT * INTERVAL_SECONDS}s --store-endpoint={source.store_url} --fast-verify --json"
        )
        command = [
            binary,
            "bench",
            "flush",
            *options.split(),
            *(f"--api={url}" for url in source.api_urls),
        ]
        load = stack.enter_context(
            subprocess.Popen(
                command, env={"WAKEDISK_TOKEN": source.token}, stdout=subprocess.PIPE
            )
        )

        def sleep_until(interval_index: int) -> None:
            time.sleep(
                max(0, start_time + interval_index * INTERVAL_SECONDS - time.time())
            )

        sleep_until(INTERVAL_COUNT_WITHOUT_TARGET)
        states = ["no target"] * INTERVAL_COUNT_WITHOUT_TARGET
        with start_target(source, source.api_urls, FLEET_HOSTS) as target:
            copied_bytes = 0
            while len(states) < INTERVAL_COUNT:
                sleep_until(len(states) + 1)
                previous_bytes, copied_bytes = (
                    copied_bytes,
                    target.read_metric("backup_changed_bytes_total"),
                )
                lag = target.run_command("backup", "status").get("lag_seconds")
                states.append(
                    f"one host copied {(copied_bytes - previous_bytes) // MIB} MiB, lag {lag} s"
                )
        output = load.communicate()[0]
        if load.returncode:
            raise subprocess.CalledProcessError(load.returncode, command)
        figures = json.loads(output)["figures"]
        for index, state in enumerate(states):
            latency = figures[f"flush_latency_at_{index * INTERVAL_SECONDS}s_ms"]
            print(f"{latency['p50']:.3g} / {latency['p99']:.3g} ms: {state}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="path of wakedisk")
    parser.add_argument(
        "--fleet",
        action="store_true",
        help="measure the lag and the source's flushes instead of the traffic",
    )
    parser.add_argument(
        "--log-servers", type=int, default=0, help="of the fleet's source"
    )
    args = parser.parse_args()
    if args.fleet:
        measure_fleet(args.binary, args.log_servers)
    else:
        measure_traffic(args.binary)


if __name__ == "__main__":
    main()
