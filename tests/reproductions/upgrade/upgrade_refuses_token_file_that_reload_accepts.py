#!/usr/bin/env python3
"""K348: a host that started with "old\\nnew" refuses an upgrade right after the file becomes "new", although it reloads that file.

With --control, the upgrade starts after the reload.
"""

from tls_support import *

NEW_TOKEN = "new-token-0123456789abcdef"


def check_upgrade(is_control):
    with Cluster() as cluster:
        path = f"{cluster.directory}/tokens"
        replace_file(path, f"{TOKEN}\n{NEW_TOKEN}")
        host = cluster.add_host("a", token_file=path).start_process()
        time.sleep(0.3)
        replace_file(path, NEW_TOKEN)
        time.sleep(3 * is_control)
        status = host.run_upgrade()[0]
        time.sleep(3)
        token_status = get_status(host, NEW_TOKEN)
        return (
            status != 0 and token_status == 200,
            f"upgrade exit status {status}, HTTP status of the new token {token_status}",
        )


run_scenario(check_upgrade)
