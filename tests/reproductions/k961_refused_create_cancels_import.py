"""K961: a `create` that fails with `quota_exceeded` cancels the running import of its name.

docs/tenants.md promises that such a request "has no effect". An import of 600 MiB runs, the quota is lowered from 1 GiB to
500 MiB, and a `create` of 550 MiB with that name is refused. With `--control`, the refused `create` has 700 MiB.
"""

from deployment import TenantCluster
from harness import MIB, run_reproduction, wait_until


def find_bug(is_control: bool) -> tuple[bool, str]:
    token = {"name": "acme", "token": "acme-token", "scope": "prefix=acme."}
    with TenantCluster([token | {"quota": {"size": "1G"}}]) as cluster:
        host = cluster.start_tenant_host("host")
        started = host.send_request("POST", "/v1/imports", {"name": "acme.db", "size": 600 * MIB}, token="acme-token")
        cluster.write_tokens([token | {"quota": {"size": "500M"}}])
        wait_until(lambda: host.find_log_lines("reloaded the API tokens"), "the reload")
        size = (700 if is_control else 550) * MIB
        creation = host.try_request("PUT", "/v1/disks/acme.db", {"size": size}, "acme-token")
        assert creation.kind == "quota_exceeded", creation
        completion = host.try_request("POST", f"/v1/imports/{started['id']}/finish", token="acme-token")
        return (
            completion.kind != "ok",
            f"create: {creation.kind}; the end of the import: {completion.kind} {completion.body}",
        )


run_reproduction(find_bug)
