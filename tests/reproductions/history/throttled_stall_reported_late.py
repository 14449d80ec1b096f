#!/usr/bin/env python3
"""R5: docs/operation.md shows a host as `stalled` while a store request "has been throttled for 8 s".

Each host has one guest read whose pack GETs get 503 SlowDown. The time counts from when the host's own metric
shows the first throttled response. --control answers the same GETs with 500.
"""

import os
import threading
import time

from cluster_support import IS_CONTROL, Cluster, Guest, SetupError, run_script, start_guest, wait_until

HOST_COUNT = 5
# The documented 8 s, and a tolerance for the response's transfer.
REPORT_TIMEOUT = 8.25


def check_report_times():
    with Cluster(HOST_COUNT + 1) as cluster:
        writer_host, *read_hosts = cluster.hosts
        readers, unreported_durations = {}, {}
        for index, host in enumerate(read_hosts):
            start_guest(writer_host, host.name).write(0, os.urandom(4096))
            writer_host.call_api("POST", f"/v1/disks/{host.name}/sleep")
            kind = "internal_error" if IS_CONTROL else "slow_down"
            cluster.add_fault(index + 1, kind=kind, client=host.name, request_kind="get", key_contains="packs/")

        def measure_report_time(host):
            guest = Guest(host.call_api("POST", f"/v1/disks/{host.name}/wake"))
            readers[host.name] = threading.Thread(target=guest.read, args=(0, 4096), daemon=True)
            readers[host.name].start()
            metric = "store_failed_requests_total" if IS_CONTROL else "store_throttled_requests_total"
            wait_until(lambda: host.get_metric(metric), 10, f"{metric} is above 0", interval=0.01)
            start, duration = time.monotonic(), 0
            while (elapsed := time.monotonic() - start) < 14:
                # Until the failure is persistent, the state alternates with the outcome of the host's latest request.
                if host.call_api("GET", "/v1/host")["state"] == "healthy":
                    duration = elapsed
                time.sleep(0.05)
            unreported_durations[host.name] = round(duration, 2)

        threads = [threading.Thread(target=measure_report_time, args=(host,)) for host in read_hosts]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if len(unreported_durations) < HOST_COUNT or not all(reader.is_alive() for reader in readers.values()):
            raise SetupError("a measurement failed, or a guest read ended during the fault")
        cluster.remove_faults()
        for reader in readers.values():
            reader.join(30)
        return max(
            unreported_durations.values()
        ) > REPORT_TIMEOUT, f"seconds from the first error to each host's last healthy state: {unreported_durations}"


run_script(check_report_times)
