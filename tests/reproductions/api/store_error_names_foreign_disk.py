#!/usr/bin/env python3
"""T2: while the store fails, `hosts` shows a `prefix=` token the names of other tenants' disks, in `undeletes/` keys.

Tenant B undeletes `team-b.secret` while the store answers 500 to the write of the undelete marker. With `--create`, it
creates the disk while the listing of those markers fails. With `--control`, the write of the head fails instead.
"""

import json
import sys
import time

from api_cluster import OTHER_TENANT_TOKEN, TENANT_TOKEN, Cluster, SetupError, call_api, run_check, send_request

FOREIGN_NAME = "team-b.secret"


def check_diagnostics(is_control):
    with Cluster() as cluster:
        url = cluster.start_host("host-1").url
        command = ["create", FOREIGN_NAME, "--size", "1G"]
        if "--create" not in sys.argv:
            cluster.run_cli(url, *command, token=OTHER_TENANT_TOKEN)
            call_api(url, "POST", f"/v1/disks/{FOREIGN_NAME}/delete", token=OTHER_TENANT_TOKEN)
            command = ["undelete", FOREIGN_NAME]
        fault = {"request_kind": "put", "key_contains": "heads/"} if is_control else {"key_contains": "undeletes/"}
        cluster.set_fault({"kind": "internal_error", **fault})
        cluster.start_cli(url, *command, token=OTHER_TENANT_TOKEN)
        errors, deadline = set(), time.monotonic() + 12
        while time.monotonic() < deadline:
            errors.add(send_request(url, "GET", "/v1/host", token=TENANT_TOKEN)[1]["error"])
            time.sleep(0.1)
        if not (errors := sorted(errors - {None})):
            raise SetupError("the host reported no store error within 12 s")
        leaks = [error for error in errors if FOREIGN_NAME in error]
        return bool(leaks), f"prefix=team-a. received {json.dumps((leaks or errors)[0])}"


run_check(check_diagnostics)
