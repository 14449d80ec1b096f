"""Creates, forks, deletes and purges disks, and compares their content and all listings with a model.

Each client changes only its own names, but forks every client's snapshots. Finally GC must free everything by itself.
"""

import argparse
import asyncio
import collections
import dataclasses
import random
import sys
from typing import Any, TextIO

from catalog_support import (
    DISK_SIZE,
    call_api,
    connect_guest,
    list_disk_objects,
    list_disks,
    list_names,
    run_cluster,
    wait_until_empty,
)
from cluster import Cluster, Host, get_time

EXTENT_SIZE = 1 << 16
EXTENT_COUNT = 8
NAME_SUFFIXES = ("a", "a-1", "a.b", "b", "b0")
RETENTION = 60
GC_INTERVAL = 5
COLLECTION_TIMEOUT = 18 * GC_INTERVAL
RETRY_TIMEOUT = 120
RETRIED_OUTCOMES = {"not_sent", "connection_lost", "client_timeout", "timeout", "host_unreachable", "host_unavailable"}
HOST_FLAGS = [f"--gc-interval={GC_INTERVAL}s", f"--delete-retention={RETENTION}s"]
HOST_FLAGS += ["--gc-grace-period=20s", "--gc-reattach-timeout=20s"]
# The seed of each extent's bytes, or 0 for zeros.
Content = tuple[int, ...]


def generate_extent(seed: int) -> bytes:
    return random.Random(seed).randbytes(EXTENT_SIZE) if seed else bytes(EXTENT_SIZE)


@dataclasses.dataclass
class Disk:
    id: str
    content: Content
    snapshots: dict[str, Content] = dataclasses.field(default_factory=dict)
    deleted_at: float = 0


@dataclasses.dataclass
class Run:
    cluster: Cluster
    request_log: TextIO
    clients: list["Client"] = dataclasses.field(default_factory=list)
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    violations: list[str] = dataclasses.field(default_factory=list)

    def report_violation(self, message: str) -> None:
        self.violations.append(message)
        print(f"{get_time():.1f} violation: {message}", flush=True)


