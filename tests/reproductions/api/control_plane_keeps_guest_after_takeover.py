#!/usr/bin/env python3
"""examples/control_plane.py does not stop the guest of a host that was taken over, so `vmm start` has no effect.

Only the host process is killed. Its guest still runs, on a socket that nobody serves. `--control` ends the guest too.
"""

import json
import os
import subprocess
import sys

from api_cluster import TENANT_TOKEN, Cluster, call_api, run_check, stop_process, wait_until

PROGRAM = os.environ.get("WAKEDISK_CONTROL_PLANE", "examples/control_plane.py")
VMM_SCRIPT = """#!/bin/sh
if [ "$1" = stop ]; then rm -f "$0.running"; elif [ ! -e "$0.running" ]; then cat >"$0.running"; fi
"""


def check_recovery(is_control):
    with Cluster() as cluster:
        hosts = {name: cluster.start_host(name) for name in ["host-1", "host-2"]}
        url, vmm_path, log_path = hosts["host-1"].url, f"{cluster.directory}/vmm", f"{cluster.directory}/events"
        with open(vmm_path, "w") as file:
            file.write(VMM_SCRIPT)
        os.chmod(vmm_path, 0o700)
        cluster.run_cli(url, "create", "base", "--size", "1G")
        cluster.run_cli(url, "snapshot", "create", "base@v1")
        command = [sys.executable, PROGRAM, "--api", ",".join(host.url for host in hosts.values()), "--vmm", vmm_path]
        environment = {"WAKEDISK_TOKEN": TENANT_TOKEN, "PATH": os.environ["PATH"]}
        subprocess.run([*command, "start", "team-a.agent", "--base", "base@v1"], env=environment, check=True)
        stop_process(hosts.pop(call_api(url, "GET", "/v1/disks/team-a.agent")["host"]))
        if is_control:
            os.remove(f"{vmm_path}.running")
        with open(log_path, "w") as log:
            arguments = [*command, "supervise", "--interval-seconds", "1"]
            cluster.processes.append(subprocess.Popen(arguments, env=environment, stdout=log))
        wait_until(lambda: '"recovered"' in open(log_path).read(), 90, "the agent is recovered")
        with open(f"{vmm_path}.running") as file:
            guest_host = json.load(file)["host"]
        return guest_host not in hosts, f"the disk is awake on {list(hosts)}, and its guest runs on {guest_host}"


run_check(check_recovery)
