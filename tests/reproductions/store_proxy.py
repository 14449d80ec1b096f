"""An HTTP proxy between a script's hosts and its store."""

import re
import socket
import threading
import urllib.parse
from contextlib import suppress
from typing import BinaryIO

from harness import Cluster, Server


def read_message(stream: BinaryIO) -> bytes:
    """Returns one HTTP message, or no bytes at the end of `stream`."""
    message = b""
    while not message.endswith(b"\r\n\r\n"):
        if not (line := stream.readline()):
            return b""
        message += line
    if re.search(rb"(?i)\r\ntransfer-encoding: *chunked", message):
        size = None
        while size != 0:
            line = stream.readline()
            size = int(line, 16)
            message += line + stream.read(size + 2)
        return message
    length = re.search(rb"(?i)\r\ncontent-length: *(\d+)", message)
    return message + (stream.read(int(length[1])) if length else b"")


class StoreProxy:
    """The hooks `handle_request` and `handle_response` get the method, the path without its query, and the message.

    They return True to forward it, False to close the connection, or the response to send. They may block.
    """

    def __init__(self, cluster: Cluster, store: Server) -> None:
        self.store_port = store.port
        self.listener = cluster.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.clear_hooks()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def clear_hooks(self) -> None:
        self.handle_request = self.handle_response = lambda method, path, message: True

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client: socket.socket) -> None:
        with suppress(OSError, ValueError), client, socket.create_connection(("127.0.0.1", self.store_port)) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with client.makefile("rb") as requests, server.makefile("rb") as responses:
                while request := read_message(requests):
                    method, target = (field.decode() for field in request.split(maxsplit=2)[:2])
                    path = urllib.parse.unquote(target.partition("?")[0])
                    if (result := self.handle_request(method, path, request)) is True:
                        server.sendall(request)
                        response = read_message(responses)
                        result = bool(response) and self.handle_response(method, path, response)
                    if result is False:
                        return
                    client.sendall(response if result is True else result)
