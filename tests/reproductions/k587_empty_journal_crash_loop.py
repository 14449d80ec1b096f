"""K587: one empty journal file in a full tmpfs makes every start die of SIGBUS, so no guest of the host continues.

Two guests have written. The daemon is killed, one journal is truncated to 0 bytes, and another program fills the tmpfs.
The next daemon should refuse that one guest, and resume the other. `--control` leaves both journals intact, and still fills
the tmpfs. Needs root, for the mount.
"""

# requires: seconds=45 root=1

import os
import subprocess
import time

from harness import AttachedClient, Cluster, run_reproduction
from restartable_host import RestartableHost

DATA = b"x" * 4096
START_COUNT = 4


def fill_filesystem(path):
    with path.open("ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(4096))
        except OSError:
            pass


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        mount_point = cluster.socket_directory / "run"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8M", "tmpfs", mount_point], check=True)
        host = RestartableHost(
            cluster, "host", cluster.start_store("store", "--latency=2ms"), socket_directory=mount_point / "s"
        ).start_process()
        attachments, clients = {}, {}
        for name in ["intact", "damaged"]:
            host.run_command("create", name, "--size=64M")
            attachments[name] = host.run_json_command("wake", name)
            clients[name] = AttachedClient(attachments[name], 60)
            clients[name].write_bytes(0, DATA)
        host.stop_processes()
        if not is_control:
            os.truncate(host.socket_directory / "journals" / f"{attachments['damaged']['id']}.journal", 0)
        exit_statuses = []
        for _ in range(START_COUNT):
            fill_filesystem(mount_point / "filler")
            host.spawn_process()
            host.process.stdout.readline()
            time.sleep(3)
            if host.process.poll() is None:
                has_continued = (
                    clients["intact"].try_reconnect(10) and clients["intact"].read_bytes(0, len(DATA)) == DATA
                )
                return not has_continued, f"the daemon runs, and has_continued={has_continued}"
            exit_statuses.append(host.process.returncode)
        return True, f"all {START_COUNT} starts died, with the statuses {exit_statuses} (-7 is SIGBUS)"


run_reproduction(find_bug)
