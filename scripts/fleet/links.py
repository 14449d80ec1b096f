"""Measures the paths between the hosts and the shards, with all hosts transferring at once."""

import json
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Thread

from machine import Machine

PORT = 9002
TRANSFER_SECONDS = 4
ROUND_TRIP_COUNT = 10
MIN_CONNECTION_COUNT = 16
# The first byte of a connection selects what the shard does.
ECHO, UPLOAD, DOWNLOAD = b"e", b"u", b"d"
START_TIMES = {ECHO: 1, UPLOAD: 3, DOWNLOAD: 10}
DURATION = 15
BUFFER = bytearray(256 << 10)


def serve_connection(connection: socket.socket) -> None:
    with connection, suppress(OSError):
        mode = connection.recv(1)
        while mode == ECHO and (data := connection.recv(1)):
            connection.sendall(data)
        while mode == DOWNLOAD:
            connection.sendall(BUFFER)
        if mode == UPLOAD:
            byte_count, end_time = 0, time.monotonic() + TRANSFER_SECONDS
            while length := connection.recv_into(BUFFER):
                byte_count += length if time.monotonic() < end_time else 0
            connection.sendall(byte_count.to_bytes(8))


def serve_measurements(machine: Machine, duration: float = DURATION) -> None:
    with socket.create_server((machine.args.listen, PORT), backlog=4096) as listener:
        listener.settimeout(0.2)
        while time.time() < machine.start_time + duration:
            with suppress(TimeoutError):
                connection, _ = listener.accept()
                Thread(target=serve_connection, args=[connection], daemon=True).start()


def measure_round_trip(connection: socket.socket) -> float:
    """Returns seconds. The mode of `connection` must be ECHO."""
    start_time = time.monotonic()
    connection.sendall(ECHO)
    connection.recv(1)
    return time.monotonic() - start_time


def record_round_trips(machine: Machine, peer: str, end_seconds: float) -> None:
    """Writes the Unix time and the ms of ten round trips a second to round_trips.txt."""
    with (
        suppress(OSError),
        socket.create_connection((peer, PORT), timeout=10) as connection,
        (machine.output_directory / "round_trips.txt").open("w", buffering=1) as file,
    ):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(ECHO)
        while (now := time.time()) < machine.start_time + end_seconds:
            print(f"{now:.1f} {measure_round_trip(connection) * 1e3:.2f}", file=file)
            time.sleep(0.1)


def measure_path(shard: str, mode: bytes) -> float:
    """Returns the median round trip in ms, or the MB/s that the receiver got."""
    with socket.create_connection((shard, PORT), timeout=10) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(mode)
        if mode == ECHO:
            round_trips = [
                measure_round_trip(connection) for _ in range(ROUND_TRIP_COUNT)
            ]
            return statistics.median(round_trips) * 1e3
        byte_count, end_time = 0, time.monotonic() + TRANSFER_SECONDS
        while mode == DOWNLOAD and time.monotonic() < end_time:
            byte_count += connection.recv_into(BUFFER)
        while mode == UPLOAD and time.monotonic() < end_time:
            connection.sendall(BUFFER)
        if mode == UPLOAD:
            connection.shutdown(socket.SHUT_WR)
            byte_count = int.from_bytes(connection.recv(8))
        return byte_count / TRANSFER_SECONDS / 1e6


def measure_links(machine: Machine) -> None:
    shards = machine.args.shards * -(-MIN_CONNECTION_COUNT // len(machine.args.shards))
    results = {}
    with ThreadPoolExecutor(len(shards)) as executor:
        for mode, start_time in START_TIMES.items():
            machine.wait_until(start_time)
            map_paths = map if mode == ECHO else executor.map
            results[mode] = list(map_paths(measure_path, shards, [mode] * len(shards)))
    figures = {
        "round_trip_ms": statistics.median(results[ECHO]),
        "slowest_round_trip_ms": max(results[ECHO]),
        "upload_mb_per_second": sum(results[UPLOAD]),
        "download_mb_per_second": sum(results[DOWNLOAD]),
    }
    (machine.output_directory / "links.json").write_text(json.dumps(figures))
