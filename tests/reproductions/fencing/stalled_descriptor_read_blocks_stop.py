"""U2 (K323): a wake of a disk that is awake on a peer times out, because this host gets no answer for that peer's descriptor.

The wake has changed nothing, so SIGTERM must end the host. With --sleep, the request is a sleep.
With --control, there is no request.
"""

from pending_pin_support import *

EXIT_TIMEOUT_SECONDS = 20


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        peer = cluster.start_host("peer", store)
        wake_disk(peer, "disk", MIB)
        (descriptor_key,) = (key for key in list_keys(store, "logs") if key.endswith("/descriptor"))
        host = cluster.start_host("host", store)
        wake_disk(host, "guest", MIB)
        add_fault(store, 1, "drop_request", client="host", key_contains=descriptor_key.removeprefix("test/"))
        if not IS_CONTROL:
            operation = "sleep" if "--sleep" in sys.argv else "wake"
            result = try_request(host, "POST", f"/v1/disks/disk/{operation}", {} if operation == "wake" else None, 3)
            require(isinstance(result, TimeoutError), f"the request did not time out: {result!r}")
        host.terminate()
        has_exited = wait_until(lambda: host.poll() is not None, EXIT_TIMEOUT_SECONDS)
        is_suspended = "disk is suspended disk=guest" in read_log(host)
        return not has_exited, f"{EXIT_TIMEOUT_SECONDS} s after SIGTERM: {has_exited=} {is_suspended=}"


run_main(run_test)
