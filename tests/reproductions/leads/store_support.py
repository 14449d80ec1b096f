"""Starts private dev-stores and hosts, and provides an NBD client, an S3 client and an HTTP proxy with hooks."""

import datetime, hashlib, hmac, http.client, json, os, re, select, shutil, signal, socket, struct, subprocess, sys
import tempfile, threading, time, traceback, urllib.parse
from request_support import exchange_with_deadline, format_token_file

TOKEN = "test-token-0123456789abcdef"
SECRET = "wakedisk-secret"
BLOCK_SIZE, MIB = 4096, 1 << 20
READ, WRITE, FLUSH, TRIM = 0, 1, 3, 4
ZONAL_BUCKETS = [f"log--use1-az{index}--x-s3" for index in (1, 2, 3)]
LOG_STORE_ARGUMENTS = [f"--log-store=s3://{name}" for name in ZONAL_BUCKETS]
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


class ApiError(Exception):
    def __init__(self, status, text):
        super().__init__(f"HTTP {status} {text}")
        self.kind = json.loads(text).get("kind") if text.startswith("{") else None


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_main(run_test):
    """`run_test` returns whether the bug showed, and the verdict."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, verdict = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {verdict}")
    sys.exit(1 if has_bug else 0)


def wait_until(condition, timeout, interval=0.05):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval)
    return False


def send_http(url, method, path, body=None, headers={}, timeout=120, may_add_deadline=True):
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
    try:
        if may_add_deadline:
            response = exchange_with_deadline(connection, method, path, body, headers)
        else:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def send_request(process, method, path, body=None, timeout=120):
    status, data = send_http(
        process.url,
        method,
        path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {TOKEN}"},
        timeout,
    )
    if status >= 300:
        raise ApiError(status, data.decode())
    return json.loads(data) if data.startswith(b"{") else data.decode()


def send_s3_request(store, method, path, parameters={}, body=b""):
    timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
    query = "&".join(f"{name}={urllib.parse.quote(value, safe='')}" for name, value in sorted(parameters.items()))
    headers = {
        "host": store.url.removeprefix("http://"),
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        "x-amz-date": timestamp,
    }
    names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join(
        [method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
    )
    key = f"AWS4{SECRET}".encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ]:
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential=script/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    )
    status, data = send_http(store.url, method, path + (f"?{query}" if query else ""), body, headers)
    require(status < 300, f"{method} {path} returned HTTP {status}: {data[:200]}")
    return data


def list_objects(store, bucket, prefix=""):
    """Returns the size of each key."""
    sizes, parameters = {}, {"list-type": "2", "prefix": prefix}
    for _ in range(1000):
        text = send_s3_request(store, "GET", f"/{bucket}", parameters).decode()
        sizes.update((key, int(size)) for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", text, re.S))
        token = re.search(r"<NextContinuationToken>(.+?)<", text)
        if not token:
            return sizes
        parameters["continuation-token"] = token[1]


class Cluster:
    def __init__(self):
        self.directory, self.processes = tempfile.mkdtemp(prefix="run-"), []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            kill_process(process)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in {process.log_path for process in self.processes}:
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, name, arguments, environment={}, binary_variable="WAKEDISK_BINARY"):
        log_path = f"{self.directory}/{name}.log"
        with open(log_path, "a") as log:
            process = subprocess.Popen(
                [os.path.abspath(os.environ[binary_variable]), *arguments],
                text=True,
                stdout=subprocess.PIPE,
                stderr=log,
                env=environment,
            )
        process.name, process.log_path = name, log_path
        self.processes.append(process)
        poller = select.poll()
        poller.register(process.stdout, select.POLLIN)
        line = process.stdout.readline() if poller.poll(90_000) else ""
        require(line.startswith("listening on"), f"{name} did not start: {read_log(process)[-500:]}")
        process.url = line.split()[-1]
        return process

    def start_store(self, *arguments, name="store"):
        buckets = [f"--bucket={bucket}" for bucket in ["wakedisk", *ZONAL_BUCKETS]]
        return self.start_process(
            name, ["dev-store", "--listen=127.0.0.1:0", "--zonal-profile=zonal", *buckets, *arguments]
        )

    def start_host(
        self, name, store, *arguments, store_url="s3://wakedisk/test", environment={}, binary_variable="WAKEDISK_BINARY"
    ):
        environment = {
            "AWS_ENDPOINT_URL": store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "WAKEDISK_TOKEN": TOKEN,
            **environment,
        }
        arguments = [
            "host",
            f"--store={store_url}",
            "--listen=127.0.0.1:0",
            f"--name={name}",
            "--cache-size=64M",
            f"--cache-dir={self.directory}/{name}-cache",
            f"--socket-dir={self.directory}/{name}",
            *arguments,
        ]
        return self.start_process(
            name, arguments, {key: value for key, value in environment.items() if value}, binary_variable
        )


def kill_process(process):
    process.kill()
    process.wait()


def read_log(process):
    with open(process.log_path, errors="replace") as log:
        return log.read()


def add_fault(store, number, kind, **filters):
    send_request(store, "PUT", f"/_control/faults/{number}", {"kind": kind, **filters})


def remove_faults(store):
    send_request(store, "DELETE", "/_control/faults")


def sum_metric(host, name):
    lines = send_request(host, "GET", "/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(f"wakedisk_{name}[ {{]", line))


def wait_for_log_stores(host, count, timeout=20):
    require(
        wait_until(lambda: sum_metric(host, "log_store_usable") == count, timeout),
        f"{host.name} does not have {count} usable log stores",
    )


def wake_disk(host, name, size=None, timeout=120, **options):
    if size:
        send_request(host, "PUT", f"/v1/disks/{name}", {"size": size})
    return send_request(host, "POST", f"/v1/disks/{name}/wake", options, timeout)


class NbdClient:
    """Uses simple replies. A failed request raises OSError."""

    def __init__(self, attachment, timeout=60):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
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
                raise ConnectionError("the server closed the connection")
            data += part
        return bytes(data)

    def send_command(self, command, offset=0, length=0, data=b"", cookie=0):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length) + data)

    def receive_reply(self):
        """Returns the cookie."""
        _, error, cookie = struct.unpack(">IIQ", self.receive_exact(16))
        if error:
            raise OSError(error, "the NBD request failed")
        return cookie

    def write(self, offset, data):
        self.send_command(WRITE, offset, len(data), data)
        self.receive_reply()

    def flush(self):
        self.send_command(FLUSH)
        self.receive_reply()

    def read(self, offset, length):
        self.send_command(READ, offset, length)
        self.receive_reply()
        return self.receive_exact(length)


def create_block(index):
    return hashlib.shake_128(str(index).encode()).digest(BLOCK_SIZE)


def flush_blocks(client, indices):
    for index in indices:
        client.write(index * BLOCK_SIZE, create_block(index))
        client.flush()


def list_lost_blocks(client, indices):
    return [index for index in indices if client.read(index * BLOCK_SIZE, BLOCK_SIZE) != create_block(index)]


def read_message(stream):
    """Returns the head and the body of an HTTP message, or None at the end of `stream`."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        line = stream.readline()
        if not line:
            return None
        head += line
    if re.search(rb"(?i)\r\ntransfer-encoding: *chunked", head):
        body, size = b"", None
        while size != 0:
            line = stream.readline()
            size = int(line, 16)
            body += line + stream.read(size + 2)
        return head, body
    length = re.search(rb"(?i)\r\ncontent-length: *(\d+)", head)
    return head, stream.read(int(length[1])) if length else b""


