#!/usr/bin/env python3
"""T2: the error of `delete --purge --damaged` shows a `prefix=` token the name of another tenant's damaged fork.

`--control` leaves the head of the fork intact.
"""

from api_cluster import TENANT_TOKEN, Cluster, SetupError, run_check, send_request


def check_error(is_control):
    with Cluster() as cluster:
        url = cluster.start_host("host-1").url
        cluster.run_cli(url, "create", "team-a.parent", "--size", "1G")
        cluster.run_cli(url, "create", "team-b.secret", "--from", "team-a.parent")
        for name in ["team-a.parent"] if is_control else ["team-a.parent", "team-b.secret"]:
            path = f"/api/heads/{name}/00000000"
            head = cluster.send_store_request("GET", path)
            cluster.send_store_request("PUT", path, head[:-1] + bytes([head[-1] ^ 1]))
        status, error = send_request(url, "POST", "/v1/disks/team-a.parent/purge", {"damaged": True}, TENANT_TOKEN)
        if status != 409:
            raise SetupError(f"expected status 409, got {status}: {error}")
        return "team-b.secret" in error["message"], error["message"]


run_check(check_error)
