#!/usr/bin/env python3
"""A1, A6, A10: a host that is cut off from the store answers `status` and `limit` for a disk that is awake elsewhere.

--control leaves the first holder connected to the store.
"""

import json
import signal
import time

from cluster_support import IS_CONTROL, Cluster, run_script, start_guest, wait_until


def check_former_holder():
    with Cluster(2) as cluster:
        old_host, new_host = cluster.hosts
        guest = start_guest(old_host, "disk")
        guest.write(0, b"\1" * 4096)
        guest.flush()
        if not IS_CONTROL:
            cluster.add_fault(1, kind="disconnect", client=old_host.name)
            old_host.send_signal(signal.SIGSTOP)
            wait_until(
                lambda: new_host.call_api("GET", "/v1/disks")["disks"][0]["state"] == "asleep",
                90,
                "the holder is taken over",
                0.5,
            )
            old_host.send_signal(signal.SIGCONT)
        new_host.call_api("POST", "/v1/disks/disk/wake", {"force": True})
        time.sleep(20)
        problems = []
        exit_status, output = cluster.run_command(old_host, "status", "disk", "--json")
        status = json.loads(output) if exit_status == 0 else {}
        if status.get("host") == old_host.name and not (status["stall_reason"] or status["failure"]):
            problems.append(f"status has state={status['state']} host={status['host']} stall_reason=null failure=null")
        exit_status, _ = cluster.run_command(old_host, "limit", "disk", "--iops", "10")
        limits = new_host.call_api("GET", "/v1/disks/disk")["export"]["limits"]
        if exit_status == 0 and limits["iops"] != 10:
            problems.append(f"`limit --iops 10` exited with 0, but the guest has limits={limits}")
        return bool(
            problems
        ), f"20 s after the wake on {new_host.name}: {'; '.join(problems) or 'the former holder gave no wrong answer'}"


run_script(check_former_holder)
