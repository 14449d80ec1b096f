"""K585: on a host whose `drain` failed with `busy`, the death of the old process in an upgrade leaves the file's guest hanging.

docs/guests.md promises that the guest continues after such a drain, and docs/operation.md that if either process of an
upgrade dies, the other resumes the disks. The successor inherits the drain, and postpones every resumption until that is
undone. With `--control`, there is no drain. Requires root, /dev/fuse and Linux 6.9.
"""

# requires: seconds=45 root=1

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BINARY, Cluster, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(1) as pool, Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        host = cluster.start_host("a", store)
        host.run_command("create", "disk", "--size", "16M")
        descriptor = os.open(host.wake_file("disk", "--write-cache"), os.O_RDWR)
        os.pwrite(descriptor, b"x" * 4096, 0)
        if not is_control and "busy" not in host.try_command("drain").stdout:
            raise RuntimeError("the drain did not fail with busy")

        # This keeps the disk's move in progress until the old process is killed.
        store.send_request("PUT", "/_control/faults/1", {"kind": "internal_error", "key_contains": "packs/"})
        log_offset = host.log_path.stat().st_size
        subprocess.Popen([BINARY, "upgrade", "--socket-dir", cluster.socket_directory / "a"], stderr=subprocess.DEVNULL)
        wait_until(lambda: "drain state changed" in host.log_path.read_text()[log_offset:], "the hand-over begins")
        time.sleep(0.5)
        host.process.kill()
        store.send_request("DELETE", "/_control/faults")
        host.process.wait()

        read = pool.submit(os.pread, descriptor, 4096, 0)
        if not wait([read], timeout=40).not_done:
            return read.result() != b"x" * 4096, "the guest's read was answered"
        causes = [line for line in host.log_path.read_text().splitlines() if "not resumed" in line]
        host.run_command("drain", "--undo")
        read.result(timeout=20)
        return True, f"the guest's read hung for 40 s, until `drain --undo`; the host logged {causes}"


run_reproduction(find_bug)
