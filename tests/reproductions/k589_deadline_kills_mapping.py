"""K589: `--request-deadline` also applies to files, so a store outage kills a VMM that maps a memory snapshot with SIGBUS.

docs/operation.md limits the setting to "NBD and vhost-user requests", and docs/guests.md says that "a page fault waits
during an outage of the store". With `--control`, the host has no deadline. Requires root and /dev/fuse.
"""

# requires: seconds=45 root=1

import mmap
import multiprocessing
import os
import time

from harness import Cluster, run_reproduction

SIZE = 16 << 20


def touch_page(path: str) -> None:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), SIZE, mmap.MAP_PRIVATE) as memory:
        memory[SIZE // 2]


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        first_host = cluster.start_host("a", store)
        second_host = cluster.start_host("b", store, *([] if is_control else ["--request-deadline=2s"]))
        first_host.run_command("create", "memory", "--size", str(SIZE))
        with open(first_host.wake_file("memory", "--mappable"), "r+b") as file:
            file.write(os.urandom(SIZE))
        first_host.run_command("sleep", "memory")
        vmm = multiprocessing.Process(target=touch_page, args=(second_host.wake_file("memory", "--mappable"),))
        store.send_request("PUT", "/_control/faults/1", {"kind": "disconnect"})
        vmm.start()
        time.sleep(8)
        store.send_request("DELETE", "/_control/faults")
        vmm.join(60)
        return vmm.exitcode != 0, f"the process that mapped the file has exit code {vmm.exitcode} (SIGBUS is -7)"


run_reproduction(find_bug)
