#!/usr/bin/env python3
"""D4: with `--request-deadline`, a request fails after that time while the store is down, also during an upgrade.

The outage begins while `wakedisk upgrade` moves the disks. Each guest then sends one flush. --control has the outage without
an upgrade.
"""

from host_cluster import *

DISK_COUNT, DEADLINE_SECONDS, OUTAGE_SECONDS = 20, 2, 20


def measure_flush(client):
    """Returns the seconds until the flush is answered, with or without an error."""
    start = time.monotonic()
    try:
        client.flush_disk()
    except OSError as error:
        require_condition("NBD command" in str(error), f"the flush was not answered: {error!r}")
    return time.monotonic() - start


def check_deadline(is_control):
    with Cluster("--latency=200ms") as cluster:
        host = cluster.add_host("a", request_deadline=f"{DEADLINE_SECONDS}s").start_process()
        open_client = lambda name: NbdClient(host.wake_disk(host.create_disk(name)["name"]), timeout=90)
        calls = [BackgroundCall(lambda index=index: open_client(f"disk-{index}")) for index in range(DISK_COUNT)]
        clients = [call.join() or call.result for call in calls]
        if not is_control:
            upgrade = host.spawn_upgrade()
            wait_for_transfer_start(host)
        cluster.set_fault(1, "disconnect")
        time.sleep(1)
        calls = [BackgroundCall(lambda client=client: measure_flush(client)) for client in clients]
        time.sleep(OUTAGE_SECONDS)
        cluster.clear_faults()
        durations = [call.join() or call.result for call in calls]
        require_condition(all(isinstance(duration, float) for duration in durations), str(durations))
        if not is_control:
            require_condition(host.finish_upgrade(upgrade)[0] == 0, "the upgrade failed")
        late_count = sum(duration > 3 * DEADLINE_SECONDS for duration in durations)
        return late_count > 0, (
            f"{late_count} of {DISK_COUNT} flushes exceeded the deadline of {DEADLINE_SECONDS} s; "
            f"the slowest was answered after {max(durations):.1f} s"
        )


run_scenario(check_deadline)
