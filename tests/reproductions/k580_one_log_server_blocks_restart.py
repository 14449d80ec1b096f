"""K580: one log server that refuses the hosts' token keeps a crashed daemon from starting, so its guests never continue.

The server returns with an outdated token, as after a restore of its machine. The running host continues with two zones.
After SIGKILL, every start exits with 1. In the control that server stays down, and the guest continues.
With `--wrong-zone`, the address instead leads to a server of another member's zone, as after the reuse of an IP address.
"""

import json
import signal
import sys

from harness import BLOCK_SIZE, NBD_READ, NBD_WRITE, Cluster, NbdClient, run_reproduction
from log_cluster import format_server_flags, start_log_servers, wait_for_members

OUTDATED_TOKENS = [{"name": "hosts", "token": "outdated-token-0123456789abcdef", "scope": "host"}]


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store, servers = cluster.start_store("store", "--latency=2ms"), start_log_servers(cluster, "--capacity=64M")
        host = cluster.start_host("host", store, *format_server_flags(servers))
        wait_for_members(host)
        host.run_command("create", "disk", "--size=64M")
        guest = NbdClient(host, "disk")
        socket_path = guest.socket.getpeername()
        servers[2].stop_process()
        if not is_control:
            if "--wrong-zone" in sys.argv:
                servers[2].zone = servers[1].zone
            else:
                (cluster.directory / "tokens.json").write_text(json.dumps(OUTDATED_TOKENS, indent=1))
                servers[2].arguments.append(f"--token-file={cluster.directory / 'tokens.json'}")
            servers[2].start_process()
        wait_for_members(host, 2)
        guest.write_and_flush(0, b"f" * BLOCK_SIZE)
        guest.send_command(NBD_WRITE, BLOCK_SIZE, BLOCK_SIZE, b"u" * BLOCK_SIZE)
        host.process.send_signal(signal.SIGKILL)
        host.process.wait()
        for _ in range(5):
            try:
                host = cluster.start_host("host", store, *format_server_flags(servers))
                break
            except RuntimeError as error:
                last_error = str(error).strip().splitlines()[-1]
        else:
            return True, f"5 starts after the crash failed: {last_error}"
        guest = NbdClient(host, "disk")
        if guest.socket.getpeername() != socket_path or guest.send_command(NBD_READ, BLOCK_SIZE, 1) != b"u":
            raise RuntimeError("the daemon started, but did not resume the guest")
        return False, "the daemon started, and the guest has its unflushed write"


run_reproduction(find_bug)
