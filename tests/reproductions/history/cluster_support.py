"""A dev-store, hosts and a blocking NBD client for the scripts in this directory."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from request_support import exchange_with_deadline

TOKEN = "test-token"
MIB = 1 << 20
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def wait_until(predicate, timeout, description, interval=0.05):
    """Returns the first true result of predicate. Raises SetupError after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout={timeout} s passed while waiting until {description}")
        time.sleep(interval)
    return result


def send_http(port, method, path, body=None, timeout=70, headers=None):
    """Returns the status and the decoded last line of the JSON response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        response = exchange_with_deadline(
            connection,
            method,
            path,
            None if body is None else json.dumps(body),
            {"Authorization": f"Bearer {TOKEN}", **(headers or {})},
        )
        content = response.read()
        return response.status, json.loads(content.splitlines()[-1]) if content.startswith(b"{") else content.decode()
    finally:
        connection.close()


class Server:
    """A child process in its own process group, which the successor of an in-place upgrade inherits."""

    def __init__(self, arguments, environment, log_path):
        self.arguments, self.environment, self.log_path, self.port = arguments, environment, log_path, 0
        self.start()

    def start(self):
        self.log_offset = self.log_path.stat().st_size if self.log_path.exists() else 0
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                [*self.arguments, "--listen", f"127.0.0.1:{self.port}"],
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )

    def wait_until_ready(self):
        find_address = lambda: re.search(
            rb"listening on http://127.0.0.1:(\d+)", self.log_path.read_bytes()[self.log_offset :]
        )
        self.port = int(wait_until(find_address, 60, f"{self.log_path.name} has the address")[1])
        return self

    def send_signal(self, signal_number):
        try:
            os.killpg(self.process.pid, signal_number)
        except ProcessLookupError:
            pass

    def send_request(self, method, path, body=None, **options):
        return send_http(self.port, method, path, body, **options)

    def call_api(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        if status >= 300:
            raise SetupError(f"{method} {path}: status={status} response={response}")
        return response

    def get_metric(self, name):
        return sum(
            float(value) for value in re.findall(rf"^wakedisk_{name}\S* (\S+)", self.call_api("GET", "/metrics"), re.M)
        )


class Cluster:
    def __init__(self, host_count, host_flags=()):
        self.host_count, self.host_flags, self.servers = host_count, host_flags, []

    def __enter__(self):
        self.binary, self.directory = (
            os.path.abspath(os.environ["WAKEDISK_BINARY"]),
            Path(tempfile.mkdtemp(prefix="wd-")),
        )
        try:
            self.store = self.start_server("store", [self.binary, "dev-store"], {}).wait_until_ready()
            self.hosts = [self.start_host(f"host-{index}") for index in range(self.host_count)]
            for host in self.hosts:
                host.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server in self.servers:
            server.send_signal(signal.SIGKILL)
            server.process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_server(self, name, arguments, environment):
        self.servers.append(Server(arguments, environment, self.directory / f"{name}.log"))
        self.servers[-1].name = name
        return self.servers[-1]

    def start_host(self, name):
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.store.port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_TOKEN": TOKEN,
        }
        return self.start_server(
            name,
            [
                self.binary,
                "host",
                "--store",
                "s3://wakedisk/cluster",
                "--name",
                name,
                "--socket-dir",
                str(self.directory / name),
                "--cache-dir",
                str(self.directory / f"cache-{name}"),
                *self.host_flags,
            ],
            environment,
        )

    def start_command(self, host, *arguments):
        environment = {
            "WAKEDISK_API": f"http://127.0.0.1:{host.port}",
            "WAKEDISK_TOKEN": TOKEN,
            "HOME": str(self.directory),
            "WAKEDISK_SOCKET_DIR": str(self.directory / host.name),
        }
        return subprocess.Popen(
            [self.binary, *arguments], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def run_command(self, host, *arguments, timeout=100):
        """Returns the exit status and the output."""
        command = self.start_command(host, *arguments)
        try:
            output = command.communicate(timeout=timeout)[0]
        finally:
            command.kill()
        return command.returncode, output.strip()

    def add_fault(self, number, **fault):
        self.store.call_api("PUT", f"/_control/faults/{number}", fault)

    def remove_faults(self):
        self.store.call_api("DELETE", "/_control/faults")


class Guest:
    """An NBD client with one request in flight. A failed request raises OSError."""

    def __init__(self, attachment, timeout=150):
        self.attachment, self.socket = attachment, socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
        self.socket.connect(attachment["socket_path"])
        self.receive_bytes(18)
        name = attachment["disk"].encode()
        self.socket.sendall(struct.pack(">I8sIII", 3, b"IHAVEOPT", 7, len(name) + 6, len(name)) + name + b"\0\0")
        while (reply := struct.unpack(">QIII", self.receive_bytes(20)))[2] != 1:
            body = self.receive_bytes(reply[3])
            if reply[2] != 3:
                raise ConnectionError(f"NBD_OPT_GO failed: reply_type={reply[2]:#x} body={body!r}")

    def receive_bytes(self, count):
        data = bytearray()
        while len(data) < count:
            if not (part := self.socket.recv(count - len(data))):
                raise ConnectionError("the server closed the NBD connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset, length, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + data)
        if error_code := struct.unpack(">IIQ", self.receive_bytes(16))[1]:
            raise OSError(error_code, f"NBD command={command} failed")

    def read(self, offset, length):
        self.send_request(0, offset, length)
        return self.receive_bytes(length)

    def write(self, offset, data):
        self.send_request(1, offset, len(data), data)

    def flush(self):
        self.send_request(3, 0, 0)


def start_guest(host, disk_name, size=64 * MIB):
    host.call_api("PUT", f"/v1/disks/{disk_name}", {"size": size})
    return Guest(host.call_api("POST", f"/v1/disks/{disk_name}/wake"))


def run_script(check):
    """check returns (whether the bug shows, verdict). Exits with 1, 0, or 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, verdict = check()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if is_bug else 'OK'}: {verdict}")
    sys.exit(int(is_bug))
