#!/usr/bin/env python3
"""A `create` that has created its disk must not fail with `already_exists`, which says that a different disk has the name.

The disk is resized before the response to the PUT of its head is lost. The control does not resize it.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, second_host = StoreProxy(cluster.store.url), cluster.start_host("host-2")
        cluster.store.url = proxy.url
        first_host, is_applied, is_released = cluster.start_host("host-1"), threading.Event(), threading.Event()

        def handle_request(request):
            response = request.forward()
            if request.method == "PUT" and "/heads/disk/" in request.path and not is_released.is_set():
                is_applied.set()
                is_released.wait(20)
                return None
            return response

        proxy.handle_request = handle_request
        process = cluster.start_cli(first_host, "create", "disk", "--size", "1M")
        assert is_applied.wait(60)
        if not IS_CONTROL:
            cluster.check_cli(second_host, "resize", "disk", "2M")
        is_released.set()
        output = process.communicate(timeout=100)[0].strip()
        return process.returncode != 0 and "already exists" in output, output


run_script(check)
