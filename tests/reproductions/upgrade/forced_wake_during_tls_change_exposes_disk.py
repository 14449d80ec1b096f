#!/usr/bin/env python3
"""K128: after a forced wake during an upgrade that turns TLS on, the holder's other disks must still need --force.

The heads name an http URL, at which the successor speaks only TLS. The probe fails, and a plain wake ends a running guest.
--control leaves TLS off.
"""

from host_cluster import *


def create_certificate(directory):
    """Writes `ca.pem`, and `host.pem` and `host.key` for 127.0.0.1."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    for arguments in [
        "-keyout ca.key -out ca.pem -subj /CN=authority",
        "-keyout host.key -out host.pem -subj /CN=host -CA ca.pem -CAkey ca.key "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ]:
        subprocess.run(command + arguments.split(), cwd=directory, check=True, capture_output=True)


def check_wake(is_control):
    with Cluster() as cluster:
        directory = cluster.directory
        create_certificate(directory)
        holder, peer = (cluster.add_host(name, tls_ca=f"{directory}/ca.pem").start_process() for name in "ab")
        for name in ["moved", "stalled-forced", "stalled-other"]:
            client = NbdClient(holder.wake_disk(holder.create_disk(name)["name"]))
        client.write_data(0, b"A" * 4096)
        cluster.set_fault(1, "disconnect", request_kind="put", key_contains="heads/stalled", client="a")
        if not is_control:
            holder.settings.update({"tls-cert": f"{directory}/host.pem", "tls-key": f"{directory}/host.key"})
        holder.spawn_upgrade()
        require_condition(wait_until(lambda: "epoch=2" in holder.read_log(), 60), "no disk has moved")
        peer.wake_disk("stalled-forced", force=True)
        status, body = peer.send_request("POST", "/v1/disks/stalled-other/wake", {})
        return status == 200, f"the wake of a running guest's disk returned status={status} kind={body.get('kind')}"


run_scenario(check_wake)
