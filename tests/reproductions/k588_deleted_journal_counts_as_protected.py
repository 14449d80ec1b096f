"""K588: after `--socket-dir` is deleted, `unprotected_disks` stays 0 although a crash ends the guest, even after a flush.

The directory is deleted, the daemon creates it again, and a repeated wake restores the socket. The guest writes and
flushes. Either the metric should count the disk, or the guest should survive a crash. `--control` deletes nothing.
"""

import shutil
import time

from harness import Cluster, NbdClient, run_reproduction
from restartable_host import RestartableHost


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        host = RestartableHost(cluster, "host", cluster.start_store("store", "--latency=2ms")).start_process()
        host.run_command("create", "disk", "--size=64M")
        client = NbdClient(host, "disk", timeout=60)
        if not is_control:
            shutil.rmtree(host.socket_directory)
        time.sleep(3)
        host.run_command("wake", "disk")
        client.write_bytes(0, b"x" * 4096)
        client.flush_writes()
        time.sleep(1)
        unprotected_count = host.get_metric("unprotected_disks")
        host.stop_processes()
        host.start_process()
        has_continued = client.try_reconnect(5)
        return (
            unprotected_count == 0 and not has_continued,
            f"unprotected_disks={unprotected_count:g}, has_continued={has_continued}",
        )


run_reproduction(find_bug)
