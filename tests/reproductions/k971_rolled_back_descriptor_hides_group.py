"""K971: a descriptor that is rolled back to before a log server's restart hides the later flushes, unnoticed.

With `--control`, the restored version is from after that restart.
"""

import os
import signal
import time

from deployment import Deployment
from harness import BLOCK_SIZE, NbdClient, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members
from s3_client import list_objects, send_s3_request


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, servers = deployment.start_store("store"), start_log_servers(deployment, "--capacity=160M")
        flags = format_server_flags(servers)
        holder = deployment.start_host("holder", store, *flags, "--checkpoint-interval=1h")
        (descriptor_key,) = (key for key in list_objects(store, "logs/") if key.endswith("/descriptor"))
        wait_for_members(holder)
        holder.run_command("create", "db", "--size=4M")
        guest, blocks = NbdClient(holder, "db", timeout=30), []

        def flush_blocks(block_count: int) -> None:
            """Returns once a heartbeat has followed the flushes."""
            for _ in range(block_count):
                blocks.append(os.urandom(BLOCK_SIZE))
                guest.write_and_flush((len(blocks) - 1) * BLOCK_SIZE, blocks[-1])
            time.sleep(2)

        flush_blocks(10)
        old_descriptor = send_s3_request(store, "GET", descriptor_key)
        servers[0].stop_process(signal.SIGKILL)
        flush_blocks(5)
        servers[0].start_process()
        time.sleep(6)
        wait_for_members(holder)
        if is_control:
            old_descriptor = send_s3_request(store, "GET", descriptor_key)
        flush_blocks(50)
        holder.kill_process()
        send_s3_request(store, "PUT", descriptor_key, old_descriptor)

        peer = deployment.start_host("peer", store, *flags)
        try:
            new_guest = NbdClient(peer, "db", "--force")
        except RuntimeError as error:
            return False, f"the wake was refused: {error}"
        is_lost = [new_guest.read_bytes(index * BLOCK_SIZE, BLOCK_SIZE) != data for index, data in enumerate(blocks)]
        fsck_status = peer.try_command("fsck").returncode
        return any(is_lost), f"the wake succeeded without {sum(is_lost)} of {len(blocks)} flushes, {fsck_status=}"


run_reproduction(find_bug)
