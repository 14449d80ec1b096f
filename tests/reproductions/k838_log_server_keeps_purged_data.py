"""K838: a log server's file keeps the flushed data of a purged disk until other commits overwrite it.

With --control, the disk belongs to a tenant, so that the file has only ciphertext.
"""

# requires: seconds=60

import os

from deployment import TenantCluster
from harness import BLOCK_SIZE, NbdClient, poll_until, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members

DATA = os.urandom(BLOCK_SIZE)


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        servers = start_log_servers(cluster, "--capacity=64M")
        host = cluster.start_host("host", cluster.store, *format_server_flags(servers), has_key_store=True)
        wait_for_members(host)
        host.run_command("tenant", "create", "acme")
        host.run_command("create", "disk", "--size=1M", *["--tenant=acme"] * is_control)
        client = NbdClient(host, "disk")
        for index in range(20):
            client.write_and_flush(index * BLOCK_SIZE, DATA)
        host.run_command("sleep", "disk")
        host.run_command("delete", "disk", "--purge")

        def count_files_with_data() -> int:
            paths = [path for server in servers for path in server.data_directory.iterdir() if path.is_file()]
            return sum(DATA[:64] in path.read_bytes() for path in paths)

        is_erased = poll_until(lambda: count_files_with_data() == 0, 40, 5)
        return not is_erased, f"{count_files_with_data()} files of log servers have the purged disk's data"


run_reproduction(find_bug)
