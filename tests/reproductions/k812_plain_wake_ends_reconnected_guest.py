"""K812: while a crashed daemon restarts, a plain `wake` ends a connected guest that has not written since an earlier client disconnected.

The first client writes, flushes and disconnects, like `qemu-img convert`. The guest
then connects and reads. In the control, the first client stays connected.
"""

import os
import time

from deployment import Deployment
from harness import BLOCK_SIZE, NbdClient, poll_until, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        holder, other = deployment.start_host("holder", store), deployment.start_host("other", store)
        holder.run_command("create", "disk", "--size=8M")
        guest, expected = NbdClient(holder, "disk"), os.urandom(BLOCK_SIZE)
        guest.write_bytes(0, expected)
        guest.flush_writes()
        if not is_control:
            guest.close_socket()
            time.sleep(3)
            guest.connect_socket()
        for _ in range(25):
            assert guest.read_bytes(0, BLOCK_SIZE) == expected
            time.sleep(0.2)
        holder.kill_process()
        assert poll_until(lambda: other.run_json_command("status", "disk")["state"] == "asleep", 60)
        result = other.try_command("wake", "disk")
        deployment.start_host("holder", store, port=holder.port)
        try:
            guest.connect_socket()
            is_intact = guest.read_bytes(0, BLOCK_SIZE) == expected
        except OSError:
            is_intact = False
        return not is_intact, f"the plain wake exited with {result.returncode}; is_guest_intact={is_intact}"


run_reproduction(find_bug)
