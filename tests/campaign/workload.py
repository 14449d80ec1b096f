"""Guests and API clients. They only record what they send and receive; checker.py judges the record."""

import asyncio
import contextlib
import errno
import itertools
import json
import random
from pathlib import Path
from typing import Any

import payload
import scatter
import tenants
from cluster import API_TIMEOUT, get_time
from nbd_client import NbdConnection
from payload import MIB, SECTOR_SIZE

SECTORS_PER_MIB = MIB // SECTOR_SIZE
ZOMBIE_DURATION = 40
MAX_SNAPSHOTS_PER_DISK = 3
MAX_RETIRED_DISKS = 2
DELETE_RETENTION = 6
# More than a head holds, so that the disk's other snapshots move to pages.
FILLER_SNAPSHOT_COUNT = 50
# Consecutive `unflushed_writes` errors of a background operation after which the client ends the attachment.
MAX_UNFLUSHED_REFUSALS = 8
# Weights of each request kind in a workload profile.
PROFILES = {
    "fsync": {
        "small": 40,
        "unaligned": 8,
        "medium": 2,
        "trim": 5,
        "flush": 14,
        "async_flush": 10,
        "fua": 5,
        "read": 10,
        "async_read": 6,
        "rewrite": 3,
        "reconnect": 0.1,
    },
    "unflushed": {
        "small": 40,
        "unaligned": 8,
        "medium": 3,
        "trim": 8,
        "async_flush": 0.4,
        "read": 12,
        "async_read": 6,
        "rewrite": 3,
    },
    "bulk": {
        "large": 6,
        "small": 14,
        "unaligned": 5,
        "trim": 4,
        "large_trim": 3,
        "async_flush": 2,
        "flush": 1,
        "read": 8,
        "async_read": 4,
        "whole_trim": 0.4,
    },
    "journal": {"journal": 50, "flush": 25, "async_flush": 10, "trim": 1, "read": 4},
    "idle": {"empty_flush": 1},
    "silent": {"nothing": 1},
    "read_only": {"read": 1, "empty_flush": 3, "nothing": 3},
}


class History:
    def __init__(self, path):
        self.file, self.identifiers = open(path, "w"), itertools.count(1)  # noqa: SIM115

    def allocate_id(self):
        return next(self.identifiers)

    def record(self, event_type, **fields):
        fields.setdefault("end", get_time())
        fields.setdefault("start", fields["end"])
        self.file.write(json.dumps({"type": event_type, **fields}) + "\n")


