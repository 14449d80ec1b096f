#!/usr/bin/env python3
"""U6, U7 (K181): `wakedisk upgrade` must keep the guests or be refused if the container's supervisor runs it.

The supervisor is a subreaper below PID 1. It starts the daemon and the command, and exits with the daemon. PID 1 follows,
and the kernel kills the new process. In the control, the supervisor waits for all its children, including adopted ones.
Needs root.
"""

import json
import os
import subprocess
import sys

from api_cluster import Cluster, NbdClient, SetupError, call_api, run_check, wait_until

BLOCK_SIZE, BLOCK_COUNT, EXIT_TIMEOUT_SECONDS = 4096, 20, 20
SUPERVISOR_PROGRAM = """
import contextlib, ctypes, json, os, subprocess, sys, time
PR_SET_CHILD_SUBREAPER = 36
directory, mode, *command = sys.argv[1:]
def wait_for_file(name):
    while not os.path.exists(f"{directory}/{name}"):
        time.sleep(0.05)
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1) == 0
daemon = subprocess.Popen(command)
wait_for_file("start-upgrade")
with open(f"{directory}/upgrade.log", "w+") as log:
    status = subprocess.call([command[0], "upgrade", f"--socket-dir={directory}/host-1"], stdout=log, stderr=log)
    log.seek(0)
    with open(f"{directory}/result.tmp", "w") as file:
        json.dump([status, log.read()], file)
os.rename(f"{directory}/result.tmp", f"{directory}/result")
wait_for_file("writes-completed")
daemon.wait()
with contextlib.suppress(ChildProcessError):
    while mode == "wait-for-all":
        os.wait()
"""


def create_block(index):
    return (index + 1).to_bytes(8, "big") * (BLOCK_SIZE // 8)


def check_upgrade(is_control):
    with Cluster("--latency=20ms") as cluster:
        init_command = [
            "/usr/bin/unshare",
            "--pid",
            "--kill-child",
            "--mount-proc",
            "/bin/sh",
            "-c",
            '"$@"; exit',
            "sh",
        ]
        mode = "wait-for-all" if is_control else "wait-for-daemon"
        wrapper = [*init_command, sys.executable, "-c", SUPERVISOR_PROGRAM, cluster.directory, mode]
        container = cluster.start_host("host-1", wrapper=wrapper)
        call_api(container.url, "PUT", "/v1/disks/disk", {"size": 1 << 30})
        guest = NbdClient(call_api(container.url, "POST", "/v1/disks/disk/wake", {}))
        open(f"{cluster.directory}/start-upgrade", "w").close()
        wait_until(lambda: os.path.exists(f"{cluster.directory}/result"), 60, "upgrade exits")
        with open(f"{cluster.directory}/result") as file:
            status, output = json.load(file)
        if status != 0 and "PID namespace" not in output:
            raise SetupError(f"the upgrade failed for another reason: {output}")
        # The supervisor's exit is held back, so that a known number of unflushed writes precedes it.
        for index in range(BLOCK_COUNT):
            guest.write(index * BLOCK_SIZE, create_block(index))
        open(f"{cluster.directory}/writes-completed", "w").close()
        try:
            container.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            guest.flush()
            return False, f"upgrade exited with {status}, and the guest is still connected"
        peer = cluster.start_host("host-2")
        reader = NbdClient(call_api(peer.url, "POST", "/v1/disks/disk/wake", {"force": True}))
        lost_count = sum(
            reader.read(index * BLOCK_SIZE, BLOCK_SIZE) != create_block(index) for index in range(BLOCK_COUNT)
        )
        return True, (
            f"upgrade exited with {status}, the container ended, and {lost_count} of {BLOCK_COUNT} completed writes are lost"
        )


run_check(check_upgrade)
