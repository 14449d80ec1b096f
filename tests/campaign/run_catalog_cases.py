"""Directed cases for the indexes, GC's queue and hedged PUTs. Each has one trigger, which --without-trigger omits."""

import argparse
import asyncio
import os
import sys
from typing import Any

from catalog_support import (
    API_TIMEOUT,
    DISK_SIZE,
    call_api,
    connect_guest,
    list_disk_objects,
    list_disks,
    list_names,
    require_success,
    run_cluster,
    wait_until_empty,
)
from cluster import Cluster, Host, get_time, wait_for_http

GC_INTERVAL = 5
COLLECTION_TIMEOUT = 6 * GC_INTERVAL
RETENTION = 60
PUT_DELAY = 12
# A host examines the object of a late copy after one interval. A PUT that is later than that is left to the audit.
LATE_PUT_GC_INTERVAL = 20


async def write_disk(host: Host, name: str, length: int = 1 << 16) -> None:
    """Wakes the disk, and flushes length bytes at its start. It stays awake."""
    connection = await connect_guest(await require_success(host, "POST", f"disks/{name}/wake"))
    assert (await connection.send_request("write", 0, length, os.urandom(length)))[0] == 0
    assert (await connection.send_request("flush"))[0] == 0
    connection.close()


async def create_written_disk(host: Host, name: str) -> None:
    await require_success(host, "PUT", f"disks/{name}", {"size": DISK_SIZE})
    await write_disk(host, name, 1 << 20)


async def kill_holder(holder: Host, survivor: Host, name: str) -> None:
    async def list_awake_disks() -> list[Any]:
        return [disk for disk in await list_disks(survivor) if disk["name"] == name and disk["state"] == "awake"]

    holder.destroy()
    assert not await wait_until_empty(list_awake_disks, 60), f"{holder.name} was not taken over"


async def delay_one_put(cluster: Cluster, key_part: str) -> None:
    kind = {"delayed_apply": {"delay_ms": PUT_DELAY * 1000}}
    fault = {"kind": kind, "request_kind": "put", "key_contains": key_part, "limit": 1}
    await cluster.control_store("PUT", "faults/1", fault)


async def expire_snapshot_after_takeover(cluster: Cluster, has_trigger: bool) -> Any:
    """A snapshot expires although the host of its idle disk has crashed."""
    holder, survivor = cluster.hosts
    # The takeover leaves the head unchanged only if the holder's log has no record of the disk.
    await create_written_disk(survivor, "disk")
    await require_success(survivor, "POST", "disks/disk/sleep")
    await require_success(holder, "POST", "disks/disk/snapshots", {"name": "v1", "expires_in_seconds": 30})
    await require_success(holder, "POST", "disks/disk/wake")
    await (
        kill_holder(holder, survivor, "disk") if has_trigger else require_success(holder, "POST", "disks/disk/sleep")
    )

    async def list_snapshots() -> list[Any]:
        return (await require_success(survivor, "GET", "disks/disk/snapshots"))["snapshots"]

    return await wait_until_empty(list_snapshots, 30 + COLLECTION_TIMEOUT)


async def expire_retained_successor(cluster: Cluster, has_trigger: bool) -> Any:
    """A deleted fork is collected at the end of its retention, although that of its parent ends during that time."""
    host = cluster.hosts[0]
    await create_written_disk(host, "base")
    await require_success(host, "POST", "disks/base/snapshots", {"name": "v1"})
    await require_success(host, "POST", "disks/base/sleep")
    await require_success(host, "POST", "disks/base/snapshots/v1/forks", {"name": "fork"})
    await write_disk(host, "fork")
    await require_success(host, "POST", "disks/fork/sleep")
    if has_trigger:
        await require_success(host, "DELETE", "disks/base")
        await asyncio.sleep(RETENTION / 3)
    await require_success(host, "DELETE", "disks/fork")
    start = get_time()
    await wait_until_empty(lambda: list_disks(host, "deleted-disks?"), 3 * RETENTION)
    duration = get_time() - start
    return f"retained for {duration:.0f} s" if not RETENTION - 1 < duration < RETENTION + COLLECTION_TIMEOUT else None


async def list_undeleted_disk_by_host(cluster: Cluster, has_trigger: bool) -> Any:
    """`list --host` agrees with `list` about a disk that was taken over, deleted and undeleted under another name."""
    holder, survivor = cluster.hosts
    await create_written_disk(holder, "disk")
    await kill_holder(holder, survivor, "disk")
    await require_success(survivor, "POST", "disks/disk/delete?discard_unflushed=true")
    await require_success(survivor, "POST", "disks/disk/undelete", {"name": "renamed" if has_trigger else "disk"})
    disks = [disk for disk in await list_disks(survivor) if (disk["last_holder"] or {}).get("reason") == "takeover"]
    listed_names = [disk["name"] for disk in await list_disks(survivor, f"disks?host={holder.name}")]
    return [disk for disk in disks if disk["name"] not in listed_names]


