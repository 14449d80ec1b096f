#!/usr/bin/env python3
"""K347: a host loads a wrong --tls-ca that it has refused, once its certificate expires after its intermediate authority.

With --control, the certificate expires before the intermediate authority.
"""

from tls_support import *


def create_intermediate(directory, end):
    """Creates the authority "intermediate" below "own", and returns its PEM text. `end` is seconds from now."""
    base = tempfile.mkdtemp(dir=directory)
    replace_file(f"{base}/index", "")
    replace_file(
        f"{base}/config",
        f"[ca]\ndefault_ca=d\n[d]\ndatabase={base}/index\nnew_certs_dir={base}\nrand_serial=yes\ndefault_md=sha256\n"
        "policy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n[e]\nbasicConstraints=critical,CA:TRUE\n",
    )
    start_date, end_date = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + delay)) for delay in (-1000, end))
    key_path, path = f"{directory}/intermediate.key", f"{directory}/intermediate.pem"
    run_openssl("req", *KEY_OPTIONS, "-subj", "/CN=intermediate", "-keyout", key_path, "-out", f"{base}/csr")
    issuer = ["-config", f"{base}/config", "-cert", f"{directory}/own.pem", "-keyfile", f"{directory}/own.key"]
    period = ["-startdate", start_date, "-enddate", end_date]
    run_openssl("ca", "-batch", "-notext", *issuer, *period, "-in", f"{base}/csr", "-out", path)
    return open(path).read()


def check_expiry(is_control):
    with Cluster() as cluster:
        directory = cluster.directory
        own, wrong = create_authority(directory, "own"), create_authority(directory, "wrong")
        hosts = []
        for name in "ba":
            cert, ca = f"{directory}/{name}.cert", f"{directory}/{name}.ca"
            if name == "a":
                intermediate = create_intermediate(directory, 10 if is_control else 6)
                replace_file(cert, create_certificate(directory, "intermediate", end=8) + intermediate)
            else:
                replace_file(cert, create_certificate(directory, "own"))
            replace_file(ca, own)
            hosts.append(cluster.add_host(name, tls_cert=cert, tls_key=cert, tls_ca=ca).start_process())
        peer, host = hosts
        peer.create_disk("d")
        peer.wake_disk("d")
        replace_file(ca, wrong)
        require_condition(wait_until(lambda: "would refuse" in host.read_log(), 4), "the host did not refuse --tls-ca")
        time.sleep(12)
        replace_file(cert, create_certificate(directory, "own"))
        time.sleep(3)
        body = host.require_response("GET", "/v1/hosts")
        states = {entry["name"]: entry["state"] for entry in (body["hosts"] if isinstance(body, dict) else body)}
        return states["b"] != "healthy", f"host states seen by a: {states}"


run_scenario(check_expiry)
