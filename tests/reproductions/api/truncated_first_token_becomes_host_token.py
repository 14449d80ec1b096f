#!/usr/bin/env python3
"""T1, T2 (K220): a host that starts with a token file that is truncated before its host token gives a tenant the scope `host`.

The file ends after its first word, a tenant's token. `--control` writes the complete file.
"""

from api_cluster import HOST_TOKEN, TENANT_TOKEN, Cluster, SetupError, run_check, send_request

COMPLETE_TEXT = f"{TENANT_TOKEN} prefix=team-a.\n{HOST_TOKEN} host\n"


def check_scope(is_control):
    with Cluster() as cluster:
        with open(cluster.token_path, "w") as file:
            file.write(COMPLETE_TEXT if is_control else TENANT_TOKEN)
        host = cluster.start_host("host-1")
        status, _ = send_request(host.url, "PUT", "/v1/disks/team-b.disk", {"size": 1 << 30}, token=TENANT_TOKEN)
        if status not in (200, 201, 401, 403):
            raise SetupError(f"PUT /v1/disks/team-b.disk returned {status}")
        return status < 300, f"the token for prefix=team-a. got status {status} for the creation of team-b.disk"


run_check(check_scope)