async def purge_fork_with_late_put(cluster: Cluster, key_part: str | None) -> Any:
    """Runs a short-lived fork, and purges it and its parent. One PUT to a key with key_part arrives after that."""
    host = cluster.hosts[0]
    await create_written_disk(host, "base")
    await require_success(host, "POST", "disks/base/snapshots", {"name": "v1"})
    await require_success(host, "POST", "disks/base/sleep")
    if key_part:
        await delay_one_put(cluster, key_part)
    start = get_time()
    await require_success(host, "POST", "disks/base/snapshots/v1/forks", {"name": "fork"})
    await write_disk(host, "fork")
    await require_success(host, "POST", "disks/fork/sleep")
    await asyncio.gather(*(require_success(host, "POST", f"disks/{name}/purge") for name in ("fork", "base")))
    await asyncio.sleep(start + PUT_DELAY + 5 - get_time())
    if keys := await wait_until_empty(lambda: list_disk_objects(cluster), COLLECTION_TIMEOUT):
        outcome, report = await cluster.run_cli(host, "fsck", timeout=60)
        return {"keys": keys, "list_names": sorted(await list_names(host)), "fsck": (outcome, report)}
    return None


async def delay_live_entry(cluster: Cluster, has_trigger: bool) -> Any:
    return await purge_fork_with_late_put(cluster, "live/fork/" if has_trigger else None)


async def delay_pin(cluster: Cluster, has_trigger: bool) -> Any:
    return await purge_fork_with_late_put(cluster, "pins/" if has_trigger else None)


async def delay_pack(cluster: Cluster, has_trigger: bool) -> Any:
    return await purge_fork_with_late_put(cluster, "packs/" if has_trigger else None)


async def delay_head(cluster: Cluster, has_trigger: bool) -> Any:
    return await purge_fork_with_late_put(cluster, "heads/fork/" if has_trigger else None)


async def wake_replaced_disk(cluster: Cluster, has_trigger: bool) -> Any:
    """A host that has just put a disk to sleep wakes the disk that has its name now."""
    first, second = cluster.hosts
    await cluster.control_store("PUT", "settings", {"latency": "10ms..40ms"})
    mismatches = []
    for _ in range(5):
        await call_api(first, "PUT", "disks/disk", {"size": DISK_SIZE})
        await write_disk(first, "disk")
        expected = await require_success(first, "POST", "disks/disk/sleep")
        if has_trigger:
            await require_success(second, "POST", "disks/disk/purge")
            expected = await require_success(second, "PUT", "disks/disk", {"size": expected["size"] + 4096})
        attachment = await require_success(first, "POST", "disks/disk/wake")
        mismatches += [attachment] if attachment["size"] != expected["size"] else []
    return mismatches


async def kill_host_after_deletions(cluster: Cluster, has_trigger: bool) -> Any:
    """Another host collects the disks whose purge and deletion a host has acknowledged just before its crash."""
    host, survivor = cluster.hosts
    for name in ("purged", "deleted"):
        await create_written_disk(host, name)
        await require_success(host, "POST", f"disks/{name}/sleep")
    start = get_time()
    await asyncio.gather(
        *(require_success(host, "DELETE", f"disks/{path}") for path in ("purged?purge=true", "deleted"))
    )
    if has_trigger:
        host.destroy()
    await wait_until_empty(lambda: list_disks(survivor, "deleted-disks?"), RETENTION + COLLECTION_TIMEOUT)
    if get_time() < start + RETENTION:
        return f"retained for only {get_time() - start:.0f} s"
    return await wait_until_empty(lambda: list_disk_objects(cluster), COLLECTION_TIMEOUT)


