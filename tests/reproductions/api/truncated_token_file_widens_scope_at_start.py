#!/usr/bin/env python3
"""T1, T2 (K220): a host that starts with a partly written token file gives a token a wider scope than the complete file does.

The file ends after a tenant's token, before its scope and without a line ending. `--control` writes the complete file.
"""

from api_cluster import HOST_TOKEN, TENANT_TOKEN, Cluster, SetupError, call_api, run_check, send_request

TRUNCATED_TEXT = f"{HOST_TOKEN} host\n{TENANT_TOKEN}"
COMPLETE_TEXT = f"{TRUNCATED_TEXT} prefix=team-a.\n"


def check_scope(is_control):
    with Cluster() as cluster:
        with open(cluster.token_path, "w") as file:
            file.write(COMPLETE_TEXT if is_control else TRUNCATED_TEXT)
        try:
            host = cluster.start_host("host-1")
        except SetupError as error:
            if is_control or cluster.token_path not in str(error):
                raise
            return False, "the host refused the truncated token file"
        call_api(host.url, "PUT", "/v1/disks/team-b.disk", {"size": 1 << 30}, token=HOST_TOKEN)
        status, _ = send_request(host.url, "GET", "/v1/disks/team-b.disk", token=TENANT_TOKEN)
        if status not in (200, 401, 403):
            raise SetupError(f"GET /v1/disks/team-b.disk returned {status}")
        return status == 200, f"the token for prefix=team-a. got status {status} for team-b.disk"


run_check(check_scope)
