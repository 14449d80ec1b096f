"""Reads descriptors and heads as docs/internals/formats.md specifies them, and lists the objects that GC must delete."""

import collections
import io
import struct
from dataclasses import dataclass
from typing import Any

from cluster import BUCKET, Cluster, Zone
from s3_client import S3Client

PREFIX = "cluster"
MAX_SEAL_SIZE = 24


@dataclass
class Descriptor:
    is_recovered: bool
    host_name: str
    members_by_group: dict[int, list[int]]
    server_urls_by_group: dict[int, list[str]]
    bucket_id: int


def decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value at offset, and the offset after it."""
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
        if data[offset - 1] < 0x80:
            return value, offset


def decode_message(data: bytes) -> dict[int, list[Any]]:
    """Returns the values of a protobuf message by tag."""
    fields: dict[int, list[Any]] = collections.defaultdict(list)
    offset = 0
    while offset < len(data):
        key, offset = decode_varint(data, offset)
        value, offset = decode_varint(data, offset) if key & 7 in (0, 2) else ({1: 8, 5: 4}[key & 7], offset)
        fields[key >> 3].append(data[offset : offset + value] if key & 7 else value)
        offset += value if key & 7 else 0
    return fields


def decompress_lz4(data: bytes) -> bytes:
    source, output = io.BytesIO(data), bytearray()

    def read_length(length: int) -> int:
        increment = 255 if length == 15 else 0
        while increment == 255:
            increment = source.read(1)[0]
            length += increment
        return length

    while token := source.read(1):
        output += source.read(read_length(token[0] >> 4))
        if distance := int.from_bytes(source.read(2), "little"):
            for _ in range(read_length(token[0] & 15) + 4):
                output.append(output[-distance])
    return bytes(output)


def decode_section(data: bytes) -> dict[int, list[Any]] | None:
    """Returns the message of an uncompressed or LZ4 section of version 2 to 6, and None for any other."""
    version, codec, _, length = struct.unpack_from("<BBII", data)
    stored = data[10 : 10 + length]
    return decode_message(decompress_lz4(stored) if codec else stored) if 2 <= version <= 6 and codec <= 1 else None


def connect_zone(zone: Zone) -> S3Client:
    return S3Client(zone.port, zone.bucket)


async def list_log_ids(cluster: Cluster) -> list[str]:
    """Returns the logs that have not been cleaned up."""
    return [key.rsplit("/", 1)[1] for key in await S3Client(cluster.store_port).list_keys(f"{PREFIX}/hosts/")]


async def read_descriptors(cluster: Cluster) -> dict[str, Descriptor]:
    """Returns the descriptors that have not been cleaned up, by log id."""
    s3, descriptors = S3Client(cluster.store_port), {}
    for log_id in await list_log_ids(cluster):
        data = await s3.send_request("GET", f"{PREFIX}/logs/{log_id}/descriptor")
        if data[0] != 1:
            fields = decode_section(data)
            assert fields, f"log_id={log_id}: unsupported section version={data[0]} codec={data[1]}"
            groups = {(group[1] or [0])[0]: list(group[2][0]) for group in map(decode_message, fields[21])}
            server_groups = {
                (group[1] or [0])[0]: [decode_message(member)[1][0].decode() for member in group[2]]
                for group in map(decode_message, fields[45])
            }
            bucket_id = int.from_bytes(b"".join(fields[47]), "big")
            descriptors[log_id] = Descriptor(bool(fields[5]), fields[9][0].decode(), groups, server_groups, bucket_id)
    return descriptors


async def find_degraded_zones(cluster: Cluster) -> set[Zone]:
    """Returns the zones that lack the marker of a lane group in an unrecovered log."""
    descriptors = await read_descriptors(cluster)
    keys = [set(await connect_zone(zone).list_keys("")) for zone in cluster.zones]
    return {
        cluster.zones[index]
        for log_id, descriptor in descriptors.items()
        if not descriptor.is_recovered
        for number, members in descriptor.members_by_group.items()
        for index in members
        if f"{BUCKET}/{PREFIX}/logs/{log_id}/group-{number:08x}" not in keys[index]
    }


async def list_incomplete_groups(cluster: Cluster) -> list[str]:
    """Returns the lane groups of unrecovered logs that do not have all three log stores as members."""
    return [
        f"log {log_id} group {number} members={members}"
        for log_id, descriptor in (await read_descriptors(cluster)).items()
        for number, members in descriptor.members_by_group.items()
        if not descriptor.is_recovered and members != [0, 1, 2]
    ]


async def read_run_sizes(cluster: Cluster, disk_name: str) -> dict[bytes, int]:
    """Returns the extent count of each run in the disk's head, by the run's directory location."""
    s3 = S3Client(cluster.store_port)
    keys = [key for key in await s3.list_keys(f"{PREFIX}/heads/{disk_name}/") if "/-" not in key]
    head = decode_section(await s3.send_request("GET", keys[-1])) if keys else None
    runs = map(decode_message, decode_message(head[13][0])[1]) if head and head[13] else []
    return {run[2][0]: (run[4] or [0])[0] for run in runs}


async def list_garbage(cluster: Cluster) -> tuple[list[str], list[str]]:
    """Returns the objects that must not remain once every disk is purged and every fault has ended.

    The second list has the commit objects that were created after their log's recovery. docs/lifecycle.md allows those
    20 minutes, which is longer than a run.
    """
    descriptors = await read_descriptors(cluster)
    active_logs = {log_id for log_id, descriptor in descriptors.items() if not descriptor.is_recovered}
    garbage = [f"unrecovered log {log_id}" for log_id in active_logs if len(active_logs) > len(cluster.hosts)]
    log_objects, recreated = await S3Client(cluster.store_port).list_objects(f"{PREFIX}/logs/"), []
    for s3 in [S3Client(cluster.store_port), *map(connect_zone, cluster.zones)]:
        for key, (size, modified_at) in (await s3.list_objects("")).items():
            _, directory, owner, *remainder = key.removeprefix(f"{BUCKET}/").split("/")
            is_commit_object = directory == "logs" and len(remainder) == 2 and size > MAX_SEAL_SIZE
            if (
                is_commit_object
                and owner not in active_logs
                and cluster.get_latest_creation_time(modified_at) >= log_objects[f"{PREFIX}/logs/{owner}/descriptor"][1]
            ):
                recreated.append(f"{s3.bucket}/{key}")
            elif (
                directory in ("packs", "pins", "snapshots")
                or (is_commit_object or directory == "hosts")
                and owner not in active_logs
            ):
                garbage.append(f"{s3.bucket}/{key}")
    return garbage, recreated
