"""K586: an upgrade that adds `mount-socket` is accepted, but the files stay with the former mount service and their guests hang.

docs/operation.md lets an upgrade change any setting but `store`, the endpoint and `socket-dir`, and docs/guests.md says
that a restart or upgrade keeps a disk's path. After the upgrade and a graceful restart, the daemon serves the attachment
at a new path, while the guest's requests wait at the old one. With `--control`, the upgrade changes no setting.
Requires root and /dev/fuse.
"""

# requires: seconds=45 root=1

import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BINARY, Cluster, is_running, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(1) as pool, Cluster() as cluster, socket.socket(socket.AF_UNIX) as listener:
        store, config_path = cluster.start_store("store", "--latency=2ms"), cluster.directory / "host.toml"
        config_path.write_text("")
        host = cluster.start_host("a", store, f"--config={config_path}")
        host.run_command("create", "disk", "--size", "16M")
        old_path = host.wake_file("disk", "--write-cache")
        descriptor = os.open(old_path, os.O_RDWR)
        os.pwrite(descriptor, b"x" * 4096, 0)

        # The loop replaces systemd's socket activation, since the service exits when it is idle.
        listener.bind(str(cluster.socket_directory / "mount.sock"))
        listener.listen()
        service_command = [BINARY, "mount-service", "--directory", cluster.socket_directory / "files"]
        subprocess.Popen(["sh", "-c", 'while :; do "$@"; done', "sh", *service_command], stdin=listener)
        if not is_control:
            config_path.write_text(f'mount-socket = "{listener.getsockname()}"\n')
        pid = cluster.upgrade_host(host, "a")
        host.process.wait()
        os.pread(descriptor, 4096, 0)

        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_running(pid), "the daemon exits")
        host = cluster.start_host("a", store, f"--config={config_path}")
        new_path = host.wake_file("disk", "--write-cache")
        is_hung = bool(wait([pool.submit(os.pread, descriptor, 4096, 0)], timeout=20).not_done)
        return is_hung or new_path != old_path, f"read hangs: {is_hung}; the path was {old_path} and is {new_path}"


run_reproduction(find_bug)
