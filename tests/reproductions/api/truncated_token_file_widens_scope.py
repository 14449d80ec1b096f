#!/usr/bin/env python3
"""T1, T2: a host that reloads a partly written token file gives a token a wider scope than the complete file does.

The file is rewritten in place, and truncated after a token, inside its prefix, and after a header line of `#` characters.
`--control` writes the complete file.
"""

import signal
import time

from api_cluster import HOST_TOKEN, TENANT_TOKEN, Cluster, call_api, run_check, send_request

HEADER = "####"
TEXT = f"{HEADER}\n{HOST_TOKEN} host\n{TENANT_TOKEN} prefix=team-a.\n"
RELOAD_SECONDS = 3


def check_scopes(is_control):
    with Cluster() as cluster:
        host = cluster.start_host("host-1")
        call_api(host.url, "PUT", "/v1/disks/team-b.disk", {"size": 1 << 30})
        violations = []
        for token, suffix in [(TENANT_TOKEN, TENANT_TOKEN), (TENANT_TOKEN, "prefix=team"), (HEADER, f"{HEADER}\n")]:
            with open(cluster.token_path, "w") as file:
                file.write(TEXT if is_control else TEXT[: TEXT.index(suffix) + len(suffix)])
            host.send_signal(signal.SIGHUP)
            time.sleep(RELOAD_SECONDS)
            if send_request(host.url, "GET", "/v1/disks/team-b.disk", token=token)[0] not in (401, 403):
                violations.append(suffix)
        return bool(violations), f"a token reaches team-b.disk if the file ends with any of {violations}"


run_check(check_scopes)
