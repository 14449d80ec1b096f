"""K323: requests for forks whose pins are complete time out while the store does not answer for `pins/`.

With --control, there is no fault.
"""

from concurrent.futures import ThreadPoolExecutor

from pending_pin_support import *

TIMEOUT_SECONDS = 15
# The method, path suffix and body of the request for each fork.
REQUESTS = {
    "create": ("PUT", "", {"size": 16 * MIB}),
    "resize": ("PUT", "/size", {"size": 32 * MIB}),
    "labels": ("PATCH", "/labels", {"labels": {"a": "b"}}),
    "sleep": ("POST", "/sleep", None),
    "delete": ("POST", "/delete", None),
    "wake": ("POST", "/wake", {}),
}


def has_timed_out(host, name):
    method, suffix, body = REQUESTS[name]
    try:
        send_request(host, method, f"/v1/disks/{name}{suffix}", body, TIMEOUT_SECONDS)
    except TimeoutError:
        return True
    return False


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store)
        create_parent(host)
        for name in REQUESTS:
            send_request(host, "POST", FORKS_PATH, {"name": name})
        if not IS_CONTROL:
            add_fault(store, 1, "drop_request", key_contains="pins/")
        with ThreadPoolExecutor(len(REQUESTS)) as pool:
            futures = {name: pool.submit(has_timed_out, host, name) for name in REQUESTS}
        blocked_requests = [name for name, future in futures.items() if future.result()]
        return bool(blocked_requests), f"requests without a response in {TIMEOUT_SECONDS} s: {blocked_requests}"


run_main(run_test)
