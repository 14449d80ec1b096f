"""K810: `wake --force` waits 30 s instead of 5 for a holder that is cut off from the bucket, but reaches its log servers.

With --control, the hosts have no log servers.
"""

# requires: seconds=40

import os
import time

from harness import MIB, Cluster, NbdClient, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members

MAX_WAKE_SECONDS = 20


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=2ms")
        flags = [] if is_control else format_server_flags(start_log_servers(cluster, "--capacity=64M"))
        holder, peer = (cluster.start_host(name, store, *flags) for name in ("holder", "peer"))
        holder.run_command("create", "disk", "--size=8M")
        guest = NbdClient(holder, "disk")
        wait_for_members(holder, 0 if is_control else 3)
        guest.write_bytes(0, os.urandom(MIB))
        store.add_fault(1, kind="disconnect", client="holder")
        start_time = time.monotonic()
        peer.run_command("wake", "disk", "--force")
        duration = time.monotonic() - start_time
        return duration > MAX_WAKE_SECONDS, f"the forced wake took {duration:.0f} s"


run_reproduction(find_bug)
