"""K594: one tenant's silent record lengthens the pause of another tenant's guest in a graceful restart by up to 5 s.

docs/tenants.md promises that "no other tenant waits" for a missing key. A guest of the tenant `acme` waits for its key after
a first restart. Each attempt to resume it holds the disk's lock for 5 s, and the next SIGTERM waits for that lock after it
has suspended the other guests. With `--control`, the record of `acme` is answered.
"""

import os
import time

from deployment import KEY_BUCKET, TenantCluster
from harness import BLOCK_SIZE, AttachedClient, NbdClient, run_reproduction

MAX_EXIT_SECONDS = 2


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        host, guests, exit_durations = cluster.start_tenant_host("host"), {}, []
        for tenant in ("acme", "other"):
            host.send_request("PUT", f"/v1/tenants/{tenant}", {})
            host.send_request("PUT", f"/v1/disks/{tenant}.db", {"size": 1 << 20, "tenant": tenant})
            guests[tenant] = NbdClient(host, f"{tenant}.db", timeout=60)
        if not is_control:
            cluster.store.add_fault(1, kind="drop_request", bucket=KEY_BUCKET, key_contains="acme")
        for delay in (0, 4.5, 5.5, 6.5):
            time.sleep(delay)
            guests["other"].write_and_flush(0, os.urandom(BLOCK_SIZE))
            start = time.monotonic()
            host.process.terminate()
            if guests["other"].socket.recv(1):
                raise RuntimeError("the guest received data, expected the end of its connection")
            disconnected_at = time.monotonic()
            host.process.wait()
            exit_durations.append(round(time.monotonic() - max(start, disconnected_at), 1))
            host = cluster.start_tenant_host("host")
            guests["other"] = AttachedClient(guests["other"].attachment, 60)
        return max(exit_durations) > MAX_EXIT_SECONDS, (
            f"seconds from the disconnection of the other tenant's guest to the daemon's exit, in four restarts: {exit_durations}"
        )


run_reproduction(find_bug)
