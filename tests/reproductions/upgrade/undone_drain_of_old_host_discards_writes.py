#!/usr/bin/env python3
"""U5 (K379): after `drain HOST --undo` has returned, the undone drain must discard nothing. With --control, HOST runs this release."""

from host_cluster import *


def check_undo(is_control):
    binary = None if is_control else get_binary("WAKEDISK_LATEST_RELEASE_BINARY")
    with Cluster() as cluster:
        upgraded = cluster.add_host("upgraded").start_process()
        host = cluster.add_host("drained").start_process(binary=binary)
        NbdClient(host.wake_disk(host.create_disk("disk")["name"])).write_data(0, b"U" * 4096)
        host.stop_process(signal.SIGKILL)
        host.pin_port()
        host.start_process(binary=binary)
        is_released = lambda: upgraded.require_response("GET", "/v1/disks/disk")["state"] == "asleep"
        require_condition(wait_until(is_released, 60, 0.5), "the host was not taken over")
        cluster.set_fault(
            1, "slow_down", client="drained" if is_control else "upgraded", request_kind="list", key_contains="heads/"
        )
        drain = BackgroundCall(lambda: upgraded.run_command("drain", "drained", "--discard-unflushed"))
        time.sleep(3)
        # A host of 0.3.0 refuses the drain (K351), which must discard nothing either.
        require_condition(
            drain.is_alive() or "unknown query parameter" in str(drain.result), f"the drain has ended: {drain.result}"
        )
        undo = upgraded.run_command("drain", "drained", "--undo")
        require_condition(undo[0] == 0, f"the undo failed: {undo}")
        cluster.clear_faults()
        drain.join()
        status, _ = upgraded.send_request("PUT", "/v1/disks/disk/snapshots/s")
        state = host.require_response("GET", "/v1/host")["state"]
        return (
            status == 200,
            f"the undone drain returned {drain.result}; the host is {state}; a snapshot returned {status}",
        )


run_scenario(check_undo)
