"""A minimal pipelining NBD client, written from the protocol specification."""

import asyncio
import itertools
import socket
import struct
import subprocess
import sys
from pathlib import Path

COMMAND_CODES = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6}
OPTION_GO, REPLY_ACK, REPLY_INFO, FLAG_FUA = 7, 1, 3, 1
REQUEST_MAGIC, SIMPLE_REPLY_MAGIC = 0x25609513, 0x67446698
# The event loop holds only weak references to tasks.
_receiver_tasks = set()


class NbdConnection:
    def __init__(self, reader, writer, size):
        self.reader, self.writer, self.size = reader, writer, size
        self.pending, self.cookies, self.is_closed = {}, itertools.count(1), False
        receiver = asyncio.create_task(self.receive_replies())
        _receiver_tasks.add(receiver)
        receiver.add_done_callback(_receiver_tasks.discard)

    @classmethod
    async def connect(cls, socket_path, export_name):
        reader, writer = await asyncio.open_unix_connection(socket_path, limit=8 << 20)
        try:
            await reader.readexactly(18)
            name = export_name.encode()
            option = struct.pack(">I", len(name)) + name + b"\0\0"
            writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", OPTION_GO, len(option)) + option)
            size = None
            while True:
                _, _, reply_type, length = struct.unpack(">QIII", await reader.readexactly(20))
                body = await reader.readexactly(length)
                if reply_type == REPLY_ACK:
                    return cls(reader, writer, size)
                if reply_type != REPLY_INFO:
                    raise ConnectionError(f"NBD_OPT_GO failed: reply_type={reply_type:#x} body={body!r}")
                if body[:2] == b"\0\0":
                    size = struct.unpack(">Q", body[2:10])[0]
        except BaseException as error:
            writer.close()
            if isinstance(error, asyncio.IncompleteReadError):
                raise ConnectionError("the server closed the connection in the handshake") from error
            raise

    @classmethod
    async def open_file(cls, file_path):
        """Returns a connection to a file_guest.py that has file_path open. That process exits once the connection closes."""
        channel, child_channel = socket.socketpair()
        with child_channel:
            await asyncio.create_subprocess_exec(
                sys.executable,
                "-BS",
                Path(__file__).with_name("file_guest.py"),
                file_path,
                stdin=child_channel,
                stderr=subprocess.DEVNULL,
            )
        reader, writer = await asyncio.open_unix_connection(sock=channel, limit=8 << 20)
        try:
            if not await reader.read(1):
                raise ConnectionError(f"cannot open file_path={file_path}")
        except BaseException:
            writer.close()
            raise
        return cls(reader, writer, None)

    async def receive_replies(self):
        try:
            while True:
                magic, error_code, cookie = struct.unpack(">IIQ", await self.reader.readexactly(16))
                assert magic == SIMPLE_REPLY_MAGIC, f"reply magic={magic:#x}"
                future, read_length = self.pending[cookie]
                data = await self.reader.readexactly(read_length) if error_code == 0 else b""
                del self.pending[cookie]
                if not future.done():
                    future.set_result((error_code, data))
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            self.close()

    async def send_request(self, kind, offset=0, length=0, data=b"", is_fua=False):
        """Returns (error_code, data). Raises ConnectionError if the connection closes first."""
        if self.is_closed:
            raise ConnectionError("the NBD connection is closed")
        cookie, future = next(self.cookies), asyncio.get_running_loop().create_future()
        self.pending[cookie] = (future, length if kind == "read" else 0)
        flags = FLAG_FUA if is_fua else 0
        self.writer.write(
            struct.pack(">IHHQQI", REQUEST_MAGIC, flags, COMMAND_CODES[kind], cookie, offset, length) + data
        )
        return await future

    async def send_batch(
        self, kind: str, offsets: list[int], length: int, payloads: list[bytes]
    ) -> list[tuple[int, bytes]]:
        """Pipelines one request of length bytes for each offset. Returns and raises like send_request."""
        if self.is_closed:
            raise ConnectionError("the NBD connection is closed")
        futures, parts = [asyncio.get_running_loop().create_future() for _ in offsets], []
        for future, offset, data, cookie in zip(futures, offsets, payloads, self.cookies):
            self.pending[cookie] = (future, length if kind == "read" else 0)
            parts += [struct.pack(">IHHQQI", REQUEST_MAGIC, 0, COMMAND_CODES[kind], cookie, offset, length), data]
        self.writer.write(b"".join(parts))
        await asyncio.gather(*futures, return_exceptions=True)
        return [future.result() for future in futures]

    def close(self):
        self.is_closed = True
        self.writer.transport.abort()
        for future, _ in self.pending.values():
            if not future.done():
                future.set_exception(ConnectionError("the NBD connection closed"))
