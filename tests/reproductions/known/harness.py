"""Starts a private dev-store and hosts from the release binary, and provides a pipelining NBD client."""

import json, os, shutil, signal, socket, struct, subprocess, tempfile, time, urllib.request
from request_support import DeadlineHandler

BINARY = os.path.abspath(os.environ["WAKEDISK_BINARY"])
TOKEN = "audit-token-0123456789abcdef"
MIB = 1 << 20
READ, WRITE, FLUSH, TRIM, BLOCK_STATUS = 0, 1, 3, 4, 7


def read_memory_mib(process, field):
    for line in open(f"/proc/{process.pid}/status"):
        if line.startswith(field):
            return int(line.split()[1]) // 1024


class Cluster:
    def __init__(self, *store_arguments):
        self.directory = tempfile.mkdtemp(prefix="run-")
        self.processes = []
        arguments = [argument.replace("{directory}", self.directory) for argument in store_arguments]
        self.store = self.start_process("store", ["dev-store", "--listen", "127.0.0.1:0", *arguments], {})

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory)

    def start_process(self, name, arguments, environment):
        log_path = f"{self.directory}/{name}.log"
        process = subprocess.Popen(
            [BINARY, *arguments], stdout=subprocess.PIPE, stderr=open(log_path, "a"), env=environment, text=True
        )
        self.processes.append(process)
        process.log_path = log_path
        process.url = process.stdout.readline().split()[-1]
        return process

    def start_host(self, name, *arguments, cache_size="64M"):
        environment = {
            "AWS_ENDPOINT_URL": self.store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_TOKEN": TOKEN,
        }
        return self.start_process(
            name,
            [
                "host",
                "--store",
                "s3://wakedisk/audit",
                "--listen",
                "127.0.0.1:0",
                "--name",
                name,
                "--cache-dir",
                f"{self.directory}/{name}-cache",
                "--cache-size",
                cache_size,
                "--socket-dir",
                f"{self.directory}/{name}",
                *arguments,
            ],
            environment,
        )

    def set_fault(self, fault):
        send_request(self.store, "PUT" if fault else "DELETE", "/_control/faults/1", fault)


def send_request(process, method, path, body=None):
    request = urllib.request.Request(
        process.url + path,
        method=method,
        headers={"Authorization": f"Bearer {TOKEN}"},
        data=None if body is None else json.dumps(body).encode(),
    )
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler).open(request, timeout=120).read()
    )
    return json.loads(text) if text.startswith(b"{") else text.decode()


def get_metric(host, name):
    lines = send_request(host, "GET", "/metrics").splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"wakedisk_{name} "))


def wake_disk(host, name, size=None, force=False):
    if size:
        send_request(host, "PUT", f"/v1/disks/{name}", {"size": size})
    return send_request(host, "POST", f"/v1/disks/{name}/wake", {"force": force})


def encode_request(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)


class Client:
    """Uses simple replies."""

    def __init__(self, attachment):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(attachment["socket_path"])
        self.receive_exact(18)
        name = attachment["disk"].encode()
        self.socket.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, len(name)) + name)
        self.receive_exact(10)

    def receive_exact(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(min(length - len(data), MIB))
            if not part:
                raise EOFError("the server closed the connection")
            data += part
        return bytes(data)

    def receive_errors(self, reply_count):
        return {error for _, error, _ in struct.iter_unpack(">IIQ", self.receive_exact(16 * reply_count)) if error}

    def write(self, offset, data):
        self.socket.sendall(encode_request(WRITE, offset, len(data)))
        self.socket.sendall(data)
        assert not self.receive_errors(1)

    def flush(self):
        self.socket.sendall(encode_request(FLUSH))
        assert not self.receive_errors(1)

    def read(self, offset, length):
        self.socket.sendall(encode_request(READ, offset, length))
        assert not self.receive_errors(1)
        return self.receive_exact(length)
