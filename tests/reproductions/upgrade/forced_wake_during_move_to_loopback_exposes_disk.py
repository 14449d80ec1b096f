#!/usr/bin/env python3
"""K128: an upgrade whose settings do not allow the previous address must be refused, or keep the holder's disks protected.

The holder moves from all addresses to loopback, and loses `allow-cleartext-tokens`. --control keeps that setting.
Needs root for a private network namespace.
"""

from host_cluster import *

CLONE_NEWNET = 0x40000000


def check_wake(is_control):
    require_condition(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster() as cluster:
        settings = {"listen": "0.0.0.0:7070", "advertise_url": "http://127.0.0.1:7070", "allow_cleartext_tokens": True}
        holder, peer = cluster.add_host("a", **settings).start_process(), cluster.add_host("b").start_process()
        holder.url = settings["advertise_url"]
        for name in ["moved", "stalled-forced", "stalled-other"]:
            client = NbdClient(holder.wake_disk(holder.create_disk(name)["name"]))
        client.write_data(0, b"A" * 4096)
        cluster.set_fault(1, "disconnect", request_kind="put", key_contains="heads/stalled", client="a")
        holder.settings.update({"listen": "127.0.0.1:0", "allow-cleartext-tokens": is_control})
        del holder.settings["advertise-url"]
        upgrade = holder.spawn_upgrade()
        has_progressed = wait_until(lambda: "epoch=2" in holder.read_log() or upgrade.poll() is not None, 60)
        require_condition(has_progressed, "no disk has moved")
        if upgrade.poll() is not None:
            require_condition(not is_control and "previous address" in holder.read_log(), "the upgrade failed")
            return client.read_data(0, 4096) != b"A" * 4096, "the upgrade was refused, and the guest is connected"
        peer.wake_disk("stalled-forced", force=True)
        status, body = peer.send_request("POST", "/v1/disks/stalled-other/wake", {})
        return status == 200, f"the wake of a running guest's disk returned status={status} kind={body.get('kind')}"


run_scenario(check_wake)
