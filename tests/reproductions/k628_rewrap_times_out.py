"""K628: `tenant rewrap` times out with 32,000 tenants on a store of the standard latency. --control has 60 tenants."""

# requires: seconds=170 cores=4

import os
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import TenantCluster, describe_result
from harness import run_reproduction


def find_bug(is_control: bool) -> tuple[bool, str]:
    tenant_count = 60 if is_control else 32_000
    with ThreadPoolExecutor(16) as executor, TenantCluster() as cluster:
        host = cluster.start_tenant_host("host")
        paths = [f"/v1/tenants/tenant-{index}" for index in range(tenant_count)]
        list(executor.map(lambda path: host.send_request("PUT", path, {}), paths))
        host.stop_process()
        cluster.master_key_path.write_text(f"{os.urandom(32).hex()}\n{cluster.master_key_path.read_text()}\n")
        host = cluster.start_tenant_host("host")
        cluster.store.send_request("PUT", "/_control/settings", {"latency": "20ms..200ms"})
        start_time = time.monotonic()
        result = host.try_command("tenant", "rewrap")
        duration = time.monotonic() - start_time
        return (
            result.returncode != 0,
            f"rewrap of {tenant_count} tenants after {duration:.0f} s: {describe_result(result)}",
        )


run_reproduction(find_bug)
