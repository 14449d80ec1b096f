"""K80: in a copy of a running cluster's bucket, a disk wakes without flushes from before the copy began.

The copy reads the log's descriptor first, before a heartbeat has followed the flushes. The disk then sleeps, and
truncation deletes the slots before they are copied. With --control, the disk stays awake.
"""

# requires: seconds=30

import os
import re
from contextlib import suppress

from harness import (
    BLOCK_SIZE,
    AttachedClient,
    Cluster,
    NbdClient,
    Server,
    run_reproduction,
    skip_reproduction,
    wait_until,
)
from s3_client import list_objects, send_s3_request

FLUSH_COUNT = 5


def list_slots(store: Server) -> list[str]:
    return [key for key in list_objects(store, "logs/") if re.search(r"/\w{2}/\w{16}$", key)]


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms", "--bucket=wakedisk", "--bucket=copy")
        holder = cluster.start_host("holder", store)
        holder.run_command("create", "disk", "--size=1M")
        client = NbdClient(holder, "disk")
        (descriptor_key,) = [key for key in list_objects(store, "logs/") if key.endswith("descriptor")]
        first_keys = [*list_objects(store, "heads/"), descriptor_key]

        def copy_objects(keys: list[str]) -> None:
            for key in keys:
                with suppress(KeyError):
                    send_s3_request(store, "PUT", key, send_s3_request(store, "GET", key), bucket="copy")

        previous_descriptor = send_s3_request(store, "GET", descriptor_key)
        wait_until(lambda: send_s3_request(store, "GET", descriptor_key) != previous_descriptor, "a heartbeat")
        descriptor, data = send_s3_request(store, "GET", descriptor_key), os.urandom(BLOCK_SIZE)
        for index in range(FLUSH_COUNT):
            client.write_and_flush(index * BLOCK_SIZE, data)
        copy_objects(first_keys)
        if send_s3_request(store, "GET", descriptor_key, bucket="copy") != descriptor:
            skip_reproduction("the flushes and the copy took longer than one heartbeat interval")
        if not is_control:
            slot_keys = set(list_slots(store))
            holder.run_command("sleep", "disk")
            wait_until(lambda: slot_keys.isdisjoint(list_slots(store)), "the truncation of the log", 200)
        copy_objects(sorted(list_objects(store).keys() - first_keys))
        holder.kill_process()
        host = cluster.start_host("copy-host", store, "--store=s3://copy/test")
        response = host.try_request("POST", "/v1/disks/disk/wake", {"force": True})
        if response.kind == "damaged":
            return False, f"the wake was refused: {response.body['message']}"
        reader = AttachedClient(response.require_success())
        lost_count = sum(reader.read_bytes(index * BLOCK_SIZE, BLOCK_SIZE) != data for index in range(FLUSH_COUNT))
        return lost_count > 0, f"the disk lacks {lost_count} of the {FLUSH_COUNT} flushes from before the copy"


run_reproduction(find_bug)
