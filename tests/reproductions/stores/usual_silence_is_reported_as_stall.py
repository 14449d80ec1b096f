"""docs/operation.md: a request may "be silent for twice as long as any that succeeded in the last 5 minutes".

A buffering proxy holds each large PUT for 10 s, and the first for 12 s. The host must be `healthy` after its first large PUT.
With --control, each PUT is held 0.1 s longer than the previous one, so that each success replaces the stored maximum.
"""

import contextlib

from store_support import *

DURATION, LARGE_PUT_BYTES = 350, 10 * MIB


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        proxy, flush_times = Proxy(store.url), []
        host = cluster.start_host("host", proxy)
        client = NbdClient(wake_disk(host, "disk", 64 * MIB))

        def delay_request(method, path, message):
            if method == "PUT" and len(message) > LARGE_PUT_BYTES:
                time.sleep(10 + len(flush_times) / 10 if IS_CONTROL else 10 if flush_times else 12)

        def write_disk():
            with contextlib.suppress(ConnectionError):
                while True:
                    client.write(0, os.urandom(15 * MIB))
                    client.flush()
                    flush_times.append(time.monotonic())
                    time.sleep(5)

        proxy.handle_request = delay_request
        threading.Thread(target=write_disk, daemon=True).start()
        require(wait_until(lambda: flush_times, 60), "the first flush did not end within 60 s")
        time.sleep(5)
        reports = []
        while (elapsed := time.monotonic() - flush_times[0]) < DURATION:
            state = send_request(host, "GET", "/v1/host")
            if state["state"] != "healthy":
                reports.append((round(elapsed), round(time.monotonic() - flush_times[-1]), state["error"]))
            time.sleep(0.5)
        error_count = sum_metric(host, "store_failed_requests_total")
        return bool(reports), (
            f"{len(flush_times)} flushes, error_count={error_count}, {len(reports)} stalled samples; "
            f"(elapsed, seconds since the last flush, error): {reports[:2]}"
        )


run_main(run_test)
