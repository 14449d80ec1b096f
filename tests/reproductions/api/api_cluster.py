"""Starts a private dev-store and hosts, and provides HTTP, CLI and NBD clients and a TCP proxy."""

import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from request_support import exchange_with_deadline, format_token_file

HOST_TOKEN = "host-token-0123456789"
ADMIN_TOKEN = "admin-token-0123456789"
TENANT_TOKEN = "tenant-token-0123456789"
OTHER_TENANT_TOKEN = "other-tenant-token-0123456789"
READ_ONLY_TOKEN = "read-only-token-0123456789"
METRICS_TOKEN = "metrics-token-0123456789"
TOKEN_FILE = format_token_file(
    {
        HOST_TOKEN: "host",
        ADMIN_TOKEN: "admin",
        TENANT_TOKEN: "prefix=team-a. fork-from=base",
        OTHER_TENANT_TOKEN: "prefix=team-b.",
        READ_ONLY_TOKEN: "read-only",
        METRICS_TOKEN: "metrics",
    }
)
MIB = 1 << 20
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


class SetupError(Exception):
    """A step other than the checked one failed."""


def get_binary():
    return os.path.abspath(os.environ["WAKEDISK_BINARY"])


def run_check(check):
    """Calls `check(is_control)`, which returns `(is_bug, verdict)`, and exits with 1, 0, or 2 on an exception."""
    try:
        is_bug, verdict = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
        sys.exit(2)
    print(("BUG: " if is_bug else "OK: ") + verdict)
    sys.exit(int(is_bug))


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    raise SetupError(f"timeout of {timeout} s while waiting until {description}")


def parse_address(url):
    parts = urllib.parse.urlsplit(url)
    return parts.hostname, parts.port


def send_request(url, method, path, body=None, token=ADMIN_TOKEN, headers=None, timeout=100):
    """Returns the status and the body, which is parsed if it is JSON."""
    if url.startswith("https:"):
        connection = http.client.HTTPSConnection(*parse_address(url), timeout=timeout, context=TLS_CONTEXT)
    else:
        connection = http.client.HTTPConnection(*parse_address(url), timeout=timeout)
    try:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}", **(headers or {})}
        response = exchange_with_deadline(connection, method, path, data, headers)
        content = response.read()
        is_json = content and response.headers.get("content-type") == "application/json"
        return response.status, json.loads(content) if is_json else content
    finally:
        connection.close()


def call_api(url, method, path, body=None, **options):
    status, content = send_request(url, method, path, body, **options)
    if status >= 300:
        raise SetupError(f"{method} {path} returned {status}: {content}")
    return content


def read_resident_mib(process):
    with open(f"/proc/{process.pid}/status") as lines:
        return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("RssAnon"))