class Client:
    def __init__(self, run: Run, prefix: str, generator: random.Random) -> None:
        self.run, self.prefix, self.generator = run, prefix, generator
        self.disks: dict[str, Disk] = {}
        self.deleted_disks: list[tuple[str, Disk]] = []
        self.unused_names = (f"{prefix}n{index}" for index in range(sys.maxsize))

    def choose_host(self) -> Host:
        return self.generator.choice([host for host in self.run.cluster.hosts if not host.is_faulted])

    def choose_free_name(self) -> str:
        name = self.prefix + self.generator.choice(NAME_SUFFIXES)
        return next(self.unused_names) if name in self.disks or self.generator.random() < 0.3 else name

    async def send_request(
        self, method: str, path: str, body: Any = None, repetition_outcome: str = "", allowed_outcome: str = ""
    ) -> Any:
        """Repeats a request until its outcome is known. Returns None for repetition_outcome or allowed_outcome."""
        deadline, is_repeated = get_time() + RETRY_TIMEOUT, False
        while True:
            outcome, response = await call_api(host := self.choose_host(), method, path, body)
            error = "" if outcome == "ok" else response
            print(f"{get_time():.2f} {host.name} {method} {path} {body} {outcome} {error}", file=self.run.request_log)
            if outcome == "ok":
                return response or {}
            if outcome == allowed_outcome or (is_repeated and outcome == repetition_outcome):
                return None
            assert outcome in RETRIED_OUTCOMES and get_time() < deadline, f"{method} {path} body={body}: {response}"
            is_repeated = True
            await asyncio.sleep(0.5)

    async def sleep_disk(self, name: str) -> None:
        # Every write has been flushed.
        await self.send_request("POST", f"disks/{name}/sleep?discard_unflushed=true")

    async def verify_and_write_disk(self, name: str) -> None:
        disk, index, seed = self.disks[name], self.generator.randrange(EXTENT_COUNT), self.generator.getrandbits(60)
        previous, disk.content = disk.content, (*disk.content[:index], seed, *disk.content[index + 1 :])
        expected = [b"".join(map(generate_extent, previous))]
        for _ in range(5):
            attachment = await self.send_request("POST", f"disks/{name}/wake", {"force": True}, "fenced")
            try:
                connection = await connect_guest(attachment) if attachment else None
            except OSError:
                continue
            if connection is None:
                continue
            try:
                error_code, data = await connection.send_request("read", 0, EXTENT_COUNT * EXTENT_SIZE)
                assert error_code or data in expected, f"disk {name} does not have its flushed writes"
                expected.append(b"".join(map(generate_extent, disk.content)))
                write = await connection.send_request("write", index * EXTENT_SIZE, EXTENT_SIZE, generate_extent(seed))
                if (error_code, write[0], (await connection.send_request("flush"))[0]) == (0, 0, 0):
                    return
            except ConnectionError:
                pass
            finally:
                connection.close()
        raise AssertionError(f"disk {name} cannot be read and written")

    async def create_disk(self) -> None:
        name = self.choose_free_name()
        response = await self.send_request("PUT", f"disks/{name}", {"size": DISK_SIZE})
        self.disks[name] = Disk(response["id"], (0,) * EXTENT_COUNT)
        await self.verify_and_write_disk(name)

    async def create_fork(self, source_path: str, content: Content, allowed_outcome: str = "") -> None:
        name = self.choose_free_name()
        wakes = [{}, {"wake": {}}, {"wake": {"on": "auto"}}]
        body = {"name": name} | self.generator.choice(wakes)
        response = await self.send_request("POST", f"{source_path}/forks", body, "held_elsewhere", allowed_outcome)
        if response := response or await self.send_request("GET", f"disks/{name}", allowed_outcome="not_found"):
            self.disks[name] = Disk(response["id"], content)
            await self.verify_and_write_disk(name)

    async def fork_snapshot(self) -> None:
        sources = [
            (f"disks/{name}/snapshots/{snapshot_name}", content)
            for client in self.run.clients
            for name, disk in client.disks.items()
            for snapshot_name, content in disk.snapshots.items()
        ]
        if sources:
            await self.create_fork(*self.generator.choice(sources), "not_found")

    async def fork_current_content(self, name: str) -> None:
        try:
            await self.create_fork(f"disks/{name}", self.disks[name].content)
        except AssertionError as error:
            if "unflushed_writes" not in str(error):
                raise

    async def create_snapshot(self, name: str) -> None:
        snapshot_name = f"s{self.generator.getrandbits(40):x}"
        path, body = f"disks/{name}/snapshots", {"name": snapshot_name}
        while await self.send_request("POST", path, body, "already_exists", "unflushed_writes") is None:
            if any(item["name"] == snapshot_name for item in (await self.send_request("GET", path))["snapshots"]):
                break
            await self.sleep_disk(name)
        self.disks[name].snapshots[snapshot_name] = self.disks[name].content

    async def delete_snapshot(self, name: str) -> None:
        if snapshots := self.disks[name].snapshots:
            snapshot_name = self.generator.choice(list(snapshots))
            await self.send_request("DELETE", f"disks/{name}/snapshots/{snapshot_name}", None, "not_found")
            del snapshots[snapshot_name]

    async def restore_snapshot(self, name: str) -> None:
        if snapshots := self.disks[name].snapshots:
            snapshot_name = self.generator.choice(list(snapshots))
            await self.sleep_disk(name)
            await self.send_request("POST", f"disks/{name}/snapshots/{snapshot_name}/restore")
            self.disks[name].content = snapshots[snapshot_name]

    async def delete_disk(self, name: str) -> None:
        await self.sleep_disk(name)
        self.disks[name].deleted_at = get_time()
        await self.send_request("DELETE", f"disks/{name}", None, "not_found")
        self.deleted_disks.append((name, self.disks.pop(name)))

    async def purge_disk(self, name: str) -> None:
        await self.sleep_disk(name)
        await self.send_request("DELETE", f"disks/{name}?purge=true", None, "not_found")
        del self.disks[name]

    async def undelete_disk(self) -> None:
        if not self.deleted_disks:
            return
        name, disk = self.deleted_disks.pop()
        new_name = self.choose_free_name() if name in self.disks or self.generator.random() < 0.5 else name
        body = {"name": new_name, "id": disk.id}
        if await self.send_request("POST", f"disks/{name}/undelete", body, allowed_outcome="not_found"):
            self.disks[new_name] = disk
        else:
            assert get_time() > disk.deleted_at + RETENTION, f"disk {name} was purged within its retention"

    async def check_listings(self) -> None:
        host, limit = self.choose_host(), self.generator.choice([1, 3, 1000])
        process = host.child
        try:
            await self.compare_listings(host, f"disks?prefix={self.prefix}&limit={limit}")
        except (AssertionError, OSError, IndexError, ValueError):
            if not host.is_faulted and host.child is process:
                raise

    async def compare_listings(self, host: Host, path: str) -> None:
        disks, expected = await list_disks(host, path), sorted((name, disk.id) for name, disk in self.disks.items())
        if (listed := sorted((disk["name"], disk["id"]) for disk in disks)) != expected:
            self.run.report_violation(f"GET {path}: listed={listed} expected={expected}")
        for host_name in {disk["host"] for disk in disks} - {None}:
            held_names = {disk["name"] for disk in await list_disks(host, f"{path}&host={host_name}")}
            if missing := {disk["name"] for disk in disks if disk["host"] == host_name} - held_names:
                self.run.report_violation(f"list --host {host_name} omits {missing}")
        retained_ids = {disk["id"] for disk in await list_disks(host, "deleted-disks?")}
        for name, disk in self.deleted_disks:
            if disk.id not in retained_ids and get_time() < disk.deleted_at + RETENTION:
                self.run.report_violation(f"list-deleted omits {name} with id={disk.id}")
        if missing := set(self.disks) - await list_names(host):
            self.run.report_violation(f"list-names omits {missing}")

    async def run_operations(self, end_time: float) -> None:
        additions = [self.create_disk, self.fork_snapshot, self.fork_snapshot, self.undelete_disk]
        edits = [self.verify_and_write_disk, self.sleep_disk, self.create_snapshot, self.create_snapshot]
        edits += [self.delete_snapshot, self.restore_snapshot, self.delete_disk, self.purge_disk, self.purge_disk]
        while get_time() < end_time:
            has_room = len(self.disks) < len(NAME_SUFFIXES)
            choices: list[tuple[Any, ...]] = [(self.check_listings,)] * 2 + [(item,) for item in additions if has_room]
            if self.disks:
                name = self.generator.choice(list(self.disks))
                choices += [(edit, name) for edit in [*edits, *[self.fork_current_content] * has_room]]
            operation, *arguments = self.generator.choice(choices)
            await operation(*arguments)
            self.run.counts[operation.__name__] += 1

    async def verify_disks(self) -> None:
        await self.check_listings()
        for name in self.disks:
            await self.verify_and_write_disk(name)
            await self.sleep_disk(name)

    async def purge_disks(self) -> None:
        await asyncio.gather(*map(self.purge_disk, list(self.disks)))


