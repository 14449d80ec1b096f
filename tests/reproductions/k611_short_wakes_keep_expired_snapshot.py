"""K611: a snapshot never expires while its disk has short wakes.

GC drops the entry of an expiry if the disk is awake when it is due, and that of a sleep if the disk has woken since. The
holder collects only after its head has changed, or after `--gc-interval`. So nobody examines a disk whose wakes and
sleeps are each shorter than that interval. With --control, the disk stays asleep after its first wake.
"""

# requires: seconds=130

import os
import time

from harness import BLOCK_SIZE, NBD_WRITE, Cluster, NbdClient, run_reproduction

GC_INTERVAL_SECONDS, EXPIRY_SECONDS, AWAKE_SECONDS, ASLEEP_SECONDS, CYCLE_COUNT = 15, 6, 10, 3, 9


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms")
        host = cluster.start_host("a", store, f"--gc-interval={GC_INTERVAL_SECONDS}s")
        host.run_command("create", "db", "--size=16M")
        # The holder of a disk's first wake knows its packs, and collects it at the sleep.
        NbdClient(host, "db").write_and_flush(0, os.urandom(BLOCK_SIZE))
        host.run_command("sleep", "db")
        time.sleep(ASLEEP_SECONDS)
        host.run_command("snapshot", "create", "db@temporary", f"--expires-in={EXPIRY_SECONDS}s")
        expiry_time = time.monotonic() + EXPIRY_SECONDS
        for cycle_index in range(CYCLE_COUNT):
            if is_control and cycle_index > 0:
                time.sleep(AWAKE_SECONDS)
            else:
                NbdClient(host, "db").send_command(NBD_WRITE, 0, BLOCK_SIZE, os.urandom(BLOCK_SIZE))
                time.sleep(AWAKE_SECONDS)
                host.run_command("sleep", "db")
            time.sleep(ASLEEP_SECONDS)
            overdue_seconds = time.monotonic() - expiry_time
            if "temporary" not in host.run_command("snapshot", "list", "db"):
                return False, f"the snapshot was gone {overdue_seconds:.0f} s after its expiry"
        return (
            True,
            f"the snapshot exists {overdue_seconds:.0f} s after its expiry, with --gc-interval={GC_INTERVAL_SECONDS}s",
        )


run_reproduction(find_bug)
