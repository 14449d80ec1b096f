"""K85: while its cache's filesystem hangs, a daemon does not exit after SIGTERM, so systemd starts no new one.

The cache is on an ext4 image, which the script freezes. --control does not freeze it.
"""

# requires: seconds=35 root=1

import os
import subprocess

from harness import BLOCK_SIZE, Cluster, NbdClient, poll_until, run_reproduction, skip_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    if not os.path.exists("/dev/loop-control"):
        skip_reproduction("requires loop devices")
    with Cluster() as cluster:
        image_path, cache_path = cluster.directory / "image", cluster.directory / "host-cache"
        cache_path.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image_path, "200M"], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, cache_path], check=True)
        host = cluster.start_host("host", cluster.start_store("store", "--latency=20ms"))
        host.run_command("create", "disk", "--size=1M")
        NbdClient(host, "disk").write_and_flush(0, os.urandom(5 * BLOCK_SIZE))
        if not is_control:
            subprocess.run(["fsfreeze", "--freeze", cache_path], check=True)
            cluster.callback(subprocess.run, ["fsfreeze", "--unfreeze", cache_path], check=True)
        host.process.terminate()
        has_exited = poll_until(lambda: host.process.poll() is not None, 30)
        return not has_exited, f"has_exited={has_exited} 30 s after SIGTERM"


run_reproduction(find_bug)
