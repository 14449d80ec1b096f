#!/usr/bin/env python3
"""D7, A2 (K328): a host whose requests fail keeps its disks for 10 s, but only for 2 s during an upgrade.

The store throttles the host's heartbeats and head PUTs, and `wakedisk upgrade` starts. All the host's requests then fail for 5 s,
and a peer gets a wake without force. --control omits the upgrade.
"""

import os
import re
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, run_script, start_guest, wait_until


def read_store(cluster, path):
    url = f"http://127.0.0.1:{cluster.store.port}/wakedisk{path}"
    command = [
        "curl",
        "-sSf",
        "--noproxy",
        "*",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        "test:wakedisk-secret",
    ]
    return subprocess.check_output([*command, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", url])


def find_log_id(cluster, host):
    log_ids = re.findall(r"<Key>cluster/hosts/(\w+)</Key>", read_store(cluster, "?list-type=2").decode())
    return next(
        log_id for log_id in log_ids if host.name.encode() in read_store(cluster, f"/cluster/logs/{log_id}/descriptor")
    )


def check_upgrade(cluster_class=Cluster):
    with cluster_class(3) as cluster:
        host, *peers = cluster.hosts
        start_guest(host, "disk").write(0, os.urandom(4096))
        time.sleep(4)
        log_id = find_log_id(cluster, host)
        for number, key in enumerate([f"logs/{log_id}/descriptor", "heads/"], 1):
            cluster.add_fault(number, kind="slow_down", client=host.name, request_kind="put", key_contains=key)
        if not IS_CONTROL:
            command = cluster.start_command(host, "upgrade")
            wait_until(lambda: "drain state changed" in host.log_path.read_text(), 20, "the hand-over has begun")
        cluster.add_fault(3, kind="internal_error", client=host.name)
        time.sleep(5)
        is_taken_over = any("heartbeat is unchanged" in peer.log_path.read_text() for peer in peers)
        wake_status = peers[0].send_request("POST", "/v1/disks/disk/wake")[0]
        cluster.remove_faults()
        if not IS_CONTROL:
            command.communicate(timeout=40)
        return is_taken_over, f"after 5 s of failed requests, {is_taken_over=} and {wake_status=}"


if __name__ == "__main__":
    run_script(check_upgrade)
