"""K610: a few chains of short-lived forks give GC more work than it does, so purged data accumulates.

Eight disks of 4 MiB are each replaced by their own fork every 2 s: fork and wake, purge the parent, write 256 KiB, sleep.
That is 4 purges per second with default settings and the standard store. After 120 s an unrelated disk is purged, and the
script waits 45 s for its pack to go. The bucket must then have at most three times the live data. With --control, each new disk is a fork of a fixed snapshot, at the same rate.
"""

# requires: seconds=180

import os
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import AttachedClient, Cluster, Server, poll_until, run_reproduction
from s3_client import list_objects

CHAIN_COUNT = 8
GENERATION_SECONDS = 2
LOAD_SECONDS = 120
PURGE_TIMEOUT = 45
DISK_SIZE = 4 << 20
WRITE_SIZE = 256 << 10


def write_and_sleep(host: Server, attachment: dict, offset: int, length: int) -> None:
    client = AttachedClient(attachment)
    client.write_and_flush(offset, os.urandom(length))
    client.socket.close()
    host.send_request("POST", f"/v1/disks/{attachment['disk']}/sleep")


def create_full_disk(host: Server, name: str) -> None:
    host.send_request("PUT", f"/v1/disks/{name}", {"size": DISK_SIZE})
    write_and_sleep(host, host.send_request("POST", f"/v1/disks/{name}/wake", {}), 0, DISK_SIZE)


def run_chain(host: Server, index: int, is_control: bool, is_stopped: threading.Event) -> None:
    name, generation = f"vm{index}-0", 0
    create_full_disk(host, name)
    while not is_stopped.is_set():
        start_time, generation = time.monotonic(), generation + 1
        source, fork_name = "base/snapshots/v1" if is_control else name, f"vm{index}-{generation}"
        attachment = host.send_request("POST", f"/v1/disks/{source}/forks", {"name": fork_name, "wake": {}})[
            "attachment"
        ]
        host.send_request("POST", f"/v1/disks/{name}/purge", {})
        write_and_sleep(host, attachment, random.randrange(0, DISK_SIZE, WRITE_SIZE), WRITE_SIZE)
        name = fork_name
        is_stopped.wait(start_time + GENERATION_SECONDS - time.monotonic())


def describe_state(host: Server, store: Server) -> str:
    examined_count = re.search(r"^wakedisk_gc_examined_disks_total (\d+)", host.run_command("metrics"), re.MULTILINE)[1]
    stored_size, tombstone_count = (
        sum(list_objects(store, "packs/").values()) >> 20,
        len(list_objects(store, "deleted/")),
    )
    return f"{stored_size} MiB stored, {tombstone_count} unfinished tombstones, {examined_count} examinations so far"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster, ThreadPoolExecutor(CHAIN_COUNT) as executor:
        store, is_stopped = cluster.start_store("store"), threading.Event()
        host = cluster.start_host("host-1", store)
        create_full_disk(host, "unrelated")
        (unrelated_key,) = list_objects(store, "packs/")
        create_full_disk(host, "base")
        host.send_request("PUT", "/v1/disks/base/snapshots/v1")
        chains = [executor.submit(run_chain, host, index, is_control, is_stopped) for index in range(CHAIN_COUNT)]
        try:
            for seconds in range(30, LOAD_SECONDS + 1, 30):
                time.sleep(30)
                print(f"{seconds} s: {describe_state(host, store)}", flush=True)
            host.send_request("POST", "/v1/disks/unrelated/purge", {})
            purge_time = time.monotonic()
            is_freed = poll_until(lambda: not list_objects(store, unrelated_key), PURGE_TIMEOUT, 1)
            observation = f"{time.monotonic() - purge_time:.0f} s; {describe_state(host, store)}"
            stored_bytes = sum(list_objects(store, "packs/").values())
        finally:
            is_stopped.set()
        for chain in chains:
            chain.result()
        if is_freed:
            return stored_bytes > 3 * (
                CHAIN_COUNT + 1
            ) * DISK_SIZE, f"the unrelated disk's pack was deleted after {observation}"
        return True, f"the unrelated disk's pack remains after {observation}"


run_reproduction(find_bug)