async def finalize_many_disks(cluster: Cluster, has_trigger: bool) -> Any:
    """After a `finalize` that divides its scan, and is interrupted, listings have every disk of the previous release."""
    await cluster.control_store("PUT", "settings", {"latency": "0", "write_rate": 0, "read_rate": 0})
    names = [f"{stem}{index}{suffix}" for stem in ("vm", "A.") for index in range(1000) for suffix in ("", "-1", ".z")]
    permits = asyncio.Semaphore(16)

    async def prepare_name(index: int, name: str) -> None:
        suffixes = [[None], [None, "?purge=true"], [None, ""], [None, "?purge=true", None], [None, "", None]][index % 5]
        async with permits:
            for suffix in suffixes:
                request = (
                    ("PUT", f"disks/{name}", {"size": 4096}) if suffix is None else ("DELETE", f"disks/{name}{suffix}")
                )
                await require_success(cluster.hosts[0], *request)

    await asyncio.gather(*map(prepare_name, range(len(names)), names))
    for host in cluster.hosts:
        host.child.terminate()
        await host.wait_for_exit(60)
        host.starts_old_release = False
        host.start()
        await wait_for_http(host.port, "/healthz")
    first, second = cluster.hosts
    if has_trigger:
        task = asyncio.create_task(cluster.run_cli(first, "finalize", timeout=API_TIMEOUT))
        await asyncio.sleep(0.5)
        first.destroy()
        assert (await task)[0] != "ok", "the first finalize ended before its host was killed"
    outcome, report = await cluster.run_cli(second, "finalize", timeout=5 * API_TIMEOUT)
    assert outcome == "ok", f"finalize: {report}"
    live_names = {name for index, name in enumerate(names) if index % 5 in (0, 3, 4)}
    deleted_names = {name for index, name in enumerate(names) if index % 5 in (2, 4)}
    differences = {
        "list": live_names ^ {disk["name"] for disk in await list_disks(second)},
        "list-names": live_names ^ await list_names(second),
        "list-deleted": deleted_names ^ {disk["name"] for disk in await list_disks(second, "deleted-disks?")},
    }
    return {command: difference for command, difference in differences.items() if difference}


async def finalize_without_old_hosts(cluster: Cluster, has_trigger: bool) -> Any:
    """`finalize` waits for the guests of a crashed and a stopped host of the previous release, which `drain` finds."""
    crashed, stopped = cluster.hosts
    survivor = await cluster.add_host("survivor", ["--cache-size", "96M"])
    for host in (crashed, stopped):
        await create_written_disk(host, f"{host.name}-written")
        await require_success(host, "PUT", f"disks/{host.name}-idle", {"size": DISK_SIZE})
        await require_success(host, "POST", f"disks/{host.name}-idle/wake")
    stopped.child.terminate()
    await stopped.wait_for_exit(60)
    await kill_holder(crashed, survivor, f"{crashed.name}-idle")
    if has_trigger and (await cluster.run_cli(survivor, "finalize", timeout=API_TIMEOUT))[0] == "ok":
        return "finalize succeeded beside waiting guests of the previous release"
    listings = [await list_disks(survivor, f"disks?host={host.name}") for host in (crashed, stopped)]
    results = [{disk["name"] for disk in disks} for disks in listings]
    for host in (crashed, stopped):
        host.starts_old_release = False
        host.start()
        await wait_for_http(host.port, "/healthz")
        report = await require_success(host, "POST", f"hosts/{host.name}/drain?discard_unflushed=true")
        results.append(set(report["slept_disks"]))
    outcome, report = await cluster.run_cli(survivor, "finalize", timeout=API_TIMEOUT)
    assert outcome == "ok", f"finalize: {report}"
    expected = [{f"{host.name}-written", f"{host.name}-idle"} for host in (crashed, stopped)] * 2
    return results if results != expected else None


CASES = {
    case.__name__: case
    for case in (
        expire_snapshot_after_takeover,
        expire_retained_successor,
        list_undeleted_disk_by_host,
        delay_live_entry,
        delay_pin,
        delay_pack,
        delay_head,
        wake_replaced_disk,
        kill_host_after_deletions,
        finalize_many_disks,
        finalize_without_old_hosts,
    )
}


async def run_case(name: str, has_trigger: bool, output_directory: str) -> Any:
    is_upgrade = CASES[name] in (finalize_many_disks, finalize_without_old_hosts)
    gc_interval = LATE_PUT_GC_INTERVAL if name.startswith("delay_") else GC_INTERVAL
    flags = [] if is_upgrade else [f"--gc-interval={gc_interval}s", f"--delete-retention={RETENTION}s"]
    async with run_cluster(f"{output_directory}/{name}", 2, flags, is_upgrade) as cluster:
        return await CASES[name](cluster, has_trigger)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--without-trigger", action="store_true")
    parser.add_argument("--output-directory", default="results/catalog-cases")
    arguments = parser.parse_args()
    failure_count = 0
    for name in arguments.cases:
        violation = asyncio.run(run_case(name, not arguments.without_trigger, arguments.output_directory))
        print(f"{name}: FAILED {violation}" if violation else f"{name}: passed", flush=True)
        failure_count += bool(violation)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
