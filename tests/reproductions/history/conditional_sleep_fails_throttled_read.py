#!/usr/bin/env python3
"""A6: a read that waits for the `bandwidth` limit fails with ESHUTDOWN in a sleep with a matching `if_content_version`.

Default settings and no fault. With --control, the sleep is unconditional.
"""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, MIB, Cluster, Guest, run_script

DISK_COUNT, DISK_SIZE = 24, 16 * MIB


def check_throttled_reads():
    with ThreadPoolExecutor(DISK_COUNT) as pool, Cluster(1) as cluster:
        host = cluster.hosts[0]

        def read_during_sleep(index):
            path = f"/v1/disks/disk-{index}"
            version = host.call_api("PUT", path, {"size": DISK_SIZE})["content_version"]
            guest = Guest(host.call_api("POST", f"{path}/wake", {"limits": {"bandwidth": MIB}}))
            guest.read(0, DISK_SIZE)
            # Another thread could send this only after the sleep has closed the socket.
            guest.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, 0, 4096))
            time.sleep(0.5)
            host.call_api("POST", f"{path}/sleep" + ("" if IS_CONTROL else f"?if_content_version={version}"))
            try:
                if error_code := struct.unpack(">IIQ", guest.receive_bytes(16))[1]:
                    raise OSError(error_code, "the read failed")
                guest.receive_bytes(4096)
            except OSError as error:
                return error

        errors = [str(error) for error in pool.map(read_during_sleep, range(DISK_COUNT)) if error]
        return bool(errors), f"{len(errors)} of {DISK_COUNT} throttled reads failed: errors={set(errors)}"


run_script(check_throttled_reads)
