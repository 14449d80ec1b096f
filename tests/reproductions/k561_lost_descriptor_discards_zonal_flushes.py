"""K561: after the loss of a log's descriptor, `accept-checkpoint` discards flushes that all three log stores still have.

The host that runs it has the same log stores, and does not search them. With `--control`, the descriptor is put back first.
"""

# requires: seconds=30

import os

from deployment import Deployment
from harness import BLOCK_SIZE, NbdClient, run_reproduction, wait_until
from s3_client import list_objects, send_s3_request

FLUSH_COUNT = 20


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        # The main bucket is slower than the log stores, so that the holder commits to those.
        store = deployment.start_store("store", latency="100ms")
        zones = [deployment.start_store(f"zone-{index}", "--bucket=log") for index in range(3)]
        flags = [flag for zone in zones for flag in ("--log-store=s3://log", f"--log-store-endpoint={zone.url}")]
        holder = deployment.start_host("holder", store, *flags)
        wait_until(lambda: holder.get_metric("log_store_usable") == 3, "3 usable log stores", 180)
        holder.run_command("create", "db", "--size=1M")
        guest, blocks = NbdClient(holder, "db"), [os.urandom(BLOCK_SIZE) for _ in range(FLUSH_COUNT)]
        for index, block in enumerate(blocks):
            guest.write_and_flush(index * BLOCK_SIZE, block)
        holder.kill_process()
        for key in list_objects(store, "logs/"):
            if key.endswith("/descriptor"):
                descriptor = send_s3_request(store, "GET", key)
                send_s3_request(store, "DELETE", key)
                if is_control:
                    send_s3_request(store, "PUT", key, descriptor)

        other = deployment.start_host("other", store, *flags)

        def try_recovery() -> bool:
            other.try_command("accept-checkpoint", "db", "--discard-flushes")
            return other.try_command("wake", "db", "--force").returncode == 0

        wait_until(try_recovery, "a successful wake of db", 180)
        reader = NbdClient(other, "db")
        lost_count = sum(
            reader.read_bytes(index * BLOCK_SIZE, BLOCK_SIZE) != block for index, block in enumerate(blocks)
        )
        return lost_count > 0, f"{lost_count} of {FLUSH_COUNT} flushes are lost"


run_reproduction(find_bug)
