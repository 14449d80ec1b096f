"""A create must not depend on the heads of older, purged disks of that name. Here the store fails the GETs of one with 500.

With --control, no request fails.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--profile=0")
        host = cluster.start_host("host", store, "--api-timeout=10s")
        for _ in range(3):
            send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
            send_request(host, "POST", "/v1/disks/disk/purge", {})
        if not IS_CONTROL:
            add_fault(store, 1, "internal_error", request_kind="get", key_contains="heads/disk/00000000")
        try:
            send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        except ApiError as error:
            return True, f"the create failed: {error}"
        return False, "the create succeeded"


run_main(run_test)
