"""U2 (K323): an `undelete` of a fork is repeated after its wake, and times out while the store does not answer for `pins/`.

SIGTERM must still suspend that fork, and end the host. With --sleep, a `sleep` must make its write durable instead.
With --control, the `undelete` is not repeated.
"""

from pending_pin_support import *

EXIT_TIMEOUT_SECONDS = 20


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        host = cluster.start_host("host", store, "--api-timeout=5s")
        create_parent(host)
        send_request(host, "POST", FORKS_PATH, {"name": "fork"})
        send_request(host, "POST", "/v1/disks/fork/delete")
        send_request(host, "POST", "/v1/disks/fork/undelete", {})
        guest = NbdClient(wake_disk(host, "fork"))
        wake_disk(host, "other", MIB)
        send_request(host, "POST", "/v1/disks/fork/undelete", {})
        add_fault(store, 1, "drop_request", key_contains="pins/")
        if not IS_CONTROL:
            print("undelete:", try_request(host, "POST", "/v1/disks/fork/undelete", {}))
        flush_blocks(guest, [40])
        guest.write(41 * BLOCK_SIZE, create_block(41))
        if "--sleep" in sys.argv:
            result = try_request(host, "POST", "/v1/disks/fork/sleep")
            try:
                guest.read(0, BLOCK_SIZE)
                is_connected = True
            except OSError:
                is_connected = False
            return isinstance(result, Exception), f"{is_connected=} sleep={str(result)[:200]}"
        host.terminate()
        has_exited = wait_until(lambda: host.poll() is not None, EXIT_TIMEOUT_SECONDS)
        suspended_disks = re.findall(r"disk is suspended disk=(\w+)", read_log(host))
        kill_process(host)
        remove_faults(store)
        client = NbdClient(wake_disk(cluster.start_host("reader", store), "fork", force=True))
        require(not list_lost_blocks(client, [40]), "the flushed write is lost, which is not the expected failure")
        lost_blocks = list_lost_blocks(client, [41])
        summary = (
            f"{EXIT_TIMEOUT_SECONDS} s after SIGTERM: {has_exited=} {suspended_disks=}; after SIGKILL: {lost_blocks=}"
        )
        return not has_exited, summary


run_main(run_test)
