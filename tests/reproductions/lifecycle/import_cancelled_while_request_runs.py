#!/usr/bin/env python3
"""An import is cancelled only after 2 minutes without a request, so one with raised timeouts outlasts a store outage of 150 s.

The control has an outage of 60 s.
"""

from lifecycle_support import *
from store_proxy import StoreProxy
import threading


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, is_available = StoreProxy(cluster.store.url), threading.Event()
        cluster.store.url = proxy.url
        host, has_started = cluster.start_host("host-1", "--api-timeout", "10m"), threading.Event()

        def handle_request(request):
            if request.method == "PUT" and "/packs/" in request.path:
                has_started.set()
            if has_started.is_set() and not is_available.is_set():
                return None
            return request.forward()

        proxy.handle_request = handle_request
        with open(f"{cluster.directory}/disk.raw", "wb") as file:
            file.write(b"1" * (8 * MIB))
        process = cluster.start_cli(host, "import", "disk", "disk.raw", "--timeout", "10m")
        assert has_started.wait(60)
        time.sleep(60 if IS_CONTROL else 150)
        is_available.set()
        output = process.communicate(timeout=120)[0].strip()
        return process.returncode != 0, output


run_script(check)