async def restart_host(host: Host, is_killed: bool) -> None:
    host.is_faulted = True
    if is_killed:
        host.destroy()
    else:
        host.child.terminate()
        assert await host.wait_for_exit(60) is not None, f"{host.name} did not stop"
    host.start()
    while (await call_api(host, "GET", "host"))[0] != "ok":
        await asyncio.sleep(0.2)
    host.is_faulted = False


async def upgrade_cluster(run: Run, generator: random.Random, start_time: float) -> None:
    """Restarts each host with this release, and kills the host of each `finalize` until one has finished first."""
    await asyncio.sleep(start_time - get_time())
    for host in run.cluster.hosts:
        host.starts_old_release = False
        await restart_host(host, generator.random() < 0.3)
        await asyncio.sleep(5)
    timeout = 1.0
    while True:
        host = generator.choice(run.cluster.hosts)
        task = asyncio.create_task(run.cluster.run_cli(host, "finalize", timeout=60))
        if not (await asyncio.wait([task], timeout=timeout))[0]:
            await restart_host(host, True)
            run.counts["interrupted_finalize"] += 1
            timeout *= 1.7
        if (await task)[0] == "ok":
            print(f"{get_time():.1f} finalized", flush=True)
            return
        # `finalize` waits for the guests of a killed host of the previous release. Every write has been flushed.
        for disk in await list_disks(host):
            if disk["may_lack_writes"]:
                query = f"discard_unflushed=true&attachment={disk['last_holder']['attachment']}"
                await call_api(host, "POST", f"disks/{disk['name']}/sleep?{query}")
        await asyncio.sleep(2)


