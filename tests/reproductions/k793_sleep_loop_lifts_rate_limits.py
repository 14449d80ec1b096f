"""K793: a token without a rate quota exceeds the host's `disk-bandwidth` many times over with sleeps.

The limit is 1 MiB/s. The guest queues 64 MiB of writes, and the token sleeps the disk, which starts all delayed requests at once. The
next wake begins without the debt. With `--control`, the guest queues the same writes without a sleep.
"""

import os
import socket
import struct
import threading
import time

from deployment import TenantCluster
from harness import NBD_WRITE, AttachedClient, run_reproduction

LIMIT = 1 << 20
WRITE_SIZE, WRITE_COUNT = 4 << 20, 16
DURATION_SECONDS = 12
TENANT_TOKEN = "acme-token"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster([{"name": "acme", "token": TENANT_TOKEN, "scope": "tenant=acme"}]) as cluster:
        host = cluster.start_tenant_host("host", f"--disk-bandwidth={LIMIT}")
        host.send_request("PUT", "/v1/tenants/acme", {})
        host.send_request("PUT", "/v1/disks/acme.db", {"size": WRITE_SIZE * WRITE_COUNT}, token=TENANT_TOKEN)
        data, error_numbers, start = os.urandom(WRITE_SIZE), [], time.monotonic()

        def receive_replies(connection: socket.socket) -> None:
            while len(reply := connection.recv(16, socket.MSG_WAITALL)) == 16:
                error_numbers.append(struct.unpack(">IIQ", reply)[1])

        for _ in range(1 if is_control else 6):
            guest = AttachedClient(host.send_request("POST", "/v1/disks/acme.db/wake", {}, token=TENANT_TOKEN))
            threading.Thread(target=receive_replies, args=(guest.socket,), daemon=True).start()
            for index in range(WRITE_COUNT):
                guest.socket.sendall(
                    struct.pack(">IHHQQI", 0x25609513, 0, NBD_WRITE, index, index * WRITE_SIZE, WRITE_SIZE) + data
                )
            time.sleep(DURATION_SECONDS if is_control else 0.2)
            if not is_control:
                host.send_request("POST", "/v1/disks/acme.db/sleep", None, token=TENANT_TOKEN)
        seconds = time.monotonic() - start
        byte_count = error_numbers.count(0) * WRITE_SIZE
        # One attachment's queued requests may complete in its sleep.
        has_bug = byte_count > 2 * LIMIT * seconds + WRITE_SIZE * WRITE_COUNT
        return (
            has_bug,
            f"{byte_count >> 20} MiB of writes were acknowledged in {seconds:.1f} s, under a limit of 1 MiB/s",
        )


run_reproduction(find_bug)
