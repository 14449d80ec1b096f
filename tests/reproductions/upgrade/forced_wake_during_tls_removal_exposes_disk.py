#!/usr/bin/env python3
"""K128: after a forced wake during an upgrade that turns TLS off, the holder's other disks must still need --force.

The heads name an https URL, at which the successor speaks only plain HTTP. --control leaves TLS on.
"""

import ssl

from host_cluster import *


def check_wake(is_control):
    with Cluster() as cluster:
        certificate_path, key_path = f"{cluster.directory}/host.pem", f"{cluster.directory}/host.key"
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=host "
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        )
        subprocess.run(
            [*command.split(), "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True
        )
        context = ssl.create_default_context(cafile=certificate_path)
        OPENER.handle_open["https"] = []
        OPENER.add_handler(urllib.request.HTTPSHandler(context=context))
        holder = cluster.add_host(
            "a", tls_cert=certificate_path, tls_key=key_path, tls_ca=certificate_path
        ).start_process()
        peer = cluster.add_host("b", tls_ca=certificate_path).start_process()
        for name in ["moved", "stalled-forced", "stalled-other"]:
            client = NbdClient(holder.wake_disk(holder.create_disk(name)["name"]))
        client.write_data(0, b"A" * 4096)
        cluster.set_fault(1, "disconnect", request_kind="put", key_contains="heads/stalled", client="a")
        if not is_control:
            del holder.settings["tls-cert"], holder.settings["tls-key"]
        holder.spawn_upgrade()
        require_condition(wait_until(lambda: "epoch=2" in holder.read_log(), 60), "no disk has moved")
        peer.wake_disk("stalled-forced", force=True)
        status, body = peer.send_request("POST", "/v1/disks/stalled-other/wake", {})
        return status == 200, f"the wake of a running guest's disk returned status={status} kind={body.get('kind')}"


run_scenario(check_wake)
