"""K353: `--request-deadline` does not apply to the guests that an upgrade has paused.

An outage of the store begins while `wakedisk upgrade` moves the disks. Each guest then sends one flush. --control has
the outage without an upgrade.
"""

# requires: seconds=45

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, NbdClient, run_reproduction, wait_until

DISK_COUNT, DEADLINE_SECONDS, OUTAGE_SECONDS = 20, 2, 20


def measure_flush(client: NbdClient) -> float:
    """Returns the seconds until the flush is answered, with or without an error."""
    start_time = time.monotonic()
    try:
        client.flush_writes()
    except OSError as error:
        if "NBD command" not in str(error):
            raise
    return time.monotonic() - start_time


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(DISK_COUNT) as executor, Cluster() as cluster:
        store = cluster.start_store("store", "--latency=200ms")
        host = cluster.start_host("host", store, f"--request-deadline={DEADLINE_SECONDS}s")

        def open_disk(index: int) -> NbdClient:
            host.run_command("create", f"disk-{index}", "--size=16M")
            return NbdClient(host, f"disk-{index}", timeout=120)

        clients = list(executor.map(open_disk, range(DISK_COUNT)))
        if not is_control:
            host.spawn_command("upgrade", "--socket-dir", cluster.socket_directory / "host")
            wait_until(lambda: host.find_log_lines("drain state changed"), "the start of the hand-over")
        store.add_fault(1, kind="disconnect")
        time.sleep(1)
        results = executor.map(measure_flush, clients)
        time.sleep(OUTAGE_SECONDS)
        store.clear_faults()
        durations = list(results)
        late_count = sum(duration > 3 * DEADLINE_SECONDS for duration in durations)
        return late_count > 0, (
            f"{late_count} of {DISK_COUNT} flushes exceeded the deadline of {DEADLINE_SECONDS} s; "
            f"the slowest was answered after {max(durations):.1f} s"
        )


run_reproduction(find_bug)
