#!/usr/bin/env python3
"""K365: a host without --tls-ca must trust its peers again after a shortage of file descriptors.

The peer's authority is only in SSL_CERT_DIR, which needs two descriptors to read. SSL_CERT_FILE needs one.
--control leaves 20 descriptors free instead of one.
"""

import http.client, resource

from host_cluster import *

MAX_ATTEMPT_COUNT = 10


def create_certificates(directory):
    """Writes `other.pem`, `authorities/ca.pem`, and `host.pem` and `host.key` for 127.0.0.1."""
    os.mkdir(f"{directory}/authorities")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
    for arguments in [
        "-keyout other.key -out other.pem -subj /CN=other",
        "-keyout ca.key -out authorities/ca.pem -subj /CN=authority",
        "-keyout host.key -out host.pem -subj /CN=host -CA authorities/ca.pem -CAkey ca.key "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ]:
        subprocess.run(command + arguments.split(), cwd=directory, check=True, capture_output=True)


def check_peer_client(is_control):
    with Cluster("--latency=100ms") as cluster:
        directory = cluster.directory
        create_certificates(directory)
        host = cluster.add_host("a")
        host.environment.update(SSL_CERT_FILE=f"{directory}/other.pem", SSL_CERT_DIR=f"{directory}/authorities")
        host.start_process()
        connection = http.client.HTTPConnection(host.url.split("//")[1], timeout=60)

        def get_peer_state():
            connection.request("GET", "/v1/hosts", headers={"Authorization": f"Bearer {TOKEN}"})
            body = json.load(connection.getresponse())
            hosts = body["hosts"] if isinstance(body, dict) else body
            return next(((entry["state"], entry.get("error")) for entry in hosts if entry["name"] == "b"), None)

        # Concurrent requests leave idle store connections, so that later ones need no descriptor.
        for call in [BackgroundCall(lambda index=index: host.create_disk(f"d{index}")) for index in range(32)]:
            call.join()
        get_peer_state()
        time.sleep(1)
        limits = resource.prlimit(host.pid, resource.RLIMIT_NOFILE)

        def limit_descriptors(free_count):
            used_numbers = set(map(int, os.listdir(f"/proc/{host.pid}/fd")))
            free_numbers = [number for number in range(4096) if number not in used_numbers]
            resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (free_numbers[free_count], limits[1]))

        def create_peer_client():
            """Returns whether host a has a client of host b. A store connection can take the free descriptor first."""
            limit_descriptors(20 if is_control else 1)
            state = get_peer_state()
            return state and "cannot create a client" not in str(state)

        limit_descriptors(0)
        tls_settings = {"tls_cert": f"{directory}/host.pem", "tls_key": f"{directory}/host.key"}
        cluster.add_host("b", tls_ca=f"{directory}/authorities/ca.pem", **tls_settings).start_process()
        require_condition(wait_until(create_peer_client, 30, 0.5), "host a created no client of host b")
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, limits)
        is_healthy = wait_until(lambda: get_peer_state()[0] == "healthy", 15, 0.5)
        return not is_healthy, f"after the shortage, host a lists host b as {get_peer_state()}"


def repeat_check(is_control):
    """A connection that closes at the wrong time frees a second descriptor, and the client is then complete."""
    for _ in range(1 if is_control else MAX_ATTEMPT_COUNT):
        has_bug, description = check_peer_client(is_control)
        if has_bug:
            break
    return has_bug, description


run_scenario(repeat_check)
