#!/usr/bin/python3
"""K184: after an upgrade in a PID namespace, SIGTERM to the first process must stop the successor and keep every completed write.

The namespace has the `/proc` of its parent, as with `unshare --pid --fork`. The signal is dropped, and the supervisor's SIGKILL
after 10 s loses the unflushed write. In the control, the namespace has its own `/proc`. Needs root.
"""

from container_support import *


def check_stop(is_control, is_interrupt=False):
    with Cluster("--latency=20ms") as cluster:
        host = cluster.add_host("host")
        first_pid = start_in_container(host, 'exec "$@"', ["--mount-proc"] if is_control or is_interrupt else [])
        host.create_disk("disk")
        guest = NbdClient(host.wake_disk("disk"))
        successor_pid = upgrade_in_container(host, first_pid)
        guest.write_data(0, b"x" * 4096)
        if is_interrupt and not is_control:
            os.kill(successor_pid, signal.SIGINT)
        os.kill(first_pid, signal.SIGINT if is_interrupt else signal.SIGTERM)
        exit_status = wait_for_container_exit(host, 10)
        host.process.kill()
        wait_until(lambda: not is_running(successor_pid), 10)
        peer = cluster.add_host("peer").start_process()
        is_kept = NbdClient(peer.wake_disk("disk", force=True)).read_data(0, 4096) == b"x" * 4096
        return exit_status != 0 or not is_kept, f"exit_status={exit_status} after 10 s, is_write_kept={is_kept}"


if __name__ == "__main__":
    run_scenario(check_stop)
