"""K613: `usage` of a plain fork, and the billing total, always time out once a sibling is the start of a long chain of forks.

A base has two forks and is purged. One fork is replaced 200 times by a fork of itself, which is the documented chain of
short-lived forks. To attribute the base's packs, `usage` of the other fork walks the whole chain, one tombstone at a time.
The store then gets its standard latency. With --control, the fork is replaced twice.
"""

# requires: seconds=160

import os
import time

from harness import ApiError, AttachedClient, Cluster, run_reproduction
from s3_client import list_objects

DISK_SIZE = 1 << 20
GENERATION_COUNT = 200


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=0")
        host = cluster.start_host("host-1", store)
        host.send_request("PUT", "/v1/disks/base", {"size": DISK_SIZE})
        client = AttachedClient(host.send_request("POST", "/v1/disks/base/wake", {}))
        client.write_and_flush(0, os.urandom(DISK_SIZE))
        client.socket.close()
        host.send_request("POST", "/v1/disks/base/sleep")
        host.send_request("PUT", "/v1/disks/base/snapshots/v1")
        host.send_request("POST", "/v1/disks/base/snapshots/v1/forks", {"name": "vm-a"})
        (pin_of_a,) = list_objects(store, "pins/")
        host.send_request("POST", "/v1/disks/base/snapshots/v1/forks", {"name": "vm-b"})
        # The order of the pins is random. The chain starts at the fork whose pin is first.
        chain_name, plain_name = ("vm-a", "vm-b") if min(list_objects(store, "pins/")) == pin_of_a else ("vm-b", "vm-a")
        host.send_request("POST", "/v1/disks/base/purge", {})
        for generation in range(2 if is_control else GENERATION_COUNT):
            host.send_request("POST", f"/v1/disks/{chain_name}/forks", {"name": f"vm-step-{generation}"})
            host.send_request("POST", f"/v1/disks/{chain_name}/purge", {})
            chain_name = f"vm-step-{generation}"
        time.sleep(15)
        print(host.run_command("gc").strip())
        store.send_request("PUT", "/_control/settings", {})

        failures = []
        for path in [f"disks/{chain_name}/usage", f"disks/{plain_name}/usage", "usage?prefix=vm-"]:
            start_time = time.monotonic()
            try:
                outcome = f"stored_bytes={host.send_request('GET', '/v1/' + path)['stored_bytes']}"
            except ApiError as error:
                outcome = str(error)
                failures.append(path)
            print(f"GET /v1/{path}: {outcome} after {time.monotonic() - start_time:.1f} s", flush=True)
        return bool(
            failures
        ), f"{failures} failed on a healthy store with 2 live disks" if failures else "usage answered"


run_reproduction(find_bug)
