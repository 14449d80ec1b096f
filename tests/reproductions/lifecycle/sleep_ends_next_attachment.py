#!/usr/bin/env python3
"""One `sleep` must end one attachment. A wake without `--force` succeeds only once that sleep has taken effect, so the sleep
must neither end that wake's attachment nor return the version of its writes.

The store applies the sleep's PUT of the head, and the first host receives the responses to it and to its duplicates only after
the wake. The control delays no response.
"""

import threading

from lifecycle_support import *
from store_proxy import StoreProxy


def check():
    with Cluster("--latency", "0") as cluster:
        proxy, second_host = StoreProxy(cluster.store.url), cluster.start_host("host-2")
        cluster.store.url = proxy.url
        first_host, has_woken, put_count = cluster.start_host("host-1"), threading.Event(), [0]
        client = open_disk(first_host, "disk", MIB)
        client.write(0, b"1" * BLOCK_SIZE)
        client.flush()
        client.close()

        def handle_request(request):
            response = request.forward()
            if request.method == "PUT" and "/heads/disk/" in request.path and not IS_CONTROL:
                put_count[0] += 1
                # The response to the first PUT is lost. Its duplicate is refused, as the head has changed.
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
        process = cluster.start_cli(first_host, "sleep", "disk", "--json")
        client = wait_until(try_wake, 30, 0.01)
        client.write(0, b"2" * BLOCK_SIZE)
        has_woken.set()
        output = process.communicate(timeout=100)[0]
        if process.returncode:
            raise RuntimeError(f"the sleep failed: {output}")
        try:
            client.flush()
            return False, "the second guest continues"
        except (NbdError, OSError) as error:
            version = json.loads(output)["content_version"]
            state = call_api(second_host, "GET", "/v1/disks/disk")["state"]
            data = open_disk(second_host, "disk", if_content_version=version).read(0, 1)
            return True, f"the second guest failed ({error}), the disk was {state}, and the sleep's version has {data}"


run_script(check)
