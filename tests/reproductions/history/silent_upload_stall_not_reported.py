#!/usr/bin/env python3
"""R5: while the store leaves the PUT of a pack unanswered, `status` must say why the flush waits.

The guest writes 48 MiB and flushes. The host's other requests, such as heartbeats, succeed.
--control answers the same PUTs with 500.
"""

import os
import threading
import time

from cluster_support import IS_CONTROL, MIB, Cluster, SetupError, run_script, start_guest

REPORT_TIMEOUT = 30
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
        start, unreported_seconds, poll_count, unreported_count = time.monotonic(), 0, 0, 0
        while (seconds := time.monotonic() - start) < POLL_DURATION:
            is_unreported = host.call_api("GET", "/v1/disks/disk")["stall_reason"] is None
            is_healthy = host.call_api("GET", "/v1/host")["state"] == "healthy"
            if is_unreported and is_healthy and host.get_metric("stalled_disks") == 0:
                unreported_seconds, unreported_count = seconds, unreported_count + 1
            elif seconds > unreported_seconds + 5:
                break
            poll_count += 1
            time.sleep(0.23)
        if not flush.is_alive():
            raise SetupError("the flush ended during the fault")
        cluster.remove_faults()
        flush.join(90)
        return unreported_seconds > REPORT_TIMEOUT, (
            f"a flush had waited {unreported_seconds:.0f} s while stall_reason was null, the host healthy and "
            f"stalled_disks 0 ({unreported_count} of {poll_count} polls)"
        )


run_script(check_stall_reason)