class Proxy:
    """Forwards HTTP messages unchanged. The hooks get the method, the path and the message. They may block, which delays
    the message, or return False, which closes the connection. They may also return the response to send."""

    def __init__(self, target_url):
        host, port = target_url.removeprefix("http://").split(":")
        self.target, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.handle_request = self.handle_response = lambda method, path, message: True
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        try:
            with client, socket.create_connection(self.target) as server:
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                with client.makefile("rb") as requests, server.makefile("rb") as responses:
                    while request := read_message(requests):
                        method, path = urllib.parse.unquote(request[0].decode()).split()[:2]
                        result = self.handle_request(method, path, b"".join(request))
                        if result is False:
                            return
                        if isinstance(result, bytes):
                            client.sendall(result)
                            continue
                        server.sendall(b"".join(request))
                        response = read_message(responses)
                        result = self.handle_response(method, path, b"".join(response)) if response else False
                        if result is False:
                            return
                        client.sendall(result if isinstance(result, bytes) else b"".join(response))
        except OSError:
            pass


def run_command(host, *arguments, timeout=90):
    """Returns the exit status and the output of the CLI."""
    result = subprocess.run(
        [os.environ["WAKEDISK_BINARY"], *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env={"WAKEDISK_TOKEN": TOKEN, "WAKEDISK_API": host.url},
        text=True,
        timeout=timeout,
    )
    return result.returncode, result.stdout.strip()


def flip_bit(store, key, offset):
    """Changes one bit of the object `key` in the main bucket, and returns its previous content."""
    original = send_s3_request(store, "GET", f"/wakedisk/{key}")
    damaged = bytearray(original)
    damaged[offset] ^= 1
    send_s3_request(store, "PUT", f"/wakedisk/{key}", body=bytes(damaged))
    return original


def list_commit_objects(store):
    sizes = list_objects(store, "wakedisk", "test/logs/")
    return [key for key, size in sizes.items() if re.search(r"/[0-9a-f]{2}/[0-9a-f]{16}$", key) and size > BLOCK_SIZE]
