"""Log servers behind their relays, and a client that lists their streams."""

import asyncio
import json
import os
import random
import signal
import struct
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import inventory
from cluster import HOST_TOKEN_PREFIX, TOKEN, Cluster, Process, allocate_port, get_time

ZONE_COUNT = 3
CAPACITY = 160 << 20
SEGMENT_SIZE = 4 << 20
PROTOCOL_VERSION, LIST_STREAMS_REQUEST, STREAMS_RESPONSE = 1, 8, 5


@dataclass
class Stream:
    is_open: bool
    is_damaged: bool


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


async def exchange_frame(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, message: bytes) -> bytes:
    head = struct.pack("<Q", 0) + message
    writer.write(struct.pack("<III", len(message), 0, compute_crc32c(head)) + head)
    return await reader.readexactly(struct.unpack_from("<I", await reader.readexactly(20))[0])


class LogServer(Process):
    def __init__(self, cluster: Cluster, index: int) -> None:
        self.name, self.zone, self.cluster = f"server-{index}", f"zone-{index % ZONE_COUNT}", cluster
        self.port, self.relay_port, self.is_faulted = allocate_port(), allocate_port(), False
        self.url, self.upstream_port, self.modes = f"tcp://127.0.0.1:{self.relay_port}", self.port, {}
        self.data_path = cluster.temporary_directory / self.name / "segments"
        self.backup_path = cluster.temporary_directory / f"{self.name}.backup"
        arguments = [cluster.binary, "log-server", "--listen", f"127.0.0.1:{self.port}", "--zone", self.zone]
        arguments += ["--data-dir", str(self.data_path.parent), "--capacity", str(CAPACITY)]
        arguments += ["--token-file", str(cluster.write_token_file(self.name, TOKEN))]
        super().__init__(arguments, {"WAKEDISK_LOG_FORMAT": "json"}, cluster.output_directory / f"{self.name}.log")
        relay_path = Path(__file__).with_name("server_relay.py")
        self.relay = subprocess.Popen(
            [sys.executable, "-BS", relay_path, str(self.relay_port), HOST_TOKEN_PREFIX], stdin=subprocess.PIPE
        )
        self.configure_relay()

    def configure_relay(self) -> None:
        self.relay.stdin.write(json.dumps({"upstream_port": self.upstream_port, "modes": self.modes}).encode() + b"\n")
        self.relay.stdin.flush()

    def set_mode(self, host_names: list[str], mode: str) -> None:
        self.modes |= dict.fromkeys(host_names, mode)
        self.configure_relay()

    async def start_server(self) -> None:
        self.start()
        deadline = get_time() + 30
        while await self.list_streams(0) is None:
            assert self.is_running() and get_time() < deadline, f"{self.name} did not start: see {self.log_path}"
            await asyncio.sleep(0.02)

    def stop(self) -> None:
        self.kill()
        self.relay.kill()
        self.relay.wait()

    async def list_streams(self, bucket_id: int) -> dict[tuple[str, int], Stream] | None:
        """Returns the streams by log id and group number, or None if the server does not answer within 1 s."""
        writer, hello = None, bytes([PROTOCOL_VERSION, len(TOKEN)]) + TOKEN.encode()
        try:
            async with asyncio.timeout(1):
                reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
                await exchange_frame(reader, writer, hello)
                data = await exchange_frame(reader, writer, bytes([LIST_STREAMS_REQUEST]) + encode_varint(bucket_id))
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            return None
        finally:
            if writer:
                writer.close()
        assert data[:2] == bytes([0, STREAMS_RESPONSE]), f"{self.name} answered ListStreams with {data!r}"
        values, offset = [], 2
        while offset < len(data):
            value, offset = inventory.decode_varint(data, offset)
            values.append(value)
        rows = (values[index : index + 6] for index in range(1, len(values), 6))
        return {
            (f"{log_id:032x}", number): Stream(bool(is_open), bool(is_damaged))
            for _, log_id, number, _, is_open, is_damaged in rows
        }

    async def save_data(self) -> None:
        """Takes an atomic image of the data directory."""

        def copy_data() -> None:
            with open(self.backup_path, "w+b") as backup_file, open(self.data_path, "rb") as data_file:
                # Hosts replace a server that is stopped for a second, so the image is allocated beforehand.
                os.posix_fallocate(backup_file.fileno(), 0, CAPACITY)
                self.send_signal(signal.SIGSTOP)
                os.sendfile(backup_file.fileno(), data_file.fileno(), 0, CAPACITY)
                self.send_signal(signal.SIGCONT)

        await asyncio.to_thread(copy_data)

    def corrupt_data(self, generator: random.Random) -> None:
        """Overwrites parts of every segment that has data, and in a third of the cases of each copy of the catalog."""
        with open(self.data_path, "r+b") as data_file:
            for start in range(0, self.data_path.stat().st_size, SEGMENT_SIZE):
                if start >= 2 * SEGMENT_SIZE:
                    for _ in range(40):
                        offset = start + generator.randrange(SEGMENT_SIZE >> generator.randrange(1, 8))
                        os.pwrite(data_file.fileno(), generator.choice([b"\xff", bytes(4096)]), offset)
                elif generator.random() < 1 / 3:
                    os.pwrite(data_file.fileno(), generator.randbytes(8), start + 20)
            os.fsync(data_file.fileno())


