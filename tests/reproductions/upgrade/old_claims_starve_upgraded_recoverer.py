#!/usr/bin/env python3
"""B6, D7, M8: with log stores, an upgraded host must recover a crashed upgraded host, whatever hosts of 0.3.0 attempt.

The fleet follows CHANGELOG.md: two hosts are upgraded, and commands go to one of them. After the other has crashed, a control
plane repeats `wake --force --on old` every 3 s. With --control it waits until the disk is listed as asleep.
"""

from host_cluster import *

TIMEOUT_SECONDS = 45


def check_takeover(is_control):
    with Cluster() as cluster:
        cluster.add_host("old", True).start_process(binary=get_binary("WAKEDISK_LATEST_RELEASE_BINARY"))
        survivor, holder = [cluster.add_host(name, True).start_process() for name in ("survivor", "holder")]
        client = NbdClient(holder.wake_disk(holder.create_disk("disk")["name"]))
        time.sleep(6)
        client.write_data(0, b"A" * 4096)
        client.flush_disk()
        holder.stop_process(signal.SIGKILL)
        start, errors = time.monotonic(), []
        if is_control:
            is_asleep = lambda: survivor.require_response("GET", "/v1/disks/disk")["state"] == "asleep"
            wait_until(is_asleep, TIMEOUT_SECONDS, 0.5)
        while time.monotonic() < start + TIMEOUT_SECONDS:
            status, body = survivor.send_request("POST", "/v1/disks/disk/wake", {"force": True, "on": "old"})
            if status == 200:
                require_condition(NbdClient(body).read_data(0, 4096) == b"A" * 4096, "the flush was lost")
                return False, f"the disk woke after {time.monotonic() - start:.1f} s and {len(errors)} errors"
            errors.append(body["kind"])
            time.sleep(3)
        has_attempted = "recovering log" in survivor.read_log()
        return True, (
            f"the disk did not wake within {TIMEOUT_SECONDS} s: {len(errors)} errors of kind {set(errors)}; "
            f"the upgraded host {'attempted' if has_attempted else 'never attempted'} the takeover"
        )


run_scenario(check_takeover)
