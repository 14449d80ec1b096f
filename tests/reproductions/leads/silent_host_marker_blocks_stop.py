"""K307: SIGTERM must end a host with log stores while the main bucket does not answer for `hosts/`.

With --control, there is no fault.
"""

from store_support import *

EXIT_TIMEOUT_SECONDS = 60


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=2ms")
        host = cluster.start_host("host", store, *LOG_STORE_ARGUMENTS)
        wait_for_log_stores(host, 3)
        client = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(client, range(30))
        if not IS_CONTROL:
            add_fault(store, 1, "drop_request", key_contains="hosts/")
        flush_blocks(client, range(30, 60))
        time.sleep(1)
        started_at = time.monotonic()
        host.terminate()
        has_exited = wait_until(lambda: host.poll() is not None, EXIT_TIMEOUT_SECONDS)
        return not has_exited, f"exit status {host.poll()} after {time.monotonic() - started_at:.1f} s"


run_main(run_test)
