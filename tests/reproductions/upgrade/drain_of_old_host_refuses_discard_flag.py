#!/usr/bin/env python3
"""U5, U9: `drain HOST --discard-unflushed`, sent to an upgraded host as docs/operation.md says, must drain a host of 0.3.0.

The drained host has crashed with an awake disk, and was started again. With --control it runs this release.
"""

from host_cluster import *


def check_drain(is_control):
    with Cluster() as cluster:
        binary = None if is_control else get_binary("WAKEDISK_LATEST_RELEASE_BINARY")
        upgraded_host = cluster.add_host("upgraded").start_process()
        host = cluster.add_host("drained").start_process(binary=binary)
        host.wake_disk(host.create_disk("disk")["name"])
        host.stop_process(signal.SIGKILL)
        host.pin_port()
        host.start_process(binary=binary)
        is_released = lambda: upgraded_host.require_response("GET", "/v1/disks/disk")["state"] == "asleep"
        require_condition(wait_until(is_released, 60, 0.5), "the host was not taken over")
        exit_status, output = upgraded_host.run_command("drain", "drained", "--discard-unflushed")
        return exit_status != 0, f"drain exited with {exit_status}: {output}"


run_scenario(check_drain)
