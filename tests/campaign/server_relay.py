"""A TCP relay in front of one log server. It is a process of its own, so that a busy recorder delays no flush.

Each host has a token of its own, by which the relay tells whose connection it carries. Each line of the standard input is
a JSON object that replaces the settings: `upstream_port`, and `modes` by host name.

Usage: server_relay.py PORT TOKEN_PREFIX
"""

import contextlib
import json
import socket
import sys
import threading
import time

HEADER_SIZE = 20
SLOW_DELAY = 0.07
settings, settings_changed = {"modes": {}}, threading.Condition()


def get_mode(host_name):
    """Returns "open", "refuse", "slow", "hold_requests" or "hold_responses"."""
    return settings["modes"].get(host_name, "open")


def copy_stream(source, destination, host_name, holding_mode, upstream_port):
    """Held data is delivered later even if its sender has closed the connection."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            with settings_changed:
                settings_changed.wait_for(lambda: get_mode(host_name) != holding_mode)
            if get_mode(host_name) == "refuse" or settings["upstream_port"] != upstream_port:
                break
            if get_mode(host_name) == "slow" and holding_mode == "hold_requests":
                time.sleep(SLOW_DELAY)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def serve_connection(client, token_prefix):
    upstream_port = settings["upstream_port"]
    with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", upstream_port)) as upstream:
        for connection in (client, upstream):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        flags = socket.MSG_PEEK | socket.MSG_WAITALL
        hello_size = HEADER_SIZE + int.from_bytes(client.recv(4, flags), "little")
        host_name = client.recv(hello_size, flags).partition(token_prefix)[2].decode()
        responses = threading.Thread(
            target=copy_stream, args=(upstream, client, host_name, "hold_responses", upstream_port), daemon=True
        )
        responses.start()
        copy_stream(client, upstream, host_name, "hold_requests", upstream_port)
        responses.join()


def accept_connections(port, token_prefix):
    listener = socket.create_server(("127.0.0.1", port), backlog=256)
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0], token_prefix), daemon=True).start()


def main():
    settings.update(json.loads(sys.stdin.readline()))
    threading.Thread(target=accept_connections, args=(int(sys.argv[1]), sys.argv[2].encode()), daemon=True).start()
    for line in sys.stdin:
        with settings_changed:
            settings.update(json.loads(line))
            settings_changed.notify_all()


if __name__ == "__main__":
    main()