async def kill_hosts(run: Run, generator: random.Random, end_time: float) -> None:
    while get_time() + 20 < end_time:
        await asyncio.sleep(generator.uniform(10, 20))
        await restart_host(generator.choice(run.cluster.hosts), True)
        run.counts["kill"] += 1


async def check_collection(run: Run, may_need_audit: bool) -> None:
    """Unless may_need_audit, the queue must have left nothing for `wakedisk gc`."""
    cluster, host = run.cluster, run.cluster.hosts[0]

    async def list_pending_work() -> Any:
        report = (await cluster.run_cli(host, "gc", "--dry-run", timeout=120))[1]
        return report if report["deleted_object_count"] or report["error_count"] else None

    if not may_need_audit and (report := await wait_until_empty(list_pending_work, 2 * RETENTION)):
        run.report_violation(f"the queue has left work on live disks: {report}")
    outcome, report = await cluster.run_cli(host, "fsck", "--verify-data", timeout=120)
    if outcome != "ok":
        run.report_violation(f"fsck: {report}")
    await asyncio.gather(*(client.purge_disks() for client in run.clients))
    for disk in await list_disks(host, "deleted-disks?"):
        await call_api(host, "POST", f"disks/{disk['name']}/purge", {"id": disk["id"]})
    keys = await wait_until_empty(lambda: list_disk_objects(cluster), COLLECTION_TIMEOUT)
    if keys and may_need_audit:
        print(f"left to the audit: {keys}", flush=True)
        await cluster.run_cli(host, "gc", timeout=120)
        keys = await wait_until_empty(lambda: list_disk_objects(cluster), COLLECTION_TIMEOUT)
    if keys:
        batches = await list_disk_objects(cluster, ("gc/queue/",))
        run.report_violation(f"objects of purged disks remain: {keys}, batch_count={len(batches)}")


async def run_churn(arguments: argparse.Namespace) -> Run:
    generator = random.Random(arguments.seed)
    async with run_cluster(arguments.output_directory, 3, HOST_FLAGS, arguments.upgrade) as cluster:
        request_log = (cluster.output_directory / "requests.log").open("w", buffering=1)
        run, end_time = Run(cluster, request_log), get_time() + arguments.duration
        run.clients = [
            Client(run, f"c{index}.", random.Random(generator.random())) for index in range(arguments.clients)
        ]
        if arguments.late_put_share:
            kind = {"delayed_apply": {"delay_ms": 8000}}
            fault = {"kind": kind, "request_kind": "put", "probability": arguments.late_put_share}
            await cluster.control_store("PUT", "faults/1", fault)
        faults = [upgrade_cluster(run, generator, get_time() + arguments.duration / 4)] if arguments.upgrade else []
        faults += [kill_hosts(run, generator, end_time)] if arguments.kill else []
        await asyncio.gather(*faults, *(client.run_operations(end_time) for client in run.clients))
        await cluster.control_store("DELETE", "faults")
        await asyncio.gather(*(client.verify_disks() for client in run.clients))
        await check_collection(run, bool(faults or arguments.late_put_share))
        return run


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds of load")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--late-put-share", type=float, default=0, help="probability that a PUT takes effect after 8 s")
    faults = parser.add_mutually_exclusive_group()
    faults.add_argument("--kill", action="store_true", help="kill and restart a host every 15 s")
    faults.add_argument("--upgrade", action="store_true", help="start with WAKEDISK_OLD_BINARY, upgrade and finalize")
    parser.add_argument("--output-directory", default="results/churn")
    run = asyncio.run(run_churn(parser.parse_args()))
    print(f"violation_count={len(run.violations)} counts={dict(run.counts)}")
    return int(bool(run.violations))


if __name__ == "__main__":
    sys.exit(main())
