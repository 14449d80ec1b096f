#!/usr/bin/env python3
"""Runs 8 lifetimes of forks a second on one host with default settings, and checks that GC's backlog reaches a plateau.

Half are generations of chains, a quarter are nodes of trees, and a quarter are forks of a fixed snapshot. Twenty more disks
have short wakes and expiring snapshots. Every wake verifies the content. Finally all disks are purged, and GC must free
everything by itself.
"""

import argparse
import itertools
import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import dataclass

from harness import MIB, AttachedClient, Cluster, Server, poll_until, wait_until
from s3_client import list_objects

EXTENT_SIZE, EXTENT_COUNT = 64 << 10, 32
TREE_SIZE = 16
CHAIN_LENGTH_RANGE = (20, 400)
# The last third of the samples may exceed the middle third by this factor, and by as many units.
MAX_GROWTH_FACTOR, MAX_GROWTH = 1.25, 10
NAME_NUMBERS = itertools.count()


@dataclass
class Disk:
    name: str
    # The random seed of each extent's content.
    seeds: list[int]
    snapshot_name: str | None = None


def generate_extent(seed: int) -> bytes:
    return random.Random(seed).randbytes(EXTENT_SIZE)


class Traffic:
    """Each `run_` method yields after one lifetime or wake."""

    def __init__(self, host: Server) -> None:
        self.host, self.disks, self.lifetime_count = host, {}, 0
        self.base = self.create_disk()
        self.create_snapshot(self.base, "v1")

    def create_snapshot(self, disk: Disk, name: str) -> None:
        self.host.send_request("PUT", f"/v1/disks/{disk.name}/snapshots/{name}")
        disk.snapshot_name = name

    def update_disk(self, disk: Disk, attachment: dict, written_indices: list[int], read_count: int = 4) -> None:
        client = AttachedClient(attachment)
        for index in random.sample(range(len(disk.seeds)), min(read_count, len(disk.seeds))):
            if client.read_bytes(index * EXTENT_SIZE, EXTENT_SIZE) != generate_extent(disk.seeds[index]):
                raise AssertionError(f"extent {index} of disk {disk.name} has the wrong content")
        for index in written_indices:
            disk.seeds[index : index + 1] = [random.getrandbits(64)]
            client.write_bytes(index * EXTENT_SIZE, generate_extent(disk.seeds[index]))
        client.flush_writes()
        client.close_socket()
        self.host.send_request("POST", f"/v1/disks/{disk.name}/sleep")

    def wake_disk(self, disk: Disk) -> dict:
        return self.host.send_request("POST", f"/v1/disks/{disk.name}/wake", {})

    def create_disk(self) -> Disk:
        disk = Disk(f"disk-{next(NAME_NUMBERS)}", [])
        self.host.send_request("PUT", f"/v1/disks/{disk.name}", {"size": 1024 * EXTENT_SIZE})
        self.update_disk(disk, self.wake_disk(disk), list(range(EXTENT_COUNT)))
        self.disks[disk.name] = disk
        return disk

    def fork_disk(self, parent: Disk, is_parent_purged: bool = False, is_appending: bool = False) -> Disk:
        fork = Disk(f"fork-{next(NAME_NUMBERS)}", list(parent.seeds))
        source = f"{parent.name}/snapshots/{parent.snapshot_name}" if parent.snapshot_name else parent.name
        creation = self.host.send_request("POST", f"/v1/disks/{source}/forks", {"name": fork.name, "wake": {}})
        if is_parent_purged:
            self.purge_disk(parent)
        indices = [len(fork.seeds)] if is_appending else random.sample(range(EXTENT_COUNT), 2)
        self.update_disk(fork, creation["attachment"], indices)
        self.disks[fork.name] = fork
        self.lifetime_count += 1
        return fork

    def purge_disk(self, disk: Disk) -> None:
        self.host.send_request("POST", f"/v1/disks/{disk.name}/purge", {})
        del self.disks[disk.name]

    def verify_and_purge(self, disk: Disk) -> None:
        self.update_disk(disk, self.wake_disk(disk), [], len(disk.seeds))
        self.purge_disk(disk)

    def run_chains(self, is_appending: bool = False) -> Iterator[None]:
        while True:
            disk = self.fork_disk(self.base)
            for _ in range(random.randint(*CHAIN_LENGTH_RANGE) // (4 if is_appending else 1)):
                yield
                disk = self.fork_disk(disk, is_parent_purged=True, is_appending=is_appending)
            yield
            self.verify_and_purge(disk)

    def run_tree(self) -> Iterator[None]:
        nodes = [self.create_disk()]
        while True:
            nodes.append(self.fork_disk(random.choice(nodes)))
            if random.random() < 0.5:
                self.create_snapshot(nodes[-1], "node")
            if len(nodes) > TREE_SIZE:
                self.purge_disk(nodes.pop(random.randrange(len(nodes))))
            yield

    def run_sandboxes(self) -> Iterator[None]:
        while True:
            self.purge_disk(self.fork_disk(self.base))
            yield

    def run_short_wakes(self) -> Iterator[None]:
        disk = self.create_disk()
        for number in itertools.count():
            self.update_disk(disk, self.wake_disk(disk), random.sample(range(EXTENT_COUNT), 4))
            if number % 5 == 0:
                self.host.run_command("snapshot", "create", f"{disk.name}@s{number}", "--expires-in=2m")
            yield


def run_periodically(steps: Iterator[None], period: float, is_stopped: threading.Event) -> None:
    """A step that is late is made up for."""
    due_time = time.monotonic() + random.uniform(0, period)
    while not is_stopped.wait(due_time - time.monotonic()):
        next(steps)
        due_time += period


def measure_purge(traffic: Traffic, store: Server) -> float:
    """Returns the seconds from the purge of an unrelated disk until its packs are gone."""
    disk = traffic.create_disk()
    prefix = f"packs/{traffic.host.send_request('GET', f'/v1/disks/{disk.name}')['id']}/"
    assert list_objects(store, prefix), f"prefix={prefix} has no packs"
    traffic.purge_disk(disk)
    purge_time = time.monotonic()
    poll_until(lambda: not list_objects(store, prefix), 30)
    return time.monotonic() - purge_time


def take_sample(traffic: Traffic, store: Server) -> dict[str, float]:
    return {
        "lifetimes": traffic.lifetime_count,
        "pack_mib": sum(list_objects(store, "packs/").values()) / MIB,
        "batches": len(list_objects(store, "gc/queue/")),
        "tombstones": len(list_objects(store, "deleted/")),
        "pins": len(list_objects(store, "pins/")),
        "requests": traffic.host.get_metric("store_requests_total"),
        "gc_errors": traffic.host.get_metric("gc_errors_total"),
        "purge_seconds": measure_purge(traffic, store),
    }


def find_growth(samples: list[dict[str, float]], name: str) -> str | None:
    count = len(samples) // 3
    middle, last = (sum(sample[name] for sample in samples[start:][:count]) / count for start in (-2 * count, -count))
    return f"{name} grew from {middle:.0f} to {last:.0f}" if last > middle * MAX_GROWTH_FACTOR + MAX_GROWTH else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=60, help="duration of the traffic, at least 3")
    minutes = parser.parse_args().minutes
    with Cluster() as cluster, ThreadPoolExecutor(64) as executor:
        store, is_stopped, samples = cluster.start_store("store"), threading.Event(), []
        host = cluster.start_host("host", store)
        traffic = Traffic(host)
        # Each kind of client with its count, and the seconds between its steps.
        clients: list[tuple[Callable[[], Iterator[None]], int, float]] = [
            (traffic.run_chains, 4, 2),
            (lambda: traffic.run_chains(is_appending=True), 2, 2),
            (traffic.run_chains, 12, 12),
            (traffic.run_tree, 6, 3),
            (traffic.run_sandboxes, 6, 3),
            (traffic.run_short_wakes, 20, 20),
        ]
        futures = [
            executor.submit(run_periodically, create_steps(), period, is_stopped)
            for create_steps, count, period in clients
            for _ in range(count)
        ]
        start_time = time.monotonic()
        try:
            for minute in range(1, minutes + 1):
                if wait(futures, max(start_time + 60 * minute - time.monotonic(), 0), FIRST_EXCEPTION).done:
                    break
                samples.append(take_sample(traffic, store))
                print(f"minute={minute}", *(f"{name}={value:.1f}" for name, value in samples[-1].items()), flush=True)
        finally:
            is_stopped.set()
            print(*host.find_log_lines("ERROR")[:20], sep="\n")
        for future in futures:
            future.result()
        print(host.run_command("fsck", "--verify-data"))
        list(executor.map(traffic.verify_and_purge, list(traffic.disks.values())))
        purge_time = time.monotonic()
        for prefix in ("packs/", "pins/", "deleted/"):
            wait_until(lambda prefix=prefix: not list_objects(store, prefix) or time.sleep(1), f"empty {prefix}", 900)
            print(f"{prefix} is empty after {time.monotonic() - purge_time:.0f} s", flush=True)
        problems = [find_growth(samples, name) for name in ("pack_mib", "batches", "tombstones")]
        problems.append("GC has reported errors" if host.get_metric("gc_errors_total") else None)
        sys.exit("; ".join(filter(None, problems)) or 0)


if __name__ == "__main__":
    main()
