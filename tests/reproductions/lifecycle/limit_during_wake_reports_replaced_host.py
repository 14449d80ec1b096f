#!/usr/bin/env python3
"""A `limit` during a wake on a healthy host must succeed or fail with `conflict`, not with `host_unreachable`.

The proxy delays the response to the wake's PUT of the head. The control sends `limit` after the wake.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, is_applied, is_released = StoreProxy(cluster.store.url), threading.Event(), threading.Event()
        cluster.store.url = proxy.url
        host = cluster.start_host("host-1")
        cluster.check_cli(host, "create", "disk", "--size", "1M")

        def handle_request(request):
            response = request.forward()
            if request.method == "PUT" and "/heads/disk/" in request.path and not IS_CONTROL:
                is_applied.set()
                is_released.wait(5)
            return response

        proxy.handle_request = handle_request
        process = cluster.start_cli(host, "wake", "disk")
        process.wait(60) if IS_CONTROL else is_applied.wait(60)
        output = cluster.run_cli(host, "limit", "disk", "--iops", "100", "--json")[1]
        is_released.set()
        return "host_unreachable" in output, " ".join(output.split())[:220]


run_script(check)
