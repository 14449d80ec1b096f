"""K811: a host of this release forwards a plain `wake --on HOST` to one of release 0.5.0, which ends the guest of a restarting daemon.

In the control, HOST runs this release.
"""

import os

from deployment import Deployment
from harness import BINARY, BLOCK_SIZE, NbdClient, find_release_binary, poll_until, run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")
        holder, other = deployment.start_host("holder", store), deployment.start_host("other", store)
        deployment.start_host("target", store, binary=BINARY if is_control else find_release_binary("0.5.0"))
        holder.run_command("create", "disk", "--size=8M")
        guest, expected = NbdClient(holder, "disk"), os.urandom(BLOCK_SIZE)
        guest.write_bytes(0, expected)
        holder.kill_process()
        assert poll_until(lambda: other.run_json_command("status", "disk")["may_lack_writes"], 60)
        result = other.try_command("wake", "disk", "--on", "target")
        deployment.start_host("holder", store, port=holder.port)
        try:
            guest.connect_socket()
            is_intact = guest.read_bytes(0, BLOCK_SIZE) == expected
        except OSError:
            is_intact = False
        return not is_intact, f"the plain wake exited with {result.returncode}; is_guest_intact={is_intact}"


run_reproduction(find_bug)