async def start_log_servers(cluster: Cluster, server_count: int, log_server_share: float) -> None:
    cluster.log_servers = [LogServer(cluster, index) for index in range(server_count)]
    cluster.log_server_share = log_server_share
    await asyncio.gather(*(server.start_server() for server in cluster.log_servers))


async def list_groups(cluster: Cluster) -> set[tuple[str, int]]:
    """Returns the log id and number of each group that a descriptor lists."""
    descriptors = await inventory.read_descriptors(cluster)
    return {(log_id, number) for log_id, entry in descriptors.items() for number in entry.server_urls_by_group}


async def list_members(cluster: Cluster) -> list[tuple[LogServer, Stream | None]]:
    """Returns each member of a group that a takeover could need. Its stream is None if absent, or its server is silent."""
    descriptors, servers = await inventory.read_descriptors(cluster), {s.url: s for s in cluster.log_servers}
    bucket_id = max((descriptor.bucket_id for descriptor in descriptors.values()), default=0)
    listings = await asyncio.gather(*(server.list_streams(bucket_id) for server in servers.values()))
    streams_by_url = {url: streams or {} for url, streams in zip(servers, listings)}
    return [
        (servers[url], streams_by_url[url].get((log_id, number)))
        for log_id, descriptor in descriptors.items()
        if not descriptor.is_recovered
        for number, urls in descriptor.server_urls_by_group.items()
        for url in urls
    ]


async def list_incomplete_groups(cluster: Cluster) -> list[str]:
    """Returns the running hosts with log servers that lack exactly one group, with a continuous member in each zone."""
    descriptors = [entry for entry in (await inventory.read_descriptors(cluster)).values() if not entry.is_recovered]
    host_names = {host.name for host in cluster.hosts if "--log-server" in host.arguments}
    return [
        f"{descriptor.host_name} has the groups {descriptor.server_urls_by_group}"
        for descriptor in descriptors
        if descriptor.host_name in host_names
        and [len(urls) for urls in descriptor.server_urls_by_group.values()] != [ZONE_COUNT]
    ] + [
        f"{server.name} is a member with {stream}"
        for server, stream in await list_members(cluster)
        if not (stream and stream.is_open)
    ]


async def list_leaked_streams(cluster: Cluster) -> list[str]:
    """Returns the streams of logs that have been recovered."""
    descriptors = await inventory.read_descriptors(cluster)
    bucket_id = max((descriptor.bucket_id for descriptor in descriptors.values()), default=0)
    return [
        f"{server.name}/{log_id}/{number}"
        for server in cluster.log_servers
        for log_id, number in await server.list_streams(bucket_id) or {}
        if log_id not in descriptors or descriptors[log_id].is_recovered
    ]
