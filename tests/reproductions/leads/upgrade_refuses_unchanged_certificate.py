"""U6: `upgrade` refuses unchanged TLS files with which the cluster works. Each host has its own authority, and its `tls-ca`
has only that of its peer. Needs `openssl` on PATH.

With --control, `tls-ca` has both authorities. With --released, the hosts start as the latest release.
"""

from rotation_support import *

KEY_ARGUMENTS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def run_test():
    with Cluster() as cluster:
        store, directory, hosts = cluster.start_store("--latency=2ms"), cluster.directory, []
        for name in ("first", "second"):
            extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            for arguments in (
                f"-keyout {name}-ca.key -out {name}-ca.pem -subj /CN={name}-ca",
                f"-keyout {name}.key -out {name}.pem -subj /CN={name} -CA {name}-ca.pem -CAkey {name}-ca.key {extensions}",
            ):
                command = f"openssl req -x509 {KEY_ARGUMENTS} {arguments}"
                subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
        replace_file(
            f"{directory}/all-ca.pem",
            "".join(open(f"{directory}/{name}-ca.pem").read() for name in ("first", "second")),
        )
        for name, peer_name in (("first", "second"), ("second", "first")):
            arguments = [f"--tls-cert={directory}/{name}.pem", f"--tls-key={directory}/{name}.key"]
            arguments.append(f"--tls-ca={directory}/{'all' if IS_CONTROL else peer_name}-ca.pem")
            hosts.append(cluster.start_host(name, store, *arguments, binary_variable=PREDECESSOR_VARIABLE))
        ca_argument = f"--tls-ca={directory}/all-ca.pem"
        require(run_command(hosts[0], "create", "disk", "--size=1M", ca_argument)[0] == 0, "the creation failed")
        for holder, peer in (hosts, hosts[::-1]):
            for host, command in ((holder, "wake"), (peer, "sleep")):
                status, output = run_command(host, command, "disk", ca_argument)
                require(status == 0, output)
        status, output = run_command(hosts[0], "upgrade", f"--socket-dir={directory}/first")
        errors = [line[:260] for line in read_log(hosts[0]).splitlines() if line.lower().startswith("error")]
        return status != 0, f"the upgrade exited with {status}: {output[:150]} {errors}"


run_main(run_test)
