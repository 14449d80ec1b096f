#!/usr/bin/env python3
"""`delete --purge` must not answer `not_found` for a disk that is retained or live during the whole request.

The disk is undeleted while the proxy delays the response to the purge's first listing. The control undeletes it beforehand.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, second_host = StoreProxy(cluster.store.url), cluster.start_host("host-2", "--gc-rate", "0")
        cluster.store.url = proxy.url
        first_host = cluster.start_host("host-1", "--gc-rate", "0")
        is_held, is_released = threading.Event(), threading.Event()
        cluster.check_cli(second_host, "create", "disk", "--size", "1M")
        cluster.check_cli(second_host, "delete", "disk")

        def handle_request(request):
            response = request.forward()
            if "prefix=test/heads/disk/" in request.path and not IS_CONTROL:
                is_held.set()
                is_released.wait(20)
            return response

        proxy.handle_request = handle_request
        if IS_CONTROL:
            cluster.check_cli(second_host, "undelete", "disk")
        process = cluster.start_cli(first_host, "delete", "disk", "--purge")
        if not IS_CONTROL:
            assert is_held.wait(60)
            cluster.check_cli(second_host, "undelete", "disk")
        is_released.set()
        output = process.communicate(timeout=100)[0].strip()
        is_live = cluster.run_cli(second_host, "status", "disk")[0] == 0
        return is_live and "does not exist" in output, f"{output}; is_live={is_live}"


run_script(check)
