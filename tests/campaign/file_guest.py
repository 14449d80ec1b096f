"""A guest process that has a disk's file open, and executes the NBD requests that arrive on its standard input.

The recorder never opens such a file itself: a stalled FUSE request would block its forks and its exit.
Usage: file_guest.py FILE_PATH
"""

import ctypes
import errno
import mmap
import os
import socket
import struct
import sys
import threading

from nbd_client import COMMAND_CODES, FLAG_FUA, SIMPLE_REPLY_MAGIC

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
LIBC = ctypes.CDLL(None, use_errno=True)


def execute_request(descriptor, command, is_fua, offset, length, data):
    """Returns the data of a read. Buffers are page-aligned, so the kernel splits a request only between sectors."""
    if command == COMMAND_CODES["flush"]:
        os.fsync(descriptor)
    elif command in (COMMAND_CODES["trim"], COMMAND_CODES["zero"]):
        if LIBC.fallocate(
            descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(length)
        ):
            raise OSError(ctypes.get_errno(), "fallocate")
        if is_fua:
            os.fsync(descriptor)
    else:
        buffer, is_read = mmap.mmap(-1, length), command == COMMAND_CODES["read"]
        buffer.write(data)
        count = (
            os.preadv(descriptor, [buffer], offset)
            if is_read
            else os.pwritev(descriptor, [buffer], offset, os.RWF_DSYNC if is_fua else 0)
        )
        if count != length:
            raise OSError(errno.EIO, f"transferred count={count} of length={length}")
        return buffer[:] if is_read else b""
    return b""


def main():
    channel, lock = socket.socket(fileno=0), threading.Lock()
    channel.setblocking(True)
    descriptor, reader = os.open(sys.argv[1], os.O_RDWR), channel.makefile("rb")

    def serve_request(cookie, *request):
        try:
            error_code, data = 0, execute_request(descriptor, *request)
        except OSError as error:
            error_code, data = error.errno, b""
        with lock:
            channel.sendall(struct.pack(">IIQ", SIMPLE_REPLY_MAGIC, error_code, cookie) + data)

    channel.sendall(b"\0")
    while len(header := reader.read(28)) == 28:
        _, flags, command, cookie, offset, length = struct.unpack(">IHHQQI", header)
        data_length = length if command == COMMAND_CODES["write"] else 0
        if len(data := reader.read(data_length)) == data_length:
            threading.Thread(
                target=serve_request, args=(cookie, command, bool(flags & FLAG_FUA), offset, length, data)
            ).start()


if __name__ == "__main__":
    main()
