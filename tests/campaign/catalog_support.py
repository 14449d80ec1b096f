"""API calls and bucket listings for the tests of the indexes and of GC's queue."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from cluster import Cluster, Host, get_time, send_http
from nbd_client import NbdConnection
from s3_client import S3Client

DISK_SIZE = 4 << 20
API_TIMEOUT = 60
# Every object under these prefixes belongs to a disk that has not been collected.
DISK_PREFIXES = ("packs/", "pins/", "snapshots/", "live/", "deleted/")


@contextlib.asynccontextmanager
async def run_cluster(
    output_directory: str, host_count: int, flags: list[str], is_old_release: bool = False
) -> AsyncIterator[Cluster]:
    cluster = Cluster("dev-store", output_directory)
    try:
        await cluster.start_store()
        for index in range(host_count):
            await cluster.add_host(f"host-{index}", ["--cache-size", "96M", *flags], is_old_release=is_old_release)
        yield cluster
    finally:
        cluster.stop()


async def call_api(host: Host, method: str, path: str, body: Any = None) -> tuple[str, Any]:
    """Like Host.call_api, but repeats a request that was not sent to a running host."""
    while (result := await host.call_api(method, f"/v1/{path}", body, API_TIMEOUT))[0] == "not_sent":
        if not host.list_running_children():
            break
        await asyncio.sleep(0.2)
    return result


async def require_success(host: Host, method: str, path: str, body: Any = None) -> Any:
    outcome, response = await call_api(host, method, path, body)
    assert outcome == "ok", f"{method} {path} body={body} on {host.name}: outcome={outcome} response={response}"
    return response


async def list_disks(host: Host, path: str = "disks?limit=1000") -> list[dict[str, Any]]:
    """Follows next_after from path, which ends in a query string."""
    disks, after = [], ""
    while True:
        page = await require_success(host, "GET", path + after)
        assert not page.get("damaged_names"), f"GET {path}: damaged_names={page['damaged_names']}"
        disks += page["disks"]
        if page["next_after"] is None:
            return disks
        after = f"&after={page['next_after']}"


async def list_names(host: Host) -> set[str]:
    headers, deadline = {"Authorization": f"Bearer {host.token}"}, get_time() + API_TIMEOUT
    # A host runs at most four of these requests.
    while (response := await send_http(host.port, "GET", "/v1/disk-names", None, headers))[0] == 503:
        assert get_time() < deadline, f"GET disk-names: {response[2]!r}"
        await asyncio.sleep(0.2)
    lines = [json.loads(line) for line in response[2].splitlines()]
    assert "finished" in lines[-1], f"GET disk-names ended with {lines[-1]}"
    return {name for line in lines for batch in line.values() for name in batch["names"]}


async def list_disk_objects(cluster: Cluster, prefixes: tuple[str, ...] = DISK_PREFIXES) -> list[str]:
    client = S3Client(cluster.store_port)
    return [key for prefix in prefixes for key in await client.list_keys(f"cluster/{prefix}")]


async def connect_guest(attachment: dict[str, Any]) -> NbdConnection:
    return await NbdConnection.connect(attachment["socket_path"], attachment["disk"])


async def wait_until_empty(read_items: Callable[[], Awaitable[Any]], timeout: float) -> Any:
    """Returns the last result of read_items, which is not empty only after timeout seconds."""
    deadline = get_time() + timeout
    while (items := await read_items()) and get_time() < deadline:
        await asyncio.sleep(1)
    return items
