"""Runs a host below the init of a PID namespace. Needs root."""

from host_cluster import *


def list_children(pid):
    paths = [f"/proc/{pid}/task/{task}/children" for task in os.listdir(f"/proc/{pid}/task")]
    return [int(word) for path in paths for word in open(path).read().split()]


def start_in_container(host, entrypoint, unshare_arguments=("--mount-proc",)):
    """PID 1 exits with the bash script `entrypoint`, like that of `docker run --init`. Returns the daemon's process id."""
    init = ["/bin/sh", "-c", '"$@"; exit', "sh", "/bin/bash", "-c", entrypoint, "bash"]
    host.start_process(prefix=["/usr/bin/unshare", "--pid", "--kill-child", *unshare_arguments, *init])
    return list_children(list_children(host.process.pid)[0])[0]


def upgrade_in_container(host, first_pid):
    """Returns the successor's process id."""
    exit_status, _, message = host.run_upgrade()
    require_condition(exit_status == 0, f"the upgrade failed: {message}")
    require_condition(wait_until(lambda: "waiting for the new process" in host.read_log(), 10), "no process waits")
    return next(pid for pid in list_children(first_pid) if "--replace" in open(f"/proc/{pid}/cmdline").read())


def wait_for_container_exit(host, timeout):
    """Returns the exit status, or None after `timeout` seconds."""
    wait_until(lambda: host.process.poll() is not None, timeout)
    return host.process.poll()
