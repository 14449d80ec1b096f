"""T3: `gc` against an https host sends the caller's token to another host's cleartext URL on a network address.

A cluster that is moving to TLS, so its hosts have --allow-cleartext-tokens. Needs root for a private network namespace. With
--control, the command is `fsck`.
"""

import ctypes
from store_support import *

CLONE_NEWNET, ADDRESS, ADMIN_TOKEN = 0x40000000, "192.0.2.1", "admin-token-0123456789"


def run_test():
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    for command in ("link set lo up", f"address add {ADDRESS}/32 dev lo"):
        subprocess.run(["ip", *command.split()], check=True)
    with Cluster() as cluster:
        directory, messages = cluster.directory, []
        for arguments in (
            "-keyout ca.key -out ca.pem -subj /CN=authority",
            "-keyout host.key -out host.pem -subj /CN=host -CA ca.pem -CAkey ca.key "
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
        ):
            subprocess.run(
                f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 {arguments}".split(),
                cwd=directory,
                check=True,
                capture_output=True,
            )
        with open(f"{directory}/tokens", "w") as file:
            file.write(format_token_file({TOKEN: "host", ADMIN_TOKEN: "admin"}))
        store, environment = cluster.start_store("--latency=5ms"), {"WAKEDISK_TOKEN": None}
        arguments = ["--allow-cleartext-tokens", f"--token-file={directory}/tokens", f"--tls-ca={directory}/ca.pem"]
        secure = cluster.start_host(
            "secure",
            store,
            *arguments,
            f"--tls-cert={directory}/host.pem",
            f"--tls-key={directory}/host.key",
            environment=environment,
        )
        listener = socket.create_server((ADDRESS, 7070))
        plain = cluster.start_host(
            "plain", store, *arguments, f"--advertise-url=http://{ADDRESS}:7070", environment=environment
        )
        proxy = Proxy(plain.url)
        proxy.handle_request = lambda method, path, message: messages.append(message)

        def accept_connections():
            while True:
                threading.Thread(target=proxy.serve_connection, args=(listener.accept()[0],), daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        subprocess.run(
            [os.environ["WAKEDISK_BINARY"], "fsck" if IS_CONTROL else "gc", f"--api={secure.url}", arguments[2]],
            env={"WAKEDISK_TOKEN": ADMIN_TOKEN},
            check=True,
        )
        count = sum(ADMIN_TOKEN.encode() in message for message in messages)
        return count > 0, f"{count} cleartext requests to {ADDRESS} have the caller's token"


run_main(run_test)
