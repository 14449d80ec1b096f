#!/usr/bin/env python3
"""U5 (K378): `drain HOST --discard-unflushed` must fail or end the attachments of an earlier process of 0.3.0 at another address.

The earlier process has crashed, or with --suspended has stopped gracefully and lost its socket-dir, as in a reboot.
With --control the host restarts at the same address.
"""

from host_cluster import *


def check_drain(is_control):
    binary = get_binary("WAKEDISK_LATEST_RELEASE_BINARY")
    with Cluster() as cluster:
        upgraded_host = cluster.add_host("upgraded").start_process()
        host = cluster.add_host("drained").start_process(binary=binary)
        host.wake_disk(host.create_disk("disk")["name"])
        time.sleep(3)
        host.stop_process(signal.SIGTERM if "--suspended" in sys.argv else signal.SIGKILL)
        shutil.rmtree(host.socket_directory)
        if is_control:
            host.pin_port()
        host.start_process(binary=binary)
        exit_status, output = upgraded_host.run_command("drain", "drained", "--discard-unflushed")
        if exit_status != 0 and "unknown query parameter" in output:
            # The refusal of K351. Its documented workaround must end the attachment instead.
            require_condition(upgraded_host.run_command("drain", "drained")[0] == 0, "the plain drain failed")
            # The sleep fails until the earlier process has been taken over.
            is_asleep = wait_until(
                lambda: upgraded_host.run_command("sleep", "disk", "--discard-unflushed")[0] == 0, 60, 1
            )
            require_condition(is_asleep, "the sleep failed for 60 s")
        else:
            require_condition(exit_status == 0, f"the drain failed: {output}")
        time.sleep(15)
        state = upgraded_host.require_response("GET", "/v1/disks/disk")["state"]
        status, body = upgraded_host.send_request("PUT", "/v1/disks/disk/snapshots/first")
        return state != "asleep" or status != 200, (
            f"15 s after a successful drain, the disk is {state}, and a snapshot returns {status} {body.get('kind', '')}"
        )


run_scenario(check_drain)
