#!/usr/bin/env python3
"""U4: a stop must exit with 1 if it loses a disk while it waits for another operation on that disk.

The holder is cut off from the store, and a resize holds the disk's lock. --control sends no resize.
"""

from host_cluster import *


def check_exit_status(is_control):
    with Cluster() as cluster:
        holder, peer = cluster.add_host("a").start_process(), cluster.add_host("b").start_process()
        client = NbdClient(holder.wake_disk(holder.create_disk("disk")["name"]))
        client.write_data(0, b"A" * 4096)
        cluster.set_fault(1, "internal_error", client="a", request_kind="put")
        if not is_control:
            holder.run_command("resize", "disk", "1G", "--timeout", "1s")
        os.kill(holder.pid, signal.SIGTERM)
        require_condition(wait_until(lambda: "shutting down" in holder.read_log(), 30), "the stop did not begin")
        peer.wake_disk("disk", force=True)
        cluster.clear_faults()
        exit_status = holder.process.wait(60)
        return exit_status != 1, f"the daemon lost an unflushed write during its stop, and exited with {exit_status}"


run_scenario(check_exit_status)
