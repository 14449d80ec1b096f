#!/usr/bin/python3
"""K185: after an upgrade in a container, the first process must exit with its last successor, whichever other children it has.

The entrypoint sends its output through `tee` and then runs `exec wakedisk host`, so the daemon inherits that child. After
an upgrade, the successor is killed. The first process waits for `tee`, so the container runs without a daemon and is not restarted.
With --background, the child is a background job. With --reload, SIGHUP to the first process must not end that child.
In the control, the entrypoint starts no child. Needs root.
"""

from container_support import *


def check_exit(is_control):
    with Cluster() as cluster:
        host = cluster.add_host("host")
        child = "sleep 170 &" if "--background" in sys.argv else "exec 2> >(tee /dev/null >&2);"
        first_pid = start_in_container(host, ("" if is_control else child) + ' exec "$@"')
        inherited_pids = list_children(first_pid)
        successor_pid = upgrade_in_container(host, first_pid)
        if "--reload" in sys.argv:
            os.kill(first_pid, signal.SIGHUP)
            time.sleep(2)
            exited_count = sum(not is_running(pid) for pid in inherited_pids)
            return exited_count > 0, f"SIGHUP ended {exited_count} of {len(inherited_pids)} inherited children"
        os.kill(successor_pid, signal.SIGKILL)
        exit_status = wait_for_container_exit(host, 20)
        return not exit_status, f"within 20 s of the successor's crash, the container's exit status is {exit_status}"


run_scenario(check_exit)
