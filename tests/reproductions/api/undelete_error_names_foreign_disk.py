#!/usr/bin/env python3
"""T2: an undelete that loses a race shows a `prefix=` token the disk's new name, which is outside its scope.

A proxy holds the store writes of the tenant's host while an operator undeletes the disk under another tenant's prefix.
With `--control`, the tenant's request starts after the operator's has finished.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from api_cluster import TENANT_TOKEN, Cluster, DelayingProxy, SetupError, call_api, run_check, send_request


class HeadWriteProxy(DelayingProxy):
    """Holds every PUT of a head, including hedged ones, until `released` is set."""

    held, released = threading.Event(), threading.Event()

    def copy_bytes(self, source, destination, is_upstream):
        with source:
            try:
                while data := source.recv(65536):
                    if is_upstream and b"PUT /wakedisk/api/heads/" in data:
                        self.held.set()
                        self.released.wait(60)
                    destination.sendall(data)
            except OSError:
                pass


def check_error(is_control):
    with Cluster() as cluster, ThreadPoolExecutor(1) as pool:
        operator_url, proxy = cluster.start_host("host-1").url, HeadWriteProxy(cluster.store.url)
        cluster.store.url = proxy.url
        tenant_url, path = cluster.start_host("host-2").url, "/v1/disks/team-a.disk/undelete"
        cluster.run_cli(operator_url, "create", "team-a.disk", "--size", "1G")
        call_api(operator_url, "POST", "/v1/disks/team-a.disk/delete")

        def start_undelete():
            return pool.submit(send_request, tenant_url, "POST", path, {}, TENANT_TOKEN)

        response = None if is_control else start_undelete()
        if response and not proxy.held.wait(30):
            raise SetupError("host-2 did not write the head within 30 s")
        call_api(operator_url, "POST", path, {"name": "team-b.secret"})
        proxy.released.set()
        status, error = (response or start_undelete()).result()
        if status != 404:
            raise SetupError(f"expected status 404, got {status}: {error}")
        return "team-b.secret" in error["message"], error["message"]


run_check(check_error)
