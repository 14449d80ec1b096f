"""K837: GC ends the guest of a host that is away for longer than `--gc-reattach-timeout`, although nobody has asked for its disk.

The timeout is 1 s instead of a day. With --control, it is a day.
"""

# requires: seconds=45

import os
import signal
import time

from deployment import Deployment
from harness import MIB, NbdClient, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as cluster:
        store = cluster.start_store("store")
        flags = ["--memory-limit=64M", f"--gc-reattach-timeout={'1day' if is_control else '1s'}"]
        holder, peer = (cluster.start_host(name, store, *flags) for name in ("holder", "peer"))
        holder.run_command("create", "disk", "--size=1G")
        client = NbdClient(holder, "disk", timeout=60)
        # These exceed the disk's share of memory, so some are uploaded.
        for index in range(64):
            client.write_bytes(index * MIB, os.urandom(MIB))
        holder.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: peer.send_request("GET", "/v1/disks")["disks"][0]["may_lack_writes"], "the takeover")
        for _ in range(3):
            peer.run_command("gc")
            time.sleep(2)
        holder.process.send_signal(signal.SIGCONT)
        try:
            client.flush_writes()
        except TimeoutError:
            raise
        except OSError as error:
            return True, f"the guest's flush failed: {error}"
        return False, "the guest has continued"


run_reproduction(find_bug)
