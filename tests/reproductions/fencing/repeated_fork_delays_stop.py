"""U2 (K323): a `create --from` of an awake fork is repeated while `pins/` does not answer. SIGTERM must expire that request.

With --control, the request is not repeated.
"""

from pending_pin_support import *

EXIT_TIMEOUT_SECONDS = 20


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store)
        create_parent(host)
        send_request(host, "POST", FORKS_PATH, {"name": "fork"})
        guest = NbdClient(wake_disk(host, "fork"))
        wake_disk(host, "other", MIB)
        add_fault(store, 1, "drop_request", key_contains="pins/")
        if not IS_CONTROL:
            arguments = (host, "POST", FORKS_PATH, {"name": "fork"}, 100)
            threading.Thread(target=try_request, args=arguments, daemon=True).start()
        time.sleep(1)
        guest.write(41 * BLOCK_SIZE, create_block(41))
        host.terminate()
        start_time = time.monotonic()
        has_exited = wait_until(lambda: host.poll() is not None, 80)
        seconds = time.monotonic() - start_time
        return seconds > EXIT_TIMEOUT_SECONDS, f"{has_exited=} after {seconds:.0f} s"


run_main(run_test)
