#!/usr/bin/python3
"""U6, U7: in a container, `wakedisk upgrade` must keep the guests or be refused, whichever ancestor waits for the daemon.

PID 1 exits with its child, like the init of `docker run --init`. That child is an entrypoint script that runs the daemon
in the foreground, without `exec`. The daemon's parent is thus not PID 1, so the upgrade is accepted. The old process
exits, the script and PID 1 follow, and the kernel kills the new process.

With --notify-socket, PID 1 starts the daemon itself, with `NOTIFY_SOCKET` set. With --replacement, it starts the daemon
itself as `host --replace`, which takes over from one outside the container. With --subreaper, the entrypoint is a
subreaper, like `tini -s`. In the control, PID 1 outlives its child.
Needs root.
"""

import subprocess
import sys
import threading
import time

from api_cluster import Cluster, NbdClient, SetupError, call_api, get_binary, run_check

BLOCK_SIZE = 4096
# 36 is PR_SET_CHILD_SUBREAPER.
SUBREAPER_PROGRAM = "import ctypes, subprocess, sys; ctypes.CDLL(None).prctl(36, 1); subprocess.run(sys.argv[1:])"


def create_block(index):
    return (index + 1).to_bytes(8, "big") * (BLOCK_SIZE // 8)


def check(is_control):
    with Cluster("--latency=20ms") as cluster:
        entrypoint = """sh -c '"$@"; exit' sh "$@" """
        if "--notify-socket" in sys.argv:
            entrypoint = f'NOTIFY_SOCKET={cluster.directory}/notify "$@"'
        elif "--subreaper" in sys.argv:
            entrypoint = f'{sys.executable} -c "{SUBREAPER_PROGRAM}" "$@"'
        elif "--replacement" in sys.argv:
            entrypoint = '"$@" --replace'
            cluster.start_host("host-1")
        init_script = entrypoint + ("; exec sleep 170" if is_control else "; exit")
        wrapper = ["/usr/bin/unshare", "--pid", "--kill-child", "--mount-proc", "/bin/sh", "-c", init_script, "sh"]
        host, peer = cluster.start_host("host-1", wrapper=wrapper), cluster.start_host("host-2")
        with open(f"/proc/{host.pid}/task/{host.pid}/children") as children:
            init_pid = children.read().split()[0]
        call_api(host.url, "PUT", "/v1/disks/disk", {"size": 1 << 30})
        guest = NbdClient(call_api(host.url, "POST", "/v1/disks/disk/wake", {}), timeout=20)
        completed_indices, errors, stop_event = [], [], threading.Event()

        def write_blocks():
            try:
                while not stop_event.wait(0.005):
                    index = len(completed_indices)
                    guest.write(index * BLOCK_SIZE, create_block(index))
                    completed_indices.append(index)
                guest.flush()
            except OSError as error:
                errors.append(error)

        writer = threading.Thread(target=write_blocks, daemon=True)
        writer.start()
        command = [get_binary(), "upgrade", f"--socket-dir={cluster.directory}/host-1"]
        result = subprocess.run(
            ["nsenter", f"--target={init_pid}", "--pid", "--mount", *command],
            capture_output=True,
            text=True,
            timeout=60,
        )
        summary = f"upgrade exited with {result.returncode}: {result.stdout + result.stderr!r}"
        time.sleep(8)
        stop_event.set()
        writer.join()
        if not errors:
            if result.returncode != 0 and "PID namespace" not in result.stderr:
                raise SetupError(f"the upgrade failed for another reason: {result.stderr}")
            return False, f"the guest is still connected; {summary}"
        reader = NbdClient(call_api(peer.url, "POST", "/v1/disks/disk/wake", {"force": True}))
        lost_count = sum(
            reader.read(index * BLOCK_SIZE, BLOCK_SIZE) != create_block(index) for index in completed_indices
        )
        return True, (
            f"the guest was disconnected ({errors[0]}), and {lost_count} of {len(completed_indices)} completed writes "
            f"are lost; {summary}"
        )


if __name__ == "__main__":
    run_check(check)
