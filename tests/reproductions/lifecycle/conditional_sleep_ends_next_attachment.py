#!/usr/bin/env python3
"""Like sleep_ends_next_attachment.py, for a sleep with `if_content_version` and a second guest that has not written yet."""

import concurrent.futures, threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        proxy, second_host = StoreProxy(cluster.store.url), cluster.start_host("host-2")
        cluster.store.url = proxy.url
        first_host, has_woken, put_count = cluster.start_host("host-1"), threading.Event(), [0]
        version = write_disk(first_host, "disk", [(0, b"1" * BLOCK_SIZE)], MIB)["content_version"]
        open_disk(first_host, "disk").close()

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
        sleep = pool.submit(call_api, first_host, "POST", f"/v1/disks/disk/sleep?if_content_version={version}")
        client = wait_until(try_wake, 30, 0.01)
        has_woken.set()
        sleep.exception()
        try:
            client.flush()
            return False, "the second guest continues"
        except (NbdError, OSError) as error:
            return True, f"the second guest failed ({error})"


run_script(check)
