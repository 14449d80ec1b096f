"""K761: a guest that sends no flush is not reported if an earlier NBD client of the attachment, such as qemu-img, has flushed.

The control has no earlier client.
"""

# requires: seconds=75

import json
import time

from harness import BLOCK_SIZE, NBD_WRITE, Cluster, NbdClient, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        host = cluster.start_host("host", cluster.start_store("store", "--latency=2ms"))
        host.run_command("create", "disk", "--size", "64M")
        if not is_control:
            provisioner = NbdClient(host, "disk")
            provisioner.write_and_flush(0, b"\1" * BLOCK_SIZE)
            provisioner.socket.close()
            time.sleep(2)
        guest, deadline = NbdClient(host, "disk"), time.monotonic() + 70
        while time.monotonic() < deadline:
            guest.send_command(NBD_WRITE, 0, BLOCK_SIZE, b"\2" * BLOCK_SIZE)
            export = json.loads(host.run_command("status", "disk", "--json"))["export"]
            if export["is_missing_flushes"]:
                break
            time.sleep(1)
        is_logged = "without any flush" in host.log_path.read_text()
        age = export["oldest_unflushed_write_seconds"]
        return not export[
            "is_missing_flushes"
        ], f"after {age} s without a flush: {export['is_missing_flushes']=} {is_logged=}"


run_reproduction(find_bug)
