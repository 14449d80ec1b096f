#!/usr/bin/env python3
"""A wake elsewhere without `--force` succeeds only once a `sleep` has ended the suspension, so that sleep must not end its attachment.

The store applies the sleep's PUT of the head, and the response is lost after the wake. The control delays no response.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy = StoreProxy(cluster.store.url)
        stopped_host, second_host = cluster.start_host("host-0"), cluster.start_host("host-2")
        cluster.store.url = proxy.url
        first_host, has_woken, put_count = cluster.start_host("host-1"), threading.Event(), [0]
        open_disk(stopped_host, "disk", MIB).close()
        stopped_host.terminate()
        stopped_host.wait(60)

        def handle_request(request):
            response = request.forward()
            if request.method == "PUT" and "/heads/disk/" in request.path and not IS_CONTROL:
                put_count[0] += 1
                is_first = put_count[0] == 1
                has_woken.wait(20)
                return None if is_first else response
            return response

        def try_wake():
            try:
                return open_disk(second_host, "disk")
            except ApiError as error:
                if error.kind != "held_elsewhere":
                    raise

        proxy.handle_request = handle_request
        process = cluster.start_cli(first_host, "sleep", "disk")
        client = wait_until(try_wake, 30, 0.01)
        has_woken.set()
        output = process.communicate(timeout=100)[0].strip()
        try:
            client.flush()
            return False, f"the second guest continues; sleep: {output}"
        except (NbdError, OSError) as error:
            return True, f"the second guest failed ({error}); sleep: {output}"


run_script(check)
