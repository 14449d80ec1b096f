#!/usr/bin/env python3
"""R5: while the store leaves the PUT of a pack unanswered, `status` must say why the flush waits.

The guest writes 48 MiB and flushes. The host's other requests, such as heartbeats, succeed. docs/operation.md allows 8 s of
silence. The time counts from when the store has the first pack, or the host its first error.
--control answers the same PUTs with 500.
"""

import os
import threading
import time

from cluster_support import IS_CONTROL, MIB, Cluster, SetupError, run_script, start_guest, wait_until

# The documented 8 s, and the same tolerance as in throttled_stall_reported_late.py.
REPORT_TIMEOUT = 8.25
POLL_DURATION = 90


def check_stall_reason():
    with Cluster(1) as cluster:
        host = cluster.hosts[0]
        guest = start_guest(host, "disk")
        kind = "internal_error" if IS_CONTROL else "drop_response"
        cluster.add_fault(1, kind=kind, client=host.name, request_kind="put", key_contains="packs/")
        for offset in range(0, 48 * MIB, MIB):
            guest.write(offset, os.urandom(MIB))
        flush = threading.Thread(target=guest.flush, daemon=True)
        flush.start()

        def has_fault_started():
            if IS_CONTROL:
                return host.get_metric("store_failed_requests_total")
            return cluster.store.call_api("GET", "/_control/counters")["stored_bytes"] >= MIB

        wait_until(has_fault_started, 60, "the fault affects a PUT", interval=0.01)
        start, unreported_seconds, poll_count, unreported_count = time.monotonic(), 0, 0, 0
        while (seconds := time.monotonic() - start) < POLL_DURATION:
            is_unreported = host.call_api("GET", "/v1/disks/disk")["stall_reason"] is None
            is_healthy = host.call_api("GET", "/v1/host")["state"] == "healthy"
            if is_unreported or is_healthy or host.get_metric("stalled_disks") == 0:
                unreported_seconds, unreported_count = seconds, unreported_count + 1
            elif seconds > unreported_seconds + 5:
                break
            poll_count += 1
            time.sleep(0.05)
        if not flush.is_alive():
            raise SetupError("the flush ended during the fault")
        cluster.remove_faults()
        flush.join(90)
        return unreported_seconds > REPORT_TIMEOUT, (
            f"a PUT had been silent for {unreported_seconds:.2f} s while stall_reason was null, the host healthy or "
            f"stalled_disks 0 ({unreported_count} of {poll_count} polls)"
        )


run_script(check_stall_reason)
