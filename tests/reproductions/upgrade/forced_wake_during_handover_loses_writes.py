#!/usr/bin/env python3
"""D9: a forced wake during a healthy holder's `upgrade` must have it sleep the disk, which keeps the unflushed writes.

Default settings and no fault. An API request in flight delays the hand-over by 0.8 s. With --control, the wake follows the upgrade.
"""

from host_cluster import *

DATA = b"A" * 4096


def check_writes(is_control):
    with Cluster("--latency=20ms") as cluster:
        holder, peer = cluster.add_host("a").start_process(), cluster.add_host("b").start_process()
        client = NbdClient(holder.wake_disk(holder.create_disk("disk")["name"]))
        client.write_data(0, DATA)
        request = socket.create_connection(("127.0.0.1", int(holder.url.rsplit(":", 1)[1])))
        request.sendall(
            f"PUT /v1/disks/other HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 14\r\n\r\n".encode()
        )
        upgrade = holder.spawn_upgrade()
        wait_for_transfer_start(holder)
        threading.Timer(0.8, request.sendall, [b'{"size": 4096}']).start()
        if is_control:
            upgrade.wait(60)
        is_intact = NbdClient(peer.wake_disk("disk", force=True)).read_data(0, len(DATA)) == DATA
        reason = peer.require_response("GET", "/v1/disks/disk")["last_holder"]["reason"]
        return not is_intact, f"the unflushed write was {'kept' if is_intact else 'lost'}, with {reason=}"


run_scenario(check_writes)
