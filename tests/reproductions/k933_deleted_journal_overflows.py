"""K933: a guest that writes between the deletion of its journal and the restoration is ended by a crash long afterwards.

A directory at the socket's path postpones the restoration until the guest has written 2 MiB. With `--control`, it writes afterwards.
"""

import os
import time
from pathlib import Path

from deployment import Deployment
from harness import MIB, NbdClient, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        host = deployment.start_host("host", store)
        host.run_command("create", "disk", "--size=64M")
        guest, data = NbdClient(host, "disk"), os.urandom(2 * MIB)
        socket_path = Path(guest.attachment["socket_path"])
        socket_path.unlink()
        socket_path.mkdir()
        (socket_path.parent / "journals" / socket_path.name).with_suffix(".journal").unlink()
        if not is_control:
            guest.write_bytes(0, data)
        socket_path.rmdir()
        wait_until(lambda: host.find_log_lines("has been recreated"), "the restoration")
        if is_control:
            guest.write_bytes(0, data)
        time.sleep(3)
        host.kill_process()
        deployment.start_host("host", store)
        try:
            guest.connect_socket()
            return guest.read_bytes(0, len(data)) != data, "the guest continues"
        except OSError as error:
            return True, f"the guest is refused ({error})"


run_reproduction(find_bug)
