"""U2 (K323): a wake of a fork times out while the store does not answer for `pins/`. SIGTERM must still end the host.

With --head, the store does not answer for the fork's head instead. With --control, there is no wake.
"""

from pending_pin_support import *

SILENT_PREFIX = "heads/fork" if "--head" in sys.argv else "pins/"
EXIT_TIMEOUT_SECONDS = 20


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store)
        create_parent(host)
        send_request(host, "POST", FORKS_PATH, {"name": "fork"})
        guest = NbdClient(wake_disk(host, "guest", MIB))
        add_fault(store, 1, "drop_request", key_contains=SILENT_PREFIX)
        if not IS_CONTROL:
            try_request(host, "POST", "/v1/disks/fork/wake", {}, 3)
        guest.write(0, create_block(0))
        host.terminate()
        has_exited = wait_until(lambda: host.poll() is not None, EXIT_TIMEOUT_SECONDS)
        is_suspended = "disk is suspended disk=guest" in read_log(host)
        kill_process(host)
        remove_faults(store)
        client = NbdClient(wake_disk(cluster.start_host("reader", store), "guest", force=True))
        lost_blocks = list_lost_blocks(client, [0])
        require(not lost_blocks, "the completed write is lost, which is not the expected failure")
        return not has_exited, f"{EXIT_TIMEOUT_SECONDS} s after SIGTERM: {has_exited=} {is_suspended=}"


run_main(run_test)
