#!/usr/bin/env python3
"""A successful fork of the current content must delete its snapshot `fork-...`.

The source is woken on another host while the proxy delays the PUT of the fork's head. The control does not wake it.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, second_host = StoreProxy(cluster.store.url), cluster.start_host("host-2")
        cluster.store.url = proxy.url
        first_host, is_held, is_released = cluster.start_host("host-1"), threading.Event(), threading.Event()
        cluster.check_cli(first_host, "create", "disk", "--size", "1M")

        def handle_request(request):
            if request.method == "PUT" and "/heads/copy/" in request.path:
                is_held.set()
                is_released.wait(20)
            return request.forward()

        proxy.handle_request = handle_request
        process = cluster.start_cli(first_host, "create", "copy", "--from", "disk")
        is_held.wait(60)
        if not IS_CONTROL:
            cluster.check_cli(second_host, "wake", "disk")
        is_released.set()
        output = process.communicate(timeout=100)[0].strip()
        names = [snapshot["name"] for snapshot in call_api(second_host, "GET", "/v1/disks/disk/snapshots")["snapshots"]]
        return process.returncode == 0 and bool(names), f"{output}; the source has the snapshots {names}"


run_script(check)
