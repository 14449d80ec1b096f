"""K594: `wakedisk host --replace` skips its check of file descriptors if the daemon has a key store and is not root.

docs/operation.md promises that an upgrade fails, and changes nothing, if "the host uses over 70% of its limit on file
descriptors". A daemon with a key store is not dumpable, so its successor cannot list its `/proc/PID/fd`, and counts 0. If the
script is root, the daemon runs as another user. With `--control`, the daemon has no key store.
"""

import os
import resource
import shutil

from deployment import TenantCluster
from harness import BINARY, AttachedClient, Server, find_program, run_reproduction

UNPRIVILEGED_ID = 61001
DESCRIPTOR_LIMIT = 600
DISK_COUNT = 210


def find_bug(is_control: bool) -> tuple[bool, str]:
    with TenantCluster() as cluster:
        # The project's directory can be inaccessible to other users.
        cluster.binary = shutil.copy(BINARY, cluster.directory)
        if os.geteuid() == 0:
            for path in [cluster.directory, cluster.socket_directory, *cluster.directory.iterdir()]:
                os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
            identity = [f"--reuid={UNPRIVILEGED_ID}", f"--regid={UNPRIVILEGED_ID}", "--clear-groups"]
            cluster.command_prefix = [find_program("setpriv"), *identity]
        resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))

        def start_host(*arguments: str) -> Server:
            if is_control:
                return cluster.start_host("host", cluster.store, *arguments)
            return cluster.start_tenant_host("host", *arguments)

        host, guests = start_host(), []
        for index in range(DISK_COUNT):
            host.send_request("PUT", f"/v1/disks/disk-{index}", {"size": 1 << 20})
            guests.append(AttachedClient(host.send_request("POST", f"/v1/disks/disk-{index}/wake", {})))
        try:
            start_host("--replace")
        except RuntimeError as error:
            if "over 70%" not in str(error):
                raise
            return False, str(error).strip().splitlines()[-1]
        return (
            True,
            f"the replacement ran with {DISK_COUNT} connected guests and a limit of {DESCRIPTOR_LIMIT} descriptors",
        )


run_reproduction(find_bug)
