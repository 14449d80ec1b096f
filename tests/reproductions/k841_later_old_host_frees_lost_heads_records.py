"""K841: the reservation of a refused `create` makes a takeover by release 0.5.0 discard a lost head's flushes.

The head of an awake disk is deleted, a `create` of its name is refused, and the holder is killed. A host of 0.5.0, which
has started after the `create`, takes it over, and the head is put back. With `--control`, no `create` is sent.
"""

import os
import time

from deployment import Deployment
from harness import BLOCK_SIZE, MIB, AttachedClient, NbdClient, find_release_binary, run_reproduction, wait_until
from s3_client import list_objects, send_s3_request

OLD_BINARY = find_release_binary("0.5.0")


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as cluster:
        store = cluster.start_store("store", latency="5ms..20ms")
        holder, other_host = cluster.start_host("holder", store), cluster.start_host("other", store)
        holder.run_command("create", "db", "--size=8M")
        client, block = NbdClient(holder, "db"), os.urandom(BLOCK_SIZE)
        client.write_and_flush(0, block)
        (head_key,) = list_objects(store, "heads/db/")
        head = send_s3_request(store, "GET", head_key)
        send_s3_request(store, "DELETE", head_key)
        if (
            not is_control
            and (kind := other_host.try_request("PUT", "/v1/disks/db", {"size": 8 * MIB}).kind) != "damaged"
        ):
            raise RuntimeError(f"create returned {kind}, expected damaged")
        old_host = cluster.start_host("old", store, binary=OLD_BINARY)
        # That leaves the takeover to the host of 0.5.0.
        other_host.stop_process()
        time.sleep(3)
        holder.kill_process()
        wait_until(lambda: old_host.find_log_lines("recovered log"), "the takeover")
        time.sleep(10)

        send_s3_request(store, "PUT", head_key, head)
        new_host = cluster.start_host("new", store)
        response = new_host.try_request("POST", "/v1/disks/db/wake", {"force": True})
        if response.kind != "ok":
            output = new_host.try_command("accept-checkpoint", "db", "--discard-flushes").stdout
            is_intact = NbdClient(new_host, "db", "--force").read_bytes(0, BLOCK_SIZE) == block
            return True, f"wake: {response.body}; accept-checkpoint: {output!r}; the flush survives: {is_intact}"
        is_intact = AttachedClient(response.body).read_bytes(0, BLOCK_SIZE) == block
        return not is_intact, f"the wake succeeded; the flush survives: {is_intact}"


if __name__ == "__main__":
    run_reproduction(find_bug)
