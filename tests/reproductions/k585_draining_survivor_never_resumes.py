"""K585: if one process of an upgrade dies on a draining host, the other does not resume the guests, which hang.

`drain` fails with `busy` because a guest has its file open, which leaves the host draining and the guest running. During
`wakedisk upgrade`, the old process is killed while the store delays the swap of the head. The new process should resume the
guest. `--control` leaves out the drain.
"""

# requires: seconds=45 root=1

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_reproduction, wait_until
from restartable_host import RestartableHost

READ_TIMEOUT = 30


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor() as pool, Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms")
        host = RestartableHost(cluster, "host", store).start_process()
        host.run_command("create", "disk", "--size=64M")
        descriptor = os.open(
            host.run_json_command("wake", "disk", "--protocol=file", "--write-cache")["file_path"], os.O_RDWR
        )
        os.pwrite(descriptor, b"x" * 4096, 0)
        os.fsync(descriptor)
        host.run_command("snapshot", "create", "disk@checkpoint")
        if not is_control:
            print("drain:", host.try_command("drain").stdout)
        old_pids = host.list_pids()
        store.add_fault(1, kind="drop_request", request_kind="put", key_contains="heads/")
        upgrade = host.spawn_upgrade()
        wait_until(lambda: len(host.list_pids()) == 2, "the new process")
        time.sleep(3)
        host.stop_processes(pids=old_pids)
        store.clear_faults()
        print("upgrade:", upgrade.communicate()[0].strip())
        if len(host.list_pids()) != 1 or not host.find_log_lines("the previous process died during the hand-over"):
            raise RuntimeError("the old process was not killed during the hand-over")
        read = pool.submit(os.pread, descriptor, 4096, 0)
        try:
            return read.result(READ_TIMEOUT) != b"x" * 4096, "the guest has continued"
        except TimeoutError:
            print(*host.find_log_lines("was not resumed"), sep="\n")
            print("second drain:", host.try_command("drain").stdout)
            host.run_command("drain", "--undo")
            read.result(READ_TIMEOUT)
            return True, f"the guest's read hung for {READ_TIMEOUT} s, and completed only after `drain --undo`"


run_reproduction(find_bug)
