#!/usr/bin/env python3
"""U2: the disks whose resumption a drain refused must be resumed once that drain is undone.

The store fails the requests for heads, so the resumptions outlast the start, and the drain times out. --control sends no drain.
"""

from host_cluster import *

# With this limit, 8 disks are resumed at a time.
PREFIX, DISK_COUNT = ("prlimit", "--nofile=1024"), 12


def check_resumption(is_control):
    with Cluster() as cluster:
        host = cluster.add_host("a").start_process()
        names = [host.wake_disk(host.create_disk(f"disk-{index}")["name"])["disk"] for index in range(DISK_COUNT)]
        require_condition(host.stop_process(), "the daemon did not stop")
        host.pin_port()
        cluster.set_fault(1, "internal_error", key_contains="heads/disk-")
        host.start_process(prefix=PREFIX)
        if not is_control:
            host.run_command("drain", "--timeout", "2s")
        cluster.clear_faults()
        if not is_control:
            require_condition(wait_until(lambda: "was not resumed" in host.read_log(), 30), "no resumption was refused")
            host.require_response("DELETE", "/v1/host/drain")

        def list_suspended():
            return [name for name in names if host.require_response("GET", f"/v1/disks/{name}")["state"] == "suspended"]

        wait_until(lambda: not list_suspended(), 15, 0.5)
        suspended = list_suspended()
        return bool(suspended), f"{len(suspended)} of {DISK_COUNT} disks stay suspended on a healthy host"


run_scenario(check_resumption)
