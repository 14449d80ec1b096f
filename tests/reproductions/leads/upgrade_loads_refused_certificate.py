"""T4, U7: `upgrade` succeeds with a certificate that the running host has refused, and no client or peer can reach the host.

Default settings with TLS; needs `openssl` on PATH. The next certificate is installed a day before it becomes valid, which
docs/access.md allows. With --control, there is no upgrade. With --authority, `tls-ca` is replaced by another
authority instead. With --released, the hosts start as the latest release. With --private, a host without `tls-ca`,
whose certificate thus always fails a check, is also upgraded, which must succeed.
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


def run_openssl(directory, arguments):
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def install_certificate(directory, name, start_offset):
    start = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + start_offset))
    signing = f"-config ca.conf -cert ca.pem -keyfile ca.key -startdate {start} -days 30"
    run_openssl(directory, f"ca -batch -notext {signing} -in host.csr -out new.pem")
    os.rename(f"{directory}/new.pem", f"{directory}/{name}.pem")


def run_test():
    with Cluster() as cluster:
        store, directory = cluster.start_store("--latency=2ms"), cluster.directory
        for name, text in {"ca.conf": CA_CONFIG, "index": "", "serial": "01\n"}.items():
            replace_file(f"{directory}/{name}", text)
        run_openssl(directory, f"req -x509 {KEY_ARGUMENTS} -keyout ca.key -out ca.pem -subj /CN=ca -days 30")
        subject = "-subj /CN=host -addext subjectAltName=IP:127.0.0.1"
        run_openssl(directory, f"req {KEY_ARGUMENTS} -keyout host.key -out host.csr {subject}")
        ca_argument, hosts = f"--tls-ca={directory}/ca.pem", []
        for name in ("holder", "peer"):
            install_certificate(directory, name, -3600)
            ca_path = shutil.copy(f"{directory}/ca.pem", f"{directory}/{name}-ca.pem")
            tls_arguments = [
                f"--tls-ca={ca_path}",
                f"--tls-key={directory}/host.key",
                f"--tls-cert={directory}/{name}.pem",
            ]
            hosts.append(cluster.start_host(name, store, *tls_arguments, binary_variable=PREDECESSOR_VARIABLE))
        holder, peer = hosts
        if "--private" in sys.argv:
            host = cluster.start_host("private", store, *tls_arguments[1:], binary_variable=PREDECESSOR_VARIABLE)
            status, output = run_command(host, "upgrade", f"--socket-dir={directory}/private")
            if status != 0:
                return True, f"an upgrade with unchanged TLS files exited with {status}: {output}"
        for arguments in (["create", "disk", "--size=1M"], ["wake", "disk"]):
            status, output = run_command(holder, *arguments, ca_argument)
            require(status == 0, output)
        if "--authority" in sys.argv:
            run_openssl(directory, f"req -x509 {KEY_ARGUMENTS} -keyout other.key -out other.pem -subj /CN=other")
            os.rename(f"{directory}/other.pem", f"{directory}/holder-ca.pem")
        else:
            install_certificate(directory, "holder", 86400)
        require(
            wait_until(lambda: "keeping the previous TLS" in read_log(holder), 10), "the certificate was not refused"
        )
        if not IS_CONTROL:
            print("upgrade:", run_command(holder, "upgrade", f"--socket-dir={directory}/holder"))
            time.sleep(3)
        print(run_command(peer, "hosts", ca_argument)[1])
        status, output = run_command(peer, "sleep", "disk", ca_argument, "--timeout=10s")
        if status != 0:
            return True, f"a sleep through the peer exited with {status}: {output}"
        require(run_command(peer, "wake", "disk", ca_argument)[0] == 0, "the peer did not wake the disk")
        status, output = run_command(holder, "sleep", "disk", ca_argument, "--timeout=10s")
        return status != 0, f"a sleep that the first host forwards to the peer exited with {status}: {output}"


run_main(run_test)
