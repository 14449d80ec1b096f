"""K836: a tenant's unflushed writes are in plaintext in a write journal, which outlasts a crashed daemon.

With --control, the guest writes other data.
"""

# requires: seconds=15

import os

from deployment import TenantCluster
from harness import BLOCK_SIZE, NbdClient, run_reproduction

DATA = os.urandom(BLOCK_SIZE)


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        host = cluster.start_host("host", cluster.store, has_key_store=True)
        host.run_command("tenant", "create", "acme")
        host.run_command("create", "disk", "--size=1M", "--tenant=acme")
        client = NbdClient(host, "disk")
        client.write_bytes(0, os.urandom(BLOCK_SIZE) if is_control else DATA)
        host.kill_process()
        paths = [path for path in cluster.socket_directory.rglob("*") if path.is_file()]
        names = [path.name for path in paths if DATA[:64] in path.read_bytes()]
        return bool(names), f"these files have the tenant's plaintext: {names}"


run_reproduction(find_bug)
