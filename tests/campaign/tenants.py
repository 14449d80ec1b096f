"""A key store with two tenants, and the faults of their keys."""

import asyncio
import os
import random
from collections.abc import Awaitable

from cluster import Cluster, Process, allocate_port, wait_for_http
from s3_client import S3Client

KEY_BUCKET = "keys"
# It has few disks, so that a recoverer often has none of them, and therefore lacks the key in memory too.
LOST_KEY_TENANT = "tenant-0"
ROTATED_KEY_TENANT = "tenant-1"


def choose_tenant(cluster: Cluster, client_index: int) -> str | None:
    tenants = [LOST_KEY_TENANT, ROTATED_KEY_TENANT, ROTATED_KEY_TENANT, None, None, None, ROTATED_KEY_TENANT]
    return tenants[client_index % len(tenants)] if cluster.key_store else None


async def start_key_store(cluster: Cluster) -> None:
    """Must precede the start of the hosts."""
    cluster.key_store_port = port = allocate_port()
    arguments = [cluster.binary, "dev-store", "--listen", f"127.0.0.1:{port}", "--bucket", KEY_BUCKET]
    cluster.key_store = Process(arguments, {}, cluster.output_directory / "key-store.log")
    cluster.key_store.start()
    master_key_path = cluster.temporary_directory / "master-key"
    master_key_path.write_text(os.urandom(32).hex())
    cluster.common_flags += ["--key-store", f"s3://{KEY_BUCKET}", "--key-store-endpoint", f"http://127.0.0.1:{port}"]
    cluster.common_flags += ["--master-key-file", str(master_key_path)]
    await wait_for_http(port, "/_control/settings")


async def create_tenants(cluster: Cluster) -> None:
    for name in (LOST_KEY_TENANT, ROTATED_KEY_TENANT):
        outcome, body = await cluster.run_cli(cluster.hosts[0], "tenant", "create", name, timeout=30)
        assert outcome == "ok", f"tenant create name={name}: {body}"


async def remove_key(cluster: Cluster, generator: random.Random, host_fault: Awaitable[None]) -> None:
    """Deletes the record of LOST_KEY_TENANT, and restores it a few seconds after host_fault."""
    s3, key = S3Client(cluster.key_store_port, KEY_BUCKET), f"tenants/{LOST_KEY_TENANT}"
    record = await s3.send_request("GET", key)
    await s3.send_request("DELETE", key)
    await host_fault
    await asyncio.sleep(generator.uniform(0, 6))
    await s3.send_request("PUT", key, record)
