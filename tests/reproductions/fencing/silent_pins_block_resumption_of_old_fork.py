"""U2 (K296, K323): a host of 0.3.0 with a written fork is restarted as this release while `pins/` does not answer.

The fork's pin was never pending. Its guest must be served again, and another SIGTERM must end the host.
With --same-release, the first host runs this release too. With --control, the store answers.
"""

from pending_pin_support import *

TIMEOUT_SECONDS = 20


def is_served(attachment):
    try:
        return not list_lost_blocks(NbdClient(attachment, timeout=2), [40])
    except OSError:
        return False


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=1ms")
        creator = cluster.start_host("creator", store)
        create_parent(creator)
        send_request(creator, "POST", FORKS_PATH, {"name": "fork"})
        binary_variable = "WAKEDISK_BINARY" if "--same-release" in sys.argv else OLD_BINARY
        host = cluster.start_host("host", store, binary_variable=binary_variable)
        attachments = [wake_disk(host, "fork"), wake_disk(host, "other", MIB)]
        for attachment in attachments:
            client = NbdClient(attachment)
            flush_blocks(client, [40])
            client.socket.close()
        host.terminate()
        require(host.wait(TIMEOUT_SECONDS) == 0, "the first stop failed")
        if not IS_CONTROL:
            add_fault(store, 1, "drop_request", key_contains="pins/")
        host = cluster.start_host("host", store)
        is_resumed = wait_until(lambda: is_served(attachments[0]), 10)
        require(is_served(attachments[1]), "the disk that is no fork was not resumed")
        host.terminate()
        has_exited = wait_until(lambda: host.poll() is not None, TIMEOUT_SECONDS)
        kill_process(host)
        remove_faults(store)
        cluster.start_host("host", store)
        is_served_later = wait_until(lambda: is_served(attachments[0]), 5)
        summary = f"{is_resumed=} {has_exited=}; after SIGKILL, the end of the fault and a start: {is_served_later=}"
        return not (is_resumed and has_exited and is_served_later), summary


run_main(run_test)