class Cluster:
    def __init__(self, *store_arguments):
        self.directory = tempfile.mkdtemp(prefix="api-")
        self.processes, self.tls_environment = [], {}
        self.token_path = f"{self.directory}/tokens"
        with open(self.token_path, "w") as file:
            file.write(TOKEN_FILE)
        self.store = self.start_process("store", ["dev-store", "--listen", "127.0.0.1:0", *store_arguments], {})

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def enable_tls(self):
        """Makes later hosts serve https with a new certificate, and all clients trust its authority."""
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split()
        for arguments in [
            "-keyout ca.key -out ca.pem -subj /CN=authority",
            "-keyout host.key -out host.pem -subj /CN=host -CA ca.pem -CAkey ca.key "
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
        ]:
            subprocess.run(command + arguments.split(), cwd=self.directory, check=True, capture_output=True)
        file_names = {"WAKEDISK_TLS_CA": "ca.pem", "WAKEDISK_TLS_CERT": "host.pem", "WAKEDISK_TLS_KEY": "host.key"}
        self.tls_environment = {variable: f"{self.directory}/{name}" for variable, name in file_names.items()}
        TLS_CONTEXT.load_verify_locations(self.tls_environment["WAKEDISK_TLS_CA"])

    def start_process(self, name, arguments, environment, wrapper=()):
        log_path = f"{self.directory}/{name}.log"
        with open(log_path, "a") as log:
            process = subprocess.Popen(
                [*wrapper, get_binary(), *arguments], stdout=subprocess.PIPE, stderr=log, env=environment, text=True
            )
        self.processes.append(process)
        process.name, process.log_path = name, log_path
        words = process.stdout.readline().split()
        if not words:
            raise SetupError(f"{name} did not start: {open(log_path).read()[-1000:]}")
        process.url = words[-1]
        return process

    def start_host(self, name, *arguments, port=0, wrapper=()):
        environment = {
            "AWS_ENDPOINT_URL": self.store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            **self.tls_environment,
        }
        return self.start_process(
            name,
            [
                "host",
                "--store",
                "s3://wakedisk/api",
                "--listen",
                f"127.0.0.1:{port}",
                "--name",
                name,
                "--token-file",
                self.token_path,
                "--cache-dir",
                f"{self.directory}/{name}-cache",
                "--cache-size",
                "128M",
                "--socket-dir",
                f"{self.directory}/{name}",
                *arguments,
            ],
            environment,
            wrapper,
        )

    def start_cli(self, url, *arguments, token=ADMIN_TOKEN):
        process = subprocess.Popen(
            [get_binary(), *arguments, "--api", url, "--json"],
            env={"WAKEDISK_TOKEN": token, **self.tls_environment},
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        self.processes.append(process)
        return process

    def run_cli(self, url, *arguments, token=ADMIN_TOKEN, is_checked=True):
        """Returns the JSON output of the command. With `is_checked`, a failure raises `SetupError`."""
        process = self.start_cli(url, *arguments, token=token)
        output = process.communicate(timeout=120)[0]
        if is_checked and process.returncode != 0:
            raise SetupError(f"wakedisk {' '.join(arguments)} exited with {process.returncode}: {output}")
        return json.loads(output)

    def set_fault(self, fault, number=1):
        call_api(self.store.url, "PUT" if fault else "DELETE", f"/_control/faults/{number}", fault)

    def send_store_request(self, method, path, body=None):
        """Sends a signed S3 request for `path` in the bucket, and returns the response body."""
        command = [
            "curl",
            "-sS",
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            "operator:wakedisk-secret",
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "-X",
            method,
            f"{self.store.url}/wakedisk{path}",
            *([] if body is None else ["--data-binary", "@-"]),
        ]
        return subprocess.run(command, input=body, stdout=subprocess.PIPE, check=True).stdout


ZONAL_BUCKETS = [f"log--use1-az{zone}--x-s3" for zone in (1, 2, 3)]
ZONAL_STORE_ARGUMENTS = ["--zonal-profile", "zonal", *(f"--bucket={name}" for name in ["wakedisk", *ZONAL_BUCKETS])]


def lose_host_and_two_zones(cluster):
    """Kills the holder of the disk `lost` and cuts off two log stores. Returns the other host, which holds `kept`."""
    arguments = [f"--log-store=s3://{bucket}/api" for bucket in ZONAL_BUCKETS]
    first, second = cluster.start_host("host-1", *arguments), cluster.start_host("host-2", *arguments)
    time.sleep(2)
    for name, host in [("kept", second), ("lost", first)]:
        cluster.run_cli(host.url, "create", name, "--size", "1G")
        with NbdClient(cluster.run_cli(host.url, "wake", name)) as guest:
            for index in range(20):
                guest.write(index * 4096, b"\x5a" * 4096)
                guest.flush()
    stop_process(first)
    for number, bucket in enumerate(ZONAL_BUCKETS[:2], 1):
        cluster.set_fault({"kind": "disconnect", "bucket": bucket}, number)
    wait_until(
        lambda: "log stores" in (call_api(second.url, "GET", "/v1/disks/lost")["stall_reason"] or ""),
        60,
        "the takeover waits for the log stores",
    )
    return second


def stop_process(process, signal_number=signal.SIGKILL):
    process.send_signal(signal_number)
    return process.wait(timeout=60)


class NbdClient:
    def __init__(self, attachment, timeout=60):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
        self.socket.connect(attachment["socket_path"])
        self.receive_bytes(18)
        name = attachment["disk"].encode()
        self.socket.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, len(name)) + name)
        self.receive_bytes(10)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(min(length - len(data), MIB))
            if not part:
                raise OSError("the NBD server closed the connection")
            data += part
        return bytes(data)

    def run_command(self, command, offset=0, length=0, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length) + data)
        if error := struct.unpack(">IIQ", self.receive_bytes(16))[1]:
            raise OSError(error, f"NBD command {command} failed")

    def read(self, offset, length):
        self.run_command(0, offset, length)
        return self.receive_bytes(length)

    def write(self, offset, data):
        self.run_command(1, offset, len(data), data)

    def flush(self):
        self.run_command(3)


class DelayingProxy:
    """A TCP proxy that can delay one connection's upstream bytes from a marker on, as a partition does."""

    def __init__(self, target_url=None):
        self.target_url = target_url
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.marker = None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def delay_from(self, marker, fin_delay, is_client_closed=False):
        """Holds the next bytes from `marker` on until `release_bytes`. A FIN follows them after `fin_delay` seconds."""
        self.held, self.released = threading.Event(), threading.Event()
        self.fin_delay, self.is_client_closed, self.marker = fin_delay, is_client_closed, marker

    def release_bytes(self):
        self.released.set()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(parse_address(self.target_url or "http://127.0.0.1:0"))
            except OSError:
                client.close()
                continue
            for arguments in [(client, server, True), (server, client, False)]:
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_upstream):
        try:
            while data := source.recv(65536):
                if is_upstream and (marker := self.marker) and marker in data:
                    self.marker, index = None, data.index(marker)
                    destination.sendall(data[:index])
                    self.held_request, data = data, data[index:]
                    if self.is_client_closed:
                        source.shutdown(socket.SHUT_RDWR)
                    self.held.set()
                    self.released.wait(170)
                    destination.sendall(data)
                    time.sleep(self.fin_delay)
                else:
                    destination.sendall(data)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass
