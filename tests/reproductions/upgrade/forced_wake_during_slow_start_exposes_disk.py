#!/usr/bin/python3
"""U2, D9, S4: a forced wake of one disk must not let others take a healthy holder's other disks (K28).

After a graceful restart, the daemon serves each disk as soon as it is resumed, but its API only once all are, or after
10 s. The store is slow for one disk's head. Meanwhile a peer forces a second disk, which seals the log because nothing
answers at the URL. The re-attachment of a third disk is slow too. A plain wake of that one succeeds, since its holder
is silent, although the guest is running. The guest ends, and its completed writes are lost.

In the control, the first disk's head is not slow, and SIGSTOP during the forced wake causes the same seal. Default
settings.
"""

from host_cluster import *


def connect_guest(attachment):
    try:
        return NbdClient(attachment)
    except OSError:
        return None


def run_test(is_control):
    with Cluster("--latency=20ms") as cluster:
        host, peer = cluster.add_host("host").start_process(), cluster.add_host("peer").start_process()
        attachments = {}
        for name in ("slow", "forced", "running"):
            host.create_disk(name)
            attachments[name] = host.wake_disk(name)
        require_condition(host.stop_process(), "the host did not stop")
        host.pin_port()
        if not is_control:
            cluster.set_fault(1, "drop_request", client="host", key_contains="heads/slow/")
        process = host.spawn_process()
        guests = [wait_until(lambda: connect_guest(attachments[name]), 30) for name in ("forced", "running")]
        require_condition(all(guests), "the disks were not resumed")
        guest = guests[1]
        guest.write_data(0, b"W" * 4096)
        cluster.set_fault(2, "drop_request", client="host", key_contains="heads/running/")
        if is_control:
            process.send_signal(signal.SIGSTOP)
        peer.wake_disk("forced", force=True)
        process.send_signal(signal.SIGCONT)
        status, response = peer.send_request("POST", "/v1/disks/running/wake", {})
        cluster.clear_faults()
        try:
            guest.flush_disk()
        except OSError as error:
            require_condition(status == 200, f"the flush failed with {error}, and the wake with {response}")
            is_lost = NbdClient(response).read_data(0, 4096) != b"W" * 4096
            return True, f"a plain wake took the disk of a running guest: {error}; completed write lost: {is_lost}"
        return False, f"the guest continues, and the plain wake returned {status}"


run_scenario(run_test)