class Session:
    """One guest on one attachment. Writes and reads are serial; flushes may overlap them.

    Like QEMU, it reconnects to the same socket after a disconnection and resends its pending requests.
    """

    size_factor = 1
    request_deadline = float("inf")

    def __init__(self, history, generator, attachment, host):
        self.size = attachment["size"] // self.size_factor
        self.history, self.generator, self.attachment, self.host = history, generator, attachment, host
        self.id, self.sector_count = history.allocate_id(), self.size // SECTOR_SIZE
        self.connection, self.connect_lock, self.disconnected_at = None, asyncio.Lock(), None
        # The connection that the guest has closed, until it connects again.
        self.previous_connection = None
        self.has_failed = self.is_stopping = self.is_closed = self.is_dirty = False
        self.flush_tasks, self.guest_task, self.write_count = set(), None, 0
        # Until commit_end_time, a fault makes the guest alternate writes and flushes, which it counts.
        self.commit_end_time = self.commit_count = 0
        # Until unflushed_end_time, it writes without a flush. After a crash of its daemon, it reads the whole disk.
        self.unflushed_end_time, self.is_verification_due = 0, False
        self.file_path, self.is_write_through = attachment.get("file_path"), False

    async def get_connection(self):
        async with self.connect_lock:
            if self.connection and self.connection.is_closed and not self.is_closed and self.disconnected_at is None:
                self.disconnected_at = get_time()
                self.history.record("disconnect", session=self.id)
            while not self.is_closed and (self.connection is None or self.connection.is_closed):
                try:
                    connect = (
                        NbdConnection.open_file(self.file_path)
                        if self.file_path
                        else NbdConnection.connect(self.attachment["socket_path"], self.attachment["disk"])
                    )
                    is_reconnection, self.connection = self.connection is not None, await asyncio.wait_for(connect, 3)
                    self.disconnected_at = self.previous_connection = None
                    if is_reconnection:
                        self.history.record("reconnect", session=self.id)
                except OSError as error:
                    if self.previous_connection and not isinstance(error, TimeoutError):
                        self.history.record("disconnect", session=self.id)
                        self.connection, self.previous_connection = self.previous_connection, None
                    self.disconnected_at = self.disconnected_at or get_time()
                    await asyncio.sleep(0.2)
            return None if self.is_closed else self.connection

    def is_deadline_error(self, error_code: int, attempt_start: float) -> bool:
        """Returns whether the host's --request-deadline explains error_code, in which case the guest retries."""
        if is_explained := error_code == errno.EIO and get_time() - attempt_start >= self.request_deadline:
            self.history.record("metrics", totals={"deadline_errors": 1})
        return is_explained

    async def disconnect_temporarily(self) -> None:
        """Disconnects without requests in flight, mostly after a flush, so that the holder marks the disk as quiesced."""
        if self.generator.random() < 0.7:
            await self.send_request("flush")
        await asyncio.gather(*self.flush_tasks)
        if self.has_failed or self.is_stopping or not self.connection or self.connection.is_closed:
            return
        self.connection.close()
        self.previous_connection, self.connection = self.connection, None
        self.history.record("client_disconnect", session=self.id)
        end_time = get_time() + self.generator.uniform(0.8, 4)
        while get_time() < end_time and not self.is_stopping:
            await asyncio.sleep(0.05)
        await self.get_connection()

    def drop_connection(self) -> None:
        """Disconnects from the client's side, with requests in flight."""
        if self.connection and not self.connection.is_closed and not self.file_path:
            self.connection.close()
            self.connection = None
            self.history.record("client_disconnect", session=self.id)

    async def transmit_request(
        self, connection: NbdConnection, kind: str, first_sector: int, sector_count: int, data: bytes, is_fua: bool
    ) -> tuple[int, bytes]:
        return await connection.send_request(kind, first_sector * SECTOR_SIZE, sector_count * SECTOR_SIZE, data, is_fua)

    async def send_request(
        self, kind, first_sector=0, sector_count=0, is_fua=False, is_journal=False, is_concurrent=False
    ):
        """Records one request. Returns the runs of a read, True for another success, or None."""
        write_id = self.history.allocate_id() if kind == "write" else payload.ZERO_ID
        while is_journal and not payload.is_journal_id(write_id):
            write_id = self.history.allocate_id()
        data = payload.encode_sectors(write_id, first_sector, sector_count) if kind == "write" else b""
        if kind not in ("read", "flush"):
            self.is_dirty, self.write_count = True, self.write_count + 1
        start, result, runs, write_count = get_time(), "abandoned", None, self.write_count
        while connection := await self.get_connection():
            try:
                attempt_start = get_time()
                error_code, reply = await self.transmit_request(
                    connection, kind, first_sector, sector_count, data, is_fua
                )
                if self.is_deadline_error(error_code, attempt_start):
                    continue
                result = "ok" if error_code == 0 else f"errno {error_code}"
                break
            except ConnectionError:
                continue
        end = get_time()
        if result == "ok" and kind == "read":
            runs = payload.decode_runs(reply, first_sector)
        if result == "ok" and kind == "flush" and write_count == self.write_count:
            self.is_dirty = False
        self.has_failed |= result != "ok"
        self.history.record(
            "request",
            session=self.id,
            kind=kind,
            sector=first_sector,
            count=sector_count,
            fua=is_fua or self.is_write_through and kind not in ("read", "flush"),
            write_id=write_id,
            start=start,
            end=end,
            result=result,
            runs=runs,
            is_concurrent=is_concurrent,
        )
        return (runs or True) if result == "ok" else None

    async def read_image(self):
        runs, step = [], 8 * SECTORS_PER_MIB
        for first_sector in range(0, self.sector_count, step):
            part = await self.send_request("read", first_sector, min(step, self.sector_count - first_sector))
            if part is None:
                return None
            runs += part
        return runs

    async def rewrite_bytes(self) -> None:
        """Writes a byte range at any alignment with the bytes that it has, so no sector may change."""
        first_sector, sector_count = self.choose_range("unaligned")
        if not (runs := await self.send_request("read", first_sector, sector_count)):
            return
        data, start, result = bytearray(), get_time(), "abandoned"
        for write_id, count in runs:
            data += payload.encode_sectors(write_id, first_sector + len(data) // SECTOR_SIZE, count)
        first_byte, end_byte = sorted(self.generator.sample(range(len(data) + 1), 2))
        data = bytes(data[first_byte:end_byte])
        command = "write" if any(data) else self.generator.choice(["write", "zero", "trim"])
        self.is_dirty, self.write_count = True, self.write_count + 1
        while connection := await self.get_connection():
            with contextlib.suppress(ConnectionError):
                attempt_start = get_time()
                error_code, _ = await connection.send_request(
                    command, first_sector * SECTOR_SIZE + first_byte, len(data), data * (command == "write")
                )
                if self.is_deadline_error(error_code, attempt_start):
                    continue
                result = "ok" if error_code == 0 else f"errno {error_code}"
                break
        self.has_failed |= result != "ok"
        self.history.record(
            "request",
            session=self.id,
            kind="zero",
            sector=first_sector,
            count=0,
            fua=False,
            write_id=0,
            start=start,
            result=result,
            runs=None,
            is_concurrent=False,
        )

    def start_flush(self):
        self.start_request("flush")

    def start_request(self, *arguments):
        task = asyncio.create_task(self.send_request(*arguments, is_concurrent=True))
        self.flush_tasks.add(task)
        task.add_done_callback(self.flush_tasks.discard)

    def choose_range(self, kind):
        generator = self.generator
        alignment = 1 if kind == "unaligned" or generator.random() < 0.1 else 8
        minimum, maximum = {
            "medium": (512, 4096),
            "large": (17 * SECTORS_PER_MIB, 32 * SECTORS_PER_MIB),
            "trim": (1, 2048),
            "large_trim": (SECTORS_PER_MIB, 24 * SECTORS_PER_MIB),
            "read": (1, 4096),
            "journal": (8, 40),
        }.get(kind, (1, 128))
        if kind == "large" and generator.random() < 0.3:
            minimum, maximum = 3 * SECTORS_PER_MIB, 16 * SECTORS_PER_MIB
        count = min(max(generator.randint(minimum, maximum) // alignment, 1) * alignment, self.sector_count)
        limit = self.sector_count - count
        if generator.random() < 0.05:
            return limit, count
        return generator.randint(
            0, min(limit, 2048) if generator.random() < 0.3 else limit
        ) // alignment * alignment, count

    async def run_guest(self):
        generator, profile_end = self.generator, 0
        profile_names = ["fsync", "fsync", "journal", "journal", "unflushed", "unflushed", "idle", "silent"] + (
            ["bulk"] * 5 if self.sector_count > 40 * SECTORS_PER_MIB else []
        )
        if generator.random() < 0.15:
            profile_names = ["read_only", "silent"]
        while not (self.has_failed or self.is_stopping):
            if self.is_verification_due:
                self.is_verification_due, is_dirty = False, self.is_dirty
                if await self.read_image():
                    totals = {"images_after_crashes": 1, "images_after_crashes_with_unflushed_writes": int(is_dirty)}
                    self.history.record("metrics", totals=totals)
                continue
            if get_time() < self.unflushed_end_time:
                is_large = "bulk" in profile_names and generator.random() < 0.1
                kind = "large" if is_large else generator.choice(["small", "small", "unaligned", "trim"])
                await self.send_request("trim" if kind == "trim" else "write", *self.choose_range(kind))
                await asyncio.sleep(0.3 if is_large else 0.02)
                continue
            if get_time() < self.commit_end_time:
                await self.send_request("write", *self.choose_range("journal"))
                self.commit_count += bool(await self.send_request("flush"))
                await asyncio.sleep(0.005)
                continue
            if get_time() > profile_end:
                if profile_end and generator.random() < 0.3:
                    await self.disconnect_temporarily()
                profile, profile_end = PROFILES[generator.choice(profile_names)], get_time() + generator.uniform(2, 8)
            kind = generator.choices(list(profile), list(profile.values()))[0]
            if kind == "flush" or kind == "empty_flush" and self.is_dirty:
                await self.send_request("flush")
            elif kind == "nothing":
                await self.get_connection()
                await asyncio.sleep(0.1)
            elif kind == "rewrite":
                await self.rewrite_bytes()
            elif kind == "whole_trim":
                await self.send_request("trim", 0, self.sector_count)
            elif kind == "reconnect":
                asyncio.get_running_loop().call_later(generator.uniform(0, 0.1), self.drop_connection)
            elif kind == "async_read":
                if len(self.flush_tasks) < 8:
                    self.start_request("read", *self.choose_range("read"))
            elif kind in ("async_flush", "empty_flush"):
                if len(self.flush_tasks) < 8:
                    self.start_flush()
            else:
                command = {"read": "read", "trim": generator.choice(["trim", "zero"]), "large_trim": "trim"}.get(
                    kind, "write"
                )
                is_fua = (
                    kind == "fua"
                    or command != "read"
                    and profile is not PROFILES["unflushed"]
                    and generator.random() < 0.03
                )
                await self.send_request(command, *self.choose_range(kind), is_fua, kind == "journal")
            await asyncio.sleep({"large": 1.2, "empty_flush": 0.05}.get(kind, generator.uniform(0, 0.02)))

    async def run_zombie(self):
        """Keeps flushing and reading on a superseded attachment until it fails or stays disconnected."""
        deadline = get_time() + ZOMBIE_DURATION
        for index in itertools.count():
            if index < 3 or index % 8 == 0:
                self.start_flush()
                self.start_request("read", *self.choose_range("journal"))
            await asyncio.sleep(0.25)
            is_disconnected = self.disconnected_at is not None and get_time() > self.disconnected_at + 8
            if get_time() > deadline or is_disconnected or self.has_failed and index >= 3 or self.is_closed:
                break
        await self.close()

    async def close(self):
        self.is_closed = self.is_stopping = True
        if self.connection:
            self.connection.close()
        await asyncio.gather(*self.flush_tasks, *filter(None, [self.guest_task]))
        if self.connection:
            self.connection.close()


class SplitSession(Session):
    """A guest that sends each write as concurrent requests, which are split at any sector and so share blocks."""

    async def transmit_request(
        self, connection: NbdConnection, kind: str, first_sector: int, sector_count: int, data: bytes, is_fua: bool
    ) -> tuple[int, bytes]:
        if kind in ("read", "flush") or sector_count > 4096:
            return await super().transmit_request(connection, kind, first_sector, sector_count, data, is_fua)
        bounds = sorted({0, sector_count, *(self.generator.randrange(sector_count) for _ in range(6))})
        parts = self.generator.sample(list(itertools.pairwise(bounds)), len(bounds) - 1)
        replies = await asyncio.gather(
            *(
                connection.send_request(
                    kind,
                    (first_sector + start) * SECTOR_SIZE,
                    (end - start) * SECTOR_SIZE,
                    data[start * SECTOR_SIZE : end * SECTOR_SIZE],
                    is_fua,
                )
                for start, end in parts
            ),
            return_exceptions=True,
        )
        if error := next((reply for reply in replies if isinstance(reply, Exception)), None):
            raise error
        return max(error_code for error_code, _ in replies), b""


class ScatteredSession(Session):
    """A guest on a scattered disk. Each recorded request is a batch of concurrent NBD requests, so it is not atomic."""

    size_factor = scatter.SIZE_FACTOR

    async def transmit_request(
        self, connection: NbdConnection, kind: str, first_sector: int, sector_count: int, data: bytes, is_fua: bool
    ) -> tuple[int, bytes]:
        if kind == "flush":
            return await connection.send_request(kind)
        if kind == "read" and sector_count == self.sector_count:
            return await self.read_physical_disk(connection)
        offsets = [scatter.get_physical_offset(sector) for sector in range(first_sector, first_sector + sector_count)]
        payloads = [
            data and data[index * SECTOR_SIZE : (index + 1) * SECTOR_SIZE] + scatter.PADDING
            for index in range(sector_count)
        ]
        replies = await connection.send_batch(kind, offsets, scatter.BLOCK_SIZE, payloads)
        return max(error_code for error_code, _ in replies), b"".join(
            scatter.extract_sectors(b"".join(block for _, block in replies))
        )

    async def read_physical_disk(self, connection: NbdConnection) -> tuple[int, bytes]:
        async def read_part(offset: int) -> tuple[int, list[bytes]]:
            error_code, data = await connection.send_request(
                "read", offset, min(8 * MIB, self.attachment["size"] - offset)
            )
            return error_code, scatter.extract_sectors(data)

        parts = await asyncio.gather(*map(read_part, range(0, self.attachment["size"], 8 * MIB)))
        return max(error_code for error_code, _ in parts), scatter.join_sectors(
            [sector for _, sectors in parts for sector in sectors]
        )

    async def read_image(self) -> Any:
        return await self.send_request("read", 0, self.sector_count)

    async def run_guest(self) -> None:
        """Writes and trims bursts of extents with a flush after each. A burst above 65,536 extents spills."""
        generator = self.generator
        sector, remaining_count = generator.randrange(self.sector_count), 0
        while not (self.has_failed or self.is_stopping):
            if remaining_count <= 0:
                await self.send_request("flush")
                await asyncio.sleep(generator.uniform(0, 1))
                remaining_count = generator.choice([20, 20, 2000, 10000, 40000, 90000, 90000, 160000])
            count = min(generator.randint(1, 1024), remaining_count, self.sector_count - sector)
            await self.send_request(generator.choices(["write", "trim", "zero"], [16, 3, 1])[0], sector, count)
            sector, remaining_count = (
                (sector + count + generator.choice([0, 0, 0, 200])) % self.sector_count,
                remaining_count - count,
            )
            if generator.random() < 0.02 and not self.has_failed:
                await self.send_request("read", generator.randrange(self.sector_count - 64), 64)


class Disk:
    def __init__(self, disk_id, name, size):
        self.id, self.name, self.size, self.snapshots = disk_id, name, size, []
        self.has_filler_snapshots = False
        # Every content version that a response had, oldest first, and the ids of the attachments that have ended.
        self.content_versions, self.ended_attachments = [], []
        # The `version` after each sleep.
        self.sleep_versions = []


class DiskClient:
    """Drives one disk at a time through wakes, guests and lifecycle operations."""

    session_class = Session
    max_operation_interval = 5.0
    short_deadline_share = 0.0

    def __init__(self, cluster, history, seed, index, is_large, max_session_duration):
        self.cluster, self.history, self.index, self.hosts = cluster, history, index, cluster.hosts
        self.max_session_duration, self.tenant = max_session_duration, tenants.choose_tenant(cluster, index)
        self.generator = random.Random(f"{seed}-client-{index}")
        self.initial_size = 66 * MIB + 512 if is_large else self.generator.choice([4, 8, 12]) * MIB
        self.disk, self.session, self.resized_at, self.unverified_forks = None, None, 0, []
        self.unflushed_refusal_count, self.fork_session = 0, None
        if self.session_class is Session and index % 3 == 1 and not is_large:
            self.session_class = SplitSession
        self.retired_disks, self.zombie_tasks, self.is_evacuation_requested, self.settled_at = [], [], False, 0

    def choose_host(self, excluded_host=None):
        hosts = [host for host in self.hosts if host is not excluded_host]
        healthy_hosts = [host for host in hosts if not host.is_faulted]
        return self.generator.choice(healthy_hosts if healthy_hosts and self.generator.random() < 0.8 else hosts)

    async def repeat_call(self, operation, disk, send_call, final_outcomes=(), excluded_host=None):
        """Repeats send_call(host, attempt_index) on random hosts. Returns (outcome, body, host, start)."""
        await asyncio.sleep(max(0, self.settled_at - get_time()))
        first_start = get_time()
        for attempt_index in itertools.count():
            host, start = self.choose_host(excluded_host), get_time()
            outcome, body = await send_call(host, attempt_index)
            if outcome != "not_sent":
                self.history.record(
                    "api",
                    operation=operation,
                    disk=disk.id,
                    tenant=self.tenant,
                    host=host.name,
                    start=start,
                    outcome=outcome,
                    message=None if outcome == "ok" or not body else body.get("message"),
                    body=body,
                )
            if outcome == "ok" and body and body.get("content_version"):
                disk.content_versions.append(body["content_version"])
            self.unflushed_refusal_count = (
                0 if outcome == "ok" else self.unflushed_refusal_count + (outcome == "unflushed_writes")
            )
            if outcome == "connection_lost":
                # docs/cli.md: a caller that gives up early must allow for a delayed request until its timeout.
                self.settled_at = start + API_TIMEOUT
            if outcome == "ok" or outcome in final_outcomes:
                return outcome, body, host, first_start
            await asyncio.sleep(self.generator.uniform(0.1, 0.5))

    async def repeat_request(self, operation, disk, method, path, body=None, final_outcomes=()):
        return await self.repeat_call(
            operation,
            disk,
            lambda host, _: host.call_api(method, path, body, deadline=self.choose_deadline()),
            final_outcomes,
        )

    def choose_deadline(self) -> float | None:
        return self.generator.uniform(0.02, 0.7) if self.generator.random() < self.short_deadline_share else None

    def allocate_disk(self, size, name=None):
        disk_id = self.history.allocate_id()
        return Disk(disk_id, name or f"disk-{self.index}-{disk_id}", size)

    async def create_disk(self, name=None):
        disk = self.allocate_disk(self.initial_size, name)
        request = {"size": disk.size * self.session_class.size_factor} | (
            {"tenant": self.tenant} if self.tenant else {}
        )
        await self.repeat_request("create", disk, "PUT", f"/v1/disks/{disk.name}", request)
        self.history.record(
            "create", disk=disk.id, name=disk.name, runs=[[0, disk.size // SECTOR_SIZE]], source="create"
        )
        return disk

    async def import_disk(self, name=None):
        disk, runs = self.allocate_disk(self.initial_size, name), []
        remaining_count = disk.size // SECTOR_SIZE
        while remaining_count:
            count = min(remaining_count, self.generator.randint(1, disk.size // SECTOR_SIZE // 6))
            runs.append([self.history.allocate_id() if self.generator.random() < 0.7 else 0, count])
            remaining_count -= count
        path = self.cluster.temporary_directory / f"import-{disk.id}.raw"
        payload.write_image_file(path, runs)
        flags = ["--raw", *(["--tenant", self.tenant] if self.tenant else [])]
        await self.repeat_call(
            "import",
            disk,
            lambda host, _: self.cluster.run_cli(host, "import", disk.name, str(path), *flags),
            ["already_exists"],
        )
        path.unlink()
        self.history.record("create", disk=disk.id, name=disk.name, runs=runs, source="import")
        return disk

    async def export_image(self, disk, snapshot_id=None):
        """Exports a snapshot, or the current content as an anonymous snapshot, and records the image."""
        path = self.cluster.temporary_directory / f"export-{self.history.allocate_id()}.raw"
        source = disk.name if snapshot_id is None else f"{disk.name}@s{snapshot_id}"
        *_, start = await self.repeat_call(
            "export" if snapshot_id is None else "export_snapshot",
            disk,
            lambda host, _: self.cluster.run_cli(host, "export", source, str(path), "--force"),
        )
        if snapshot_id is None:
            snapshot_id = self.history.allocate_id()
            self.history.record("snapshot", disk=disk.id, snapshot=snapshot_id, start=start, source="export")
        self.history.record("snapshot_image", disk=disk.id, snapshot=snapshot_id, runs=self.decode_export(path))
        # On a busy filesystem, removing a large image can block for tens of seconds.
        await asyncio.to_thread(path.unlink)

    def decode_export(self, path: Path) -> list[list[int]]:
        return payload.decode_file(path)

    async def create_filler_snapshots(self, disk: Disk) -> None:
        disk.has_filler_snapshots = True
        for first_index in range(0, FILLER_SNAPSHOT_COUNT, 10):
            await asyncio.gather(
                *(
                    self.repeat_request(
                        "snapshot",
                        disk,
                        "PUT",
                        f"/v1/disks/{disk.name}/snapshots/filler-{index}",
                        None,
                        ["already_exists"],
                    )
                    for index in range(first_index, first_index + 10)
                )
            )

    async def create_snapshot(self, disk):
        snapshot_id = self.history.allocate_id()
        _, body, _, start = await self.repeat_request(
            "snapshot", disk, "PUT", f"/v1/disks/{disk.name}/snapshots/s{snapshot_id}", None, ["already_exists"]
        )
        self.history.record(
            "snapshot",
            disk=disk.id,
            snapshot=snapshot_id,
            start=start,
            source="snapshot",
            content_version=body.get("content_version"),
        )
        disk.snapshots.append((snapshot_id, disk.size))

    async def fork_current_content(self, disk: Disk) -> None:
        """Forks disk without a snapshot. Up to two forks stay unread while their parent changes."""
        fork, snapshot_id = self.allocate_disk(disk.size), self.history.allocate_id()
        _, body, _, start = await self.repeat_request(
            "fork_current", disk, "POST", f"/v1/disks/{disk.name}/forks", {"name": fork.name}
        )
        self.history.record(
            "snapshot",
            disk=disk.id,
            snapshot=snapshot_id,
            start=start,
            source="fork",
            content_version=body["content_version"],
        )
        self.history.record("fork", disk=fork.id, name=fork.name, snapshot=snapshot_id, body=body)
        self.unverified_forks.append(fork)
        if len(self.unverified_forks) > self.index % 3:
            await self.verify_and_purge_fork(
                self.unverified_forks.pop(self.generator.randrange(len(self.unverified_forks)))
            )

    async def verify_and_purge_fork(self, fork: Disk) -> None:
        await self.export_image(fork)
        await self.repeat_request("delete", fork, "POST", f"/v1/disks/{fork.name}/purge", {}, ["not_found"])

    async def update_label(self, disk: Disk) -> None:
        value = str(self.history.allocate_id())
        *_, start = await self.repeat_request(
            "label", disk, "PATCH", f"/v1/disks/{disk.name}/labels", {"labels": {"counter": value}}
        )
        self.history.record("label", disk=disk.id, start=start, value=value)

    async def list_snapshots(self, disk: Disk) -> None:
        _, body, _, start = await self.repeat_request("list_snapshots", disk, "GET", f"/v1/disks/{disk.name}/snapshots")
        self.history.record(
            "snapshot_list",
            disk=disk.id,
            start=start,
            expected=[f"s{snapshot_id}" for snapshot_id, _ in disk.snapshots],
            actual=[snapshot["name"] for snapshot in body["snapshots"]],
        )

    async def send_probe(
        self, operation: str, disk: Disk, method: str, suffix: str, body: Any = None, host: Any = None, **options: Any
    ) -> tuple[str, Any]:
        """Sends one request without a retry."""
        host, start = host or self.choose_host(), get_time()
        outcome, response = await host.call_api(method, f"/v1/disks/{disk.name}{suffix}", body, **options)
        if outcome != "not_sent":
            self.history.record(
                "api",
                operation=operation,
                disk=disk.id,
                tenant=self.tenant,
                host=host.name,
                start=start,
                outcome=outcome,
                request=body,
                body=response,
                message=(response or {}).get("message"),
            )
        return outcome, response

    async def run_probes(self, disk: Disk, stop_event: asyncio.Event) -> None:
        """Sends requests that must not affect the guest or the content."""
        generator, tasks = random.Random(self.generator.random()), []
        while not stop_event.is_set():
            choice = generator.random()
            if choice < 0.55:
                probe = self.send_probe("status", disk, "GET", "")
            elif choice < 0.58:
                method, suffix, body = generator.choice(
                    [
                        ("POST", "/wake", {"force": True}),
                        ("POST", "/sleep?discard_unflushed=true", None),
                        ("DELETE", "?purge=true", None),
                    ]
                )
                probe = self.send_probe("unguarded_request", disk, method, suffix, body, preconditions={})
            elif choice < 0.64 and len(disk.sleep_versions) > 1:
                method, suffix, body = generator.choice(
                    [("POST", "/wake", {"force": True}), ("DELETE", "?purge=true", None)]
                )
                probe = self.send_probe(
                    "stale_version",
                    disk,
                    method,
                    suffix,
                    body,
                    preconditions={"wakedisk-if-version": disk.sleep_versions[-2]},
                )
            elif choice < 0.7:
                probe = self.send_probe("usage", disk, "GET", "/usage")
            elif choice < 0.85 and disk.ended_attachments:
                probe = self.send_probe(
                    "stale_sleep", disk, "POST", f"/sleep?attachment={generator.choice(disk.ended_attachments[-2:])}"
                )
            else:
                # Arrives after its deadline, as behind a partition. It is harmless if it runs.
                probe = self.send_probe(
                    "late_request", disk, "DELETE", "/snapshots/absent", timeout=2, delay=generator.uniform(2.5, 6)
                )
            tasks.append(asyncio.create_task(probe))
            await asyncio.sleep(generator.uniform(0.2, 1.5))
        self.zombie_tasks += tasks

    async def delete_snapshot(self, disk, snapshot):
        await self.repeat_request(
            "delete_snapshot", disk, "DELETE", f"/v1/disks/{disk.name}/snapshots/s{snapshot[0]}", None, ["not_found"]
        )
        disk.snapshots.remove(snapshot)

    async def resize_disk(self, disk):
        size = disk.size + self.generator.choice([512, 4096, 65536 + 1536, MIB])
        await self.repeat_request(
            "resize", disk, "PUT", f"/v1/disks/{disk.name}/size", {"size": size * self.session_class.size_factor}
        )
        disk.size, self.resized_at = size, get_time()
        self.history.record("resize", disk=disk.id, size=size)

    async def try_restore_while_awake(self, disk: Disk) -> bool:
        """Returns whether the disk was restored, which needs a takeover or a drain. Repeats an undecided restore after a sleep."""
        (snapshot_id, size), start = self.generator.choice(disk.snapshots), get_time()
        outcome, body = await self.send_probe("restore", disk, "POST", f"/snapshots/s{snapshot_id}/restore")
        refusals = ("conflict", "unflushed_writes", "not_sent")
        if outcome == "ok":
            disk.size = size
            self.history.record(
                "restore", disk=disk.id, snapshot=snapshot_id, body=body, start=start, session=self.session.id
            )
        elif outcome not in refusals:
            self.settled_at = start + API_TIMEOUT
            await self.sleep_disk(disk)
            await self.restore_snapshot(disk)
        return outcome not in refusals

    async def restore_snapshot(self, disk):
        snapshot_id, size = self.generator.choice(disk.snapshots)
        _, body, _, start = await self.repeat_request(
            "restore", disk, "POST", f"/v1/disks/{disk.name}/snapshots/s{snapshot_id}/restore"
        )
        disk.size = size
        self.history.record("restore", disk=disk.id, snapshot=snapshot_id, body=body, start=start)

    async def delete_disk(self, disk):
        query = "?purge=true" if self.generator.random() < 0.6 else ""
        await self.repeat_request("delete", disk, "DELETE", f"/v1/disks/{disk.name}{query}", None, ["not_found"])
        self.history.record("delete", disk=disk.id, is_purge=bool(query))

    async def delete_and_undelete(self, disk: Disk) -> bool:
        """Deletes disk, and undeletes it in a race with its retention or with a purge. Returns whether it exists again."""
        generator, path = self.generator, f"/v1/disks/{disk.name}"
        _, original, _, _ = await self.repeat_request("status", disk, "GET", path)
        *_, start = await self.repeat_request("delete", disk, "DELETE", path, None, ["not_found"])
        race, name = (
            generator.choice(["none", "retention", "purge"]),
            generator.choice([disk.name, f"renamed-{self.history.allocate_id()}"]),
        )

        async def purge_disk() -> str | None:
            await asyncio.sleep(generator.uniform(0, 0.9))
            return (
                (
                    await self.repeat_request(
                        "purge", disk, "DELETE", f"{path}?purge=true&id={original['id']}", None, ["not_found"]
                    )
                )[0]
                if race == "purge"
                else None
            )

        await asyncio.sleep(DELETE_RETENTION + generator.uniform(-1, 3) if race == "retention" else 0)
        undelete = self.repeat_request(
            "undelete", disk, "POST", f"{path}/undelete", {"name": name, "id": original["id"]}, ["not_found"]
        )
        (outcome, body, _, _), purge_outcome = await asyncio.gather(undelete, purge_disk())
        self.history.record(
            "undelete",
            disk=disk.id,
            start=start,
            race=race,
            outcome=outcome,
            purge_outcome=purge_outcome,
            retention=DELETE_RETENTION,
            is_same_disk=outcome != "ok"
            or all(
                body[field] == original[field] for field in ("id", "size", "generation", "labels", "content_version")
            ),
        )
        disk.name = name if outcome == "ok" else disk.name
        return outcome == "ok"

    async def create_fork(self, parent, snapshot):
        """Returns the fork, or None if the deletion of the snapshot won the race."""
        fork = self.allocate_disk(snapshot[1])
        path = f"/v1/disks/{parent.name}/snapshots/s{snapshot[0]}/forks"
        has_wake = self.generator.random() < 0.5
        request = {"name": fork.name} | ({"wake": {}} if has_wake else {})
        outcome, body, _, start = await self.repeat_request("fork", fork, "POST", path, request, ["not_found"])
        if outcome != "ok":
            return None
        self.history.record("fork", disk=fork.id, name=fork.name, snapshot=snapshot[0], body=body)
        if has_wake:
            self.fork_session = self.create_session(fork, body["attachment"], start)
            self.history.record("metrics", totals={"forks_with_wake": 1})
        return fork

    async def export_snapshots(self, disk):
        await asyncio.gather(*(self.export_image(disk, snapshot_id) for snapshot_id, _ in disk.snapshots))

    async def replace_with_fork(self):
        """Forks the sleeping disk, racing the deletion of the snapshot or of the parent."""
        parent, race = self.disk, self.generator.choice(["none", "delete_snapshot", "delete_parent", "delete_parent"])
        snapshot = self.generator.choice(parent.snapshots)
        if race != "none":
            await self.export_snapshots(parent)
        fork_task = asyncio.create_task(self.create_fork(parent, snapshot))
        await asyncio.wait([fork_task], timeout=self.generator.choice([self.generator.uniform(0, 0.6), 3]))
        if race == "delete_snapshot":
            await self.delete_snapshot(parent, snapshot)
        elif race == "delete_parent":
            await self.delete_disk(parent)
        fork = await fork_task
        if fork and race == "delete_parent":
            self.history.record("orphaned_fork", disk=fork.id)
        elif fork:
            self.retired_disks.append(parent)
        self.disk = fork or (await self.import_disk(parent.name) if race == "delete_parent" else parent)
        if len(self.retired_disks) > MAX_RETIRED_DISKS:
            retired_disk = self.retired_disks.pop(0)
            await asyncio.gather(self.export_snapshots(retired_disk), self.export_image(retired_disk))
            await self.delete_disk(retired_disk)

    async def run_background_operations(self, disk, stop_event):
        """Runs lifecycle operations on an awake disk, one at a time, until stop_event is set."""
        while True:
            try:
                return await asyncio.wait_for(
                    stop_event.wait(), self.generator.uniform(0.3, self.max_operation_interval)
                )
            except TimeoutError:
                pass
            choice = self.generator.random()
            if len(disk.snapshots) > MAX_SNAPSHOTS_PER_DISK:
                snapshot = self.generator.choice(disk.snapshots)
                await self.export_image(disk, snapshot[0])
                await self.delete_snapshot(disk, snapshot)
            elif self.index % 5 == 4 and len(disk.snapshots) > 1 and not disk.has_filler_snapshots:
                await self.create_filler_snapshots(disk)
            elif choice < 0.4:
                await self.create_snapshot(disk)
            elif choice < 0.55:
                await self.export_image(disk)
            elif choice < 0.65:
                await self.resize_disk(disk)
            elif choice < 0.78:
                await self.fork_current_content(disk)
            elif choice < 0.92:
                await self.update_label(disk)
            else:
                await self.list_snapshots(disk)

    async def wake_disk(self, disk, is_forced, excluded_host=None):
        protocol = {}
        if self.session_class is Session and self.generator.random() < self.cluster.file_share:
            protocol = {"protocol": "file", "write_cache": self.index % 4 == 0, "mappable": self.index % 4 == 2}

        async def send_wake(host, attempt_index):
            body = {"force": is_forced or attempt_index > 12, **protocol}
            # The previous release refuses this field.
            if attempt_index > 0 and self.unflushed_refusal_count > 0 and not self.cluster.has_old_release():
                body["discard_unflushed"] = True
            if self.generator.random() < 0.25:
                body["on"] = host.name if excluded_host or self.generator.random() < 0.5 else "auto"
                host = self.choose_host()
            if self.index % 4 == 3 and self.session_class is not ScatteredSession:
                body["limits"] = {"iops": 150 + self.index}
            outcome, response = await host.call_api(
                "POST", f"/v1/disks/{disk.name}/wake", body, deadline=self.choose_deadline()
            )
            return outcome, (response or {}) | {"request": body}

        _, attachment, _, start = await self.repeat_call("wake", disk, send_wake, (), excluded_host)
        return self.create_session(disk, attachment, start)

    def create_session(
        self, disk: Disk, attachment: dict[str, Any], start: float, content_version: str | None = None
    ) -> Session:
        host = next(host for host in self.hosts if host.name == attachment["host"])
        session = self.session_class(self.history, random.Random(self.generator.random()), attachment, host)
        session.is_write_through = bool(session.file_path) and self.index % 2 == 1
        self.history.record(
            "wake",
            disk=disk.id,
            session=session.id,
            host=host.name,
            start=start,
            attachment=attachment["id"],
            content_version=content_version,
            name=disk.name,
            is_scattered=self.session_class is not Session,
            path=session.file_path or attachment["socket_path"],
            epoch=attachment["epoch"],
            is_file=bool(session.file_path),
            is_write_through=session.is_write_through,
        )
        if self.session and self.session.attachment["id"] != attachment["id"]:
            disk.ended_attachments.append(self.session.attachment["id"])
        return session

    async def wake_conditionally(
        self, disk: Disk, is_forced: bool, excluded_host: Any = None
    ) -> tuple[str, Session | None]:
        """Sends one wake with a recent content version. Returns its outcome, and the session if it succeeded."""
        if not disk.content_versions:
            return "not_sent", None
        await asyncio.sleep(max(0, self.settled_at - get_time()))
        start, version = get_time(), self.generator.choice(disk.content_versions[-3:] + disk.content_versions[-1:] * 3)
        outcome, body = await self.send_probe(
            "wake",
            disk,
            "POST",
            "/wake",
            {"force": is_forced, "if_content_version": version},
            self.choose_host(excluded_host),
        )
        if outcome == "connection_lost":
            self.settled_at = start + API_TIMEOUT
        if outcome == "content_changed":
            self.history.record("content_changed", disk=disk.id, start=start, content_version=version)
        return outcome, self.create_session(disk, body, start, version) if outcome == "ok" else None

    async def sleep_disk(self, disk, session=None):
        """Sleeps disk. Only after an `unflushed_writes` or `busy` error, a repetition may add discard_unflushed."""
        has_attachment, is_discarding, start = bool(session) and self.generator.random() < 0.5, False, None

        async def send_sleep(host, _):
            parameters = [f"attachment={session.attachment['id']}"] if has_attachment else []
            parameters += ["discard_unflushed=true"] if is_discarding else []
            query = f"?{'&'.join(parameters)}" if parameters else ""
            outcome, body = await host.call_api(
                "POST", f"/v1/disks/{disk.name}/sleep{query}", deadline=self.choose_deadline()
            )
            return outcome, (body or {}) | {"request": {"discard_unflushed": is_discarding}}

        while True:
            outcome, body, _, attempt_start = await self.repeat_call(
                "sleep", disk, send_sleep, ["unflushed_writes", "busy"]
            )
            start = start or attempt_start
            if outcome == "unflushed_writes":
                is_discarding |= self.generator.random() < 0.3
                await asyncio.sleep(self.generator.uniform(0.1, 0.5))
            elif outcome == "busy":
                # The guest continues, which shows whether the refused sleep has ended it.
                await asyncio.sleep(self.generator.uniform(0.1, 0.5))
                if self.generator.random() < 0.4:
                    is_discarding = True
                else:
                    await self.session.close()
            elif body["state"] == "asleep":
                disk.sleep_versions += [body["version"]] if body.get("version") else []
                return self.history.record(
                    "sleep",
                    disk=disk.id,
                    start=start,
                    body=body,
                    has_attachment=has_attachment,
                    is_discarding=is_discarding,
                )
            else:
                self.history.record(
                    "ineffective_sleep", disk=disk.id, start=start, body=body, has_attachment=has_attachment
                )
                has_attachment, start = False, None

    async def wait_for_background_task(self, task: asyncio.Task) -> None:
        """Awaits task, and sleeps the disk if task keeps getting `unflushed_writes`."""
        while not (await asyncio.wait([task], timeout=0.1))[0]:
            if self.unflushed_refusal_count >= MAX_UNFLUSHED_REFUSALS:
                await self.sleep_disk(self.disk)
        await task

    async def wait_for_session(self, session, task, duration):
        """Waits until task ends, duration passes, evacuation is requested or the reconnection times out."""
        deadline, reconnect_timeout = get_time() + duration, self.generator.choice([1, 6, 12])
        while not task.done() and get_time() < deadline and not self.is_evacuation_requested:
            if session.disconnected_at is not None and get_time() > session.disconnected_at + reconnect_timeout:
                break
            await asyncio.wait([task], timeout=0.1)
        self.is_evacuation_requested = False

    async def open_session(self, disk, session, is_read_skipped=False):
        """Reads the whole disk, unless its content is determined. Returns whether the guest may write."""
        runs = None
        if not is_read_skipped:
            read_task = asyncio.create_task(session.read_image())
            await self.wait_for_session(session, read_task, 25)
            if not read_task.done():
                await session.close()
            if (runs := await read_task) is None:
                await session.close()
                return False
        self.history.record("open", disk=disk.id, session=session.id, runs=runs, size=session.size)
        return True

    def start_zombie(self, session):
        self.zombie_tasks.append(asyncio.create_task(session.run_zombie()))

    async def run_sleeping_operation(self):
        """Returns whether the disk's content is unchanged."""
        disk, choice = self.disk, self.generator.random()
        if self.generator.random() < 0.3:
            await asyncio.gather(self.export_snapshots(disk), self.export_image(disk))
            if not await self.delete_and_undelete(disk):
                self.disk = await self.create_disk(disk.name)
        elif choice < 0.25 and disk.snapshots:
            await self.restore_snapshot(disk)
        elif choice < 0.5 and disk.snapshots:
            await self.replace_with_fork()
        elif choice < 0.62:
            await asyncio.gather(self.export_snapshots(disk), self.export_image(disk))
            await self.delete_disk(disk)
            self.disk = await (self.import_disk if self.generator.random() < 0.75 else self.create_disk)(disk.name)
        else:
            if choice < 0.8:
                await (self.resize_disk if choice < 0.7 else self.create_snapshot)(disk)
            await asyncio.sleep(self.generator.uniform(0, 5))
            return True
        return False

    async def run(self, end_time):
        generator = self.generator
        self.disk = await (self.import_disk if self.index % 2 else self.create_disk)()
        session, is_read_skipped = await self.wake_disk(self.disk, False), False
        while True:
            self.session, self.is_evacuation_requested = session, False
            if not await self.open_session(self.disk, session, is_read_skipped):
                session = await self.wake_disk(self.disk, True, session.host)
                continue
            if get_time() > end_time:
                break
            session.guest_task, stop_event = asyncio.create_task(session.run_guest()), asyncio.Event()
            background_task = asyncio.create_task(self.run_background_operations(self.disk, stop_event))
            self.zombie_tasks.append(asyncio.create_task(self.run_probes(self.disk, stop_event)))
            await self.wait_for_session(
                session,
                session.guest_task,
                min(generator.uniform(0.1, 1) * self.max_session_duration, end_time - get_time() + 0.1),
            )
            stop_event.set()
            ending, is_read_skipped = (
                generator.choices(["force", "wake", "conditional", "sleep", "shutdown"], [3, 1, 2.5, 3, 3])[0],
                False,
            )
            if generator.random() < 0.25:
                await self.wait_for_background_task(background_task)
                if self.disk.snapshots and await self.try_restore_while_awake(self.disk):
                    self.start_zombie(session)
                    await asyncio.sleep(generator.uniform(0, 6))
                    session = await self.wake_disk(self.disk, False)
                    continue
            if ending in ("force", "wake", "conditional"):
                wake_start, next_session = get_time(), None
                if ending == "conditional":
                    outcome, next_session = await self.wake_conditionally(self.disk, True, session.host)
                    if outcome not in ("ok", "not_sent"):
                        # Shows whether the failed wake has ended the guest.
                        await self.wait_for_session(session, session.guest_task, 5)
                next_session = next_session or await self.wake_disk(self.disk, ending != "wake", session.host)
                self.start_zombie(session)
                # A concurrent resize may be ordered after this wake, whose attachment then has the old size.
                is_size_undetermined = not background_task.done() or self.resized_at > wake_start
                await self.wait_for_background_task(background_task)
                if next_session.size != self.disk.size and is_size_undetermined:
                    next_session = await self.wake_disk(self.disk, True, next_session.host)
                session = next_session
                continue
            if ending == "shutdown":
                session.is_stopping = True
                await asyncio.wait([session.guest_task], timeout=3)
                if session.guest_task.done() and generator.random() < 0.5:
                    session.start_flush()
                    await asyncio.wait(session.flush_tasks, timeout=3)
                    is_read_skipped = not session.is_dirty and not session.has_failed
            await self.sleep_disk(self.disk, session)
            self.start_zombie(session)
            await self.wait_for_background_task(background_task)
            is_read_skipped &= await self.run_sleeping_operation()
            session, self.fork_session = self.fork_session, None
            if not session and generator.random() < 0.7:
                session = (await self.wake_conditionally(self.disk, False))[1]
            session = session or await self.wake_disk(self.disk, False)
            is_read_skipped &= get_time() < end_time
        await session.close()
        await self.sleep_disk(self.disk)

    async def probe_liveness(self, disk: Disk) -> None:
        """Records the time that a wake, a write and a flush take after all faults have ended."""
        start = get_time()
        session = await self.wake_disk(disk, False)
        wake_seconds = get_time() - start
        is_open, start = await self.open_session(disk, session), get_time()
        is_flushed = is_open and await session.send_request("write", 0, 8) and await session.send_request("flush")
        self.history.record(
            "liveness", disk=disk.id, is_flushed=bool(is_flushed), seconds=round(wake_seconds + get_time() - start, 2)
        )
        await session.close()
        await self.sleep_disk(disk)

    async def verify_disks(self):
        """Records the liveness and the content of every remaining disk and snapshot."""
        self.is_evacuation_requested = False
        await asyncio.gather(*map(self.verify_and_purge_fork, self.unverified_forks))
        for disk in [self.disk, *self.retired_disks]:
            await self.probe_liveness(disk)
            await asyncio.gather(self.export_snapshots(disk), self.export_image(disk))


class ScatteredDiskClient(DiskClient):
    """Drives disks of 384 MiB with up to 98,304 extents."""

    session_class = ScatteredSession
    # Bounds the space that exported images take.
    export_slots = asyncio.Semaphore(3)

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.initial_size = scatter.SECTOR_COUNT * SECTOR_SIZE

    async def import_disk(self, name: str | None = None) -> Disk:
        return await self.create_disk(name)

    async def export_image(self, disk: Disk, snapshot_id: int | None = None) -> None:
        async with self.export_slots:
            await super().export_image(disk, snapshot_id)

    def decode_export(self, path: Path) -> list[list[int]]:
        with open(path, "rb") as image_file:
            sectors = [
                sector for data in iter(lambda: image_file.read(MIB), b"") for sector in scatter.extract_sectors(data)
            ]
        return payload.decode_runs(scatter.join_sectors(sectors), 0)
