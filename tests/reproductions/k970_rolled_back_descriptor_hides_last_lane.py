"""K970: a descriptor that is rolled back to before lanes were added hides their flushes from the takeover, unnoticed.

One unanswered commit makes the host add lanes, and its last commit is in one of them.
With `--control`, the restored version is from after that.
"""

import os
import re
import time

from deployment import Deployment
from harness import BLOCK_SIZE, NbdClient, run_reproduction, wait_until
from s3_client import list_objects, send_s3_request

INITIAL_LANE_COUNT = 32


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store", latency="5ms")
        holder = deployment.start_host("holder", store, "--checkpoint-interval=1h")
        (descriptor_key,) = (key for key in list_objects(store, "logs/") if key.endswith("/descriptor"))
        log_prefix = descriptor_key.removesuffix("descriptor")
        holder.run_command("create", "db", "--size=4M")
        guest, blocks = NbdClient(holder, "db", timeout=30), []

        def flush_block() -> None:
            blocks.append(os.urandom(BLOCK_SIZE))
            guest.write_and_flush((len(blocks) - 1) * BLOCK_SIZE, blocks[-1])

        def count_slots(first_lane: int, end_lane: int) -> int:
            matches = (re.search(r"/(\w\w)/\w{16}$", key) for key in list_objects(store, log_prefix))
            return sum(first_lane <= int(match[1], 16) < end_lane for match in matches if match)

        flush_block()
        time.sleep(2)
        old_descriptor = send_s3_request(store, "GET", descriptor_key)
        store.add_fault(1, kind="drop_request", client="holder", key_contains=f"{log_prefix}08/")
        for _ in range(10):
            flush_block()
        wait_until(lambda: holder.find_log_lines("adding lanes"), "additional lanes", 20)
        store.clear_faults()
        if is_control:
            old_descriptor = send_s3_request(store, "GET", descriptor_key)
        while not count_slots(INITIAL_LANE_COUNT, 256):
            flush_block()
        holder.kill_process()
        send_s3_request(store, "PUT", descriptor_key, old_descriptor)

        peer = deployment.start_host("peer", store)
        try:
            new_guest = NbdClient(peer, "db", "--force")
        except RuntimeError as error:
            return False, f"the wake was refused: {error}"
        is_lost = [new_guest.read_bytes(index * BLOCK_SIZE, BLOCK_SIZE) != data for index, data in enumerate(blocks)]
        fsck_status = peer.try_command("fsck").returncode
        return any(is_lost), f"the wake succeeded without {sum(is_lost)} of {len(blocks)} flushes, {fsck_status=}"


run_reproduction(find_bug)
