"""K581: a temporary failure to create a socket or to reach the mount service at a start ends the guest for good.

The daemon stops gracefully. Its `--socket-dir`, a tmpfs, has no free inode for 3 s of the next start. The guest should
continue once an inode is free. `--control` leaves the tmpfs empty. With `--mount-service`, the guest has a file instead, the
daemon is killed, and the mount service is paused for the first 35 s of the next start. Needs root, for the mounts.
"""

# requires: seconds=25 root=1

import itertools
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, NbdClient, list_descendants, run_reproduction
from restartable_host import RestartableHost

DATA = b"x" * 4096


def exhaust_inodes(directory):
    paths = []
    for index in itertools.count():
        try:
            (directory / f"filler-{index}").touch()
        except OSError:
            return paths
        paths.append(directory / f"filler-{index}")


def restart_without_inodes(host, mount_point, is_control):
    client = NbdClient(host, "disk", timeout=60)
    client.write_bytes(0, DATA)
    host.stop_processes(signal.SIGTERM)
    filler_paths = [] if is_control else exhaust_inodes(mount_point)
    host.start_process()
    time.sleep(3)
    for path in filler_paths:
        path.unlink()
    return client.try_reconnect(15) and client.read_bytes(0, len(DATA)) == DATA


def restart_with_paused_mount_service(host, is_control):
    descriptor = os.open(
        host.run_json_command("wake", "disk", "--protocol=file", "--write-cache")["file_path"], os.O_RDWR
    )
    os.pwrite(descriptor, DATA, 0)
    service_pid = next(pid for pid, argv in list_descendants(os.getpid()).items() if "mount-service" in argv)
    os.kill(service_pid, 0 if is_control else signal.SIGSTOP)
    host.stop_processes()
    host.spawn_process()
    time.sleep(35)
    os.kill(service_pid, signal.SIGCONT)
    time.sleep(3)
    try:
        return os.pread(descriptor, len(DATA), 0) == DATA
    except OSError as error:
        print(f"pread: {error}")
        return False


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        mount_point = cluster.socket_directory / "run"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16M,nr_inodes=200", "tmpfs", mount_point], check=True)
        host = RestartableHost(
            cluster, "host", cluster.start_store("store", "--latency=2ms"), socket_directory=mount_point / "s"
        ).start_process()
        host.run_command("create", "disk", "--size=64M")
        if "--mount-service" in sys.argv:
            has_continued = restart_with_paused_mount_service(host, is_control)
        else:
            has_continued = restart_without_inodes(host, mount_point, is_control)
        print(*host.find_log_lines("was not resumed"), sep="\n")
        state = host.run_json_command("status", "disk")["state"]
        return not has_continued, f"has_continued={has_continued}, and the disk is {state}"


run_reproduction(find_bug)
