"""Adds certificates and token files to host_cluster. Needs `openssl` on PATH."""

import ssl, host_cluster
from host_cluster import *

CONTEXT = ssl._create_unverified_context()
host_cluster.OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=CONTEXT), DeadlineHandler
)


def replace_file(path, text):
    with open(path + ".new", "w", newline="") as file:
        file.write(text)
    os.chmod(path + ".new", 0o644)
    os.rename(path + ".new", path)


def run_openssl(*arguments):
    subprocess.run(["openssl", *arguments], check=True, capture_output=True)


KEY_OPTIONS = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]


def create_authority(directory, name):
    run_openssl(
        "req",
        "-x509",
        *KEY_OPTIONS,
        "-subj",
        f"/CN={name}",
        "-keyout",
        f"{directory}/{name}.key",
        "-out",
        f"{directory}/{name}.pem",
    )
    return open(f"{directory}/{name}.pem").read()


def create_certificate(directory, issuer, start=-1000, end=100000, address="127.0.0.1"):
    """Returns the PEM text of a certificate and its key. `start` and `end` are seconds from now."""
    base = tempfile.mkdtemp(dir=directory)
    open(f"{base}/index", "w").close()
    open(f"{base}/config", "w").write(
        f"[ca]\ndefault_ca=d\n[d]\ndatabase={base}/index\nnew_certs_dir={base}\nrand_serial=yes\ndefault_md=sha256\npolicy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n[e]\nsubjectAltName=IP:{address}\n"
    )
    format_time = lambda offset: time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + offset))
    run_openssl("req", *KEY_OPTIONS, "-subj", "/CN=host", "-keyout", f"{base}/key", "-out", f"{base}/csr")
    run_openssl(
        "ca",
        "-batch",
        "-notext",
        "-config",
        f"{base}/config",
        "-cert",
        f"{directory}/{issuer}.pem",
        "-keyfile",
        f"{directory}/{issuer}.key",
        "-in",
        f"{base}/csr",
        "-out",
        f"{base}/crt",
        "-startdate",
        format_time(start),
        "-enddate",
        format_time(end),
    )
    return open(f"{base}/crt").read() + open(f"{base}/key").read()


def get_status(host, token):
    request = urllib.request.Request(host.url + "/v1/disks", headers={"Authorization": f"Bearer {token}"})
    try:
        return host_cluster.OPENER.open(request, timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code
