#!/usr/bin/env python3
"""K347: a host refuses a wrong --tls-ca, loads it when its certificate expires, and keeps it after the renewal.

With --control, the certificate is renewed before it expires.
"""

from tls_support import *


def check_expiry(is_control):
    with Cluster() as cluster:
        directory = cluster.directory
        own, wrong = create_authority(directory, "own"), create_authority(directory, "wrong")
        hosts = []
        for name, end in (("b", 1000), ("a", 1000 if is_control else 8)):
            cert, ca = f"{directory}/{name}.cert", f"{directory}/{name}.ca"
            replace_file(cert, create_certificate(directory, "own", end=end))
            replace_file(ca, own)
            hosts.append(cluster.add_host(name, tls_cert=cert, tls_key=cert, tls_ca=ca).start_process())
        peer, host = hosts
        peer.create_disk("d")
        peer.wake_disk("d")
        replace_file(ca, wrong)
        require_condition(wait_until(lambda: "would refuse" in host.read_log(), 4), "the host did not refuse --tls-ca")
        time.sleep(10)
        replace_file(cert, create_certificate(directory, "own"))
        time.sleep(3)
        body = host.require_response("GET", "/v1/hosts")
        states = {entry["name"]: entry["state"] for entry in (body["hosts"] if isinstance(body, dict) else body)}
        return states["b"] != "healthy", f"host states seen by a: {states}"


run_scenario(check_expiry)
