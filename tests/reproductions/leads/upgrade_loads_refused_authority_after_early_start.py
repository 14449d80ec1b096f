"""T4, U7 (K278): `upgrade` succeeds with a `tls-ca` that the running host has refused, if the host started before the
`notBefore` time of its certificate. Needs `openssl` on PATH. With --control, the certificate is valid at start.
"""

from rotation_support import *

KEY_ARGUMENTS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
CA_CONFIG = """[ca]
default_ca = ca
database = index
serial = serial
new_certs_dir = .
default_md = sha256
unique_subject = no
copy_extensions = copy
policy = policy
[policy]
commonName = supplied
"""
START_OFFSET_SECONDS = 15


def run_openssl(directory, arguments):
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def run_test():
    with Cluster() as cluster:
        store, directory, hosts = cluster.start_store("--latency=2ms"), cluster.directory, []
        for name, text in {"ca.conf": CA_CONFIG, "index": "", "serial": "01\n"}.items():
            replace_file(f"{directory}/{name}", text)
        for name in ("ca", "other"):
            run_openssl(directory, f"req -x509 {KEY_ARGUMENTS} -keyout {name}.key -out {name}.pem -subj /CN={name}")
        subject = "-subj /CN=host -addext subjectAltName=IP:127.0.0.1"
        run_openssl(directory, f"req {KEY_ARGUMENTS} -keyout host.key -out host.csr {subject}")
        valid_at = time.time() + (-60 if IS_CONTROL else START_OFFSET_SECONDS)
        start = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(valid_at))
        signing = f"-config ca.conf -cert ca.pem -keyfile ca.key -startdate {start} -days 30"
        run_openssl(directory, f"ca -batch -notext {signing} -in host.csr -out host.pem")
        for name in ("holder", "peer"):
            ca_path = shutil.copy(f"{directory}/ca.pem", f"{directory}/{name}-ca.pem")
            arguments = [f"--tls-ca={ca_path}", f"--tls-key={directory}/host.key", f"--tls-cert={directory}/host.pem"]
            hosts.append(cluster.start_host(name, store, *arguments))
        (holder, peer), ca_argument = hosts, f"--tls-ca={directory}/ca.pem"
        require(IS_CONTROL or time.time() < int(valid_at), "the hosts started after the certificate's notBefore time")
        time.sleep(max(0, valid_at + 2 - time.time()))
        for host, arguments in (
            (peer, ["create", "--size=1M"]),
            (peer, ["wake"]),
            (holder, ["sleep"]),
            (peer, ["wake"]),
        ):
            status, output = run_command(host, *arguments, "disk", ca_argument)
            require(status == 0, output)
        os.rename(f"{directory}/other.pem", f"{directory}/holder-ca.pem")
        require(wait_until(lambda: "keeping the previous TLS" in read_log(holder), 10), "tls-ca was not refused")
        upgrade_status = run_command(holder, "upgrade", f"--socket-dir={directory}/holder")[0]
        time.sleep(2)
        status, output = run_command(holder, "sleep", "disk", ca_argument, "--timeout=10s")
        is_expected_failure = upgrade_status == 0 and "UnknownIssuer" in output
        require(status == 0 or is_expected_failure, f"the sleep failed for another reason: {upgrade_status=} {output}")
        return status != 0, f"upgrade_status={upgrade_status}; a forwarded sleep exited with {status}: {output[:250]}"


run_main(run_test)
