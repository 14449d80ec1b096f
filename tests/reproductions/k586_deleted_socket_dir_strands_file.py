"""K586: after `socket-dir` has been deleted, a forced wake leaves the requests of an open file hanging instead of failing them.

docs/operation.md says that a deleted `socket-dir` is created again, and docs/guests.md that after a forced wake "later
requests fail". The deletion removes the socket of the daemon's mount service, so the daemon starts a second one. The
first keeps the file's connection for 10 minutes. With `--control`, nothing is deleted. Requires root and /dev/fuse.
"""

# requires: seconds=45 root=1

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import Cluster, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(1) as pool, Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        first_host, second_host = cluster.start_host("a", store), cluster.start_host("b", store)
        first_host.run_command("create", "disk", "--size", "16M")
        descriptor = os.open(first_host.wake_file("disk", "--write-cache"), os.O_RDWR)
        if not is_control:
            # The mount point itself cannot be removed.
            shutil.rmtree(cluster.socket_directory / "a", ignore_errors=True)
        time.sleep(2)
        first_host.wake_file("disk", "--write-cache")
        os.pwrite(descriptor, b"x" * 4096, 0)
        second_host.wake_file("disk", "--force")
        read = pool.submit(os.pread, descriptor, 4096, 0)
        if wait([read], timeout=20).not_done:
            return True, "the former guest's read hung for 20 s"
        return read.exception() is None, f"the former guest's read ended with {read.exception()}"


run_reproduction(find_bug)
