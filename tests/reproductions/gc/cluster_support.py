"""Starts a private dev-store and hosts, and provides API, S3 and NBD clients."""

import datetime, hashlib, hmac, json, os, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time
import traceback, urllib.error, urllib.parse, urllib.request
from request_support import DeadlineHandler

TOKEN = "test-token-0123456789abcdef"
KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
READ, WRITE, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 3, 4, 6
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler)


class ApiError(Exception):
    def __init__(self, request, status, text):
        super().__init__(f"{request}: {status} {text}")
        self.status, self.text = status, text


class NbdError(Exception):
    """The server replied with a nonzero error code."""


class Cluster:
    def __init__(self, *store_arguments):
        self.directory, self.processes = tempfile.mkdtemp(prefix="run-"), []
        self.store = self.start_process("store", ["dev-store", "--listen", "127.0.0.1:0", *store_arguments], {})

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
            [os.path.abspath(os.environ["WAKEDISK_BINARY"]), *arguments],
            stdout=subprocess.PIPE,
            stderr=open(log_path, "a"),
            env=environment,
            text=True,
        )
        self.processes.append(process)
        process.name, process.log_path, process.url = name, log_path, process.stdout.readline().split()[-1]
        return process

    def start_host(self, name, *arguments, cache_size="64M", endpoint=None):
        environment = {
            "AWS_ENDPOINT_URL": endpoint or self.store.url,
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
                "s3://wakedisk/test",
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

    def set_fault(self, number, fault):
        """Adds `fault` to the store, or removes fault `number` if `fault` is None."""
        call_api(self.store, "PUT" if fault else "DELETE", f"/_control/faults/{number}", fault, is_raw=True)

    def list_objects(self, prefix):
        """Returns the size of each object under `prefix`, by key."""
        sizes, query = {}, {"list-type": "2", "prefix": f"test/{prefix}"}
        while True:
            text = self.call_s3("GET", query=query).decode()
            for key, size in re.findall(r"<Contents>.*?<Key>test/(.*?)</Key>.*?<Size>(\d+)</Size>", text, re.S):
                sizes[key], query["start-after"] = int(size), f"test/{key}"
            if "<IsTruncated>true" not in text:
                return sizes

    def call_s3(self, method, key="", query=None):
        timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        path = "/wakedisk" + (f"/test/{key}" if key else "")
        query = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        headers = {"host": self.store.url[7:], "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
        names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join(
            [
                method,
                path,
                query,
                *(f"{name}:{value}" for name, value in headers.items()),
                "",
                names,
                "UNSIGNED-PAYLOAD",
            ]
        )
        digest = b"AWS4wakedisk-secret"
        for part in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}",
        ]:
            digest = hmac.new(digest, part.encode(), "sha256").digest()
        headers["Authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=test/{scope}, SignedHeaders={names}, Signature={digest.hex()}"
        )
        url = self.store.url + path + (f"?{query}" if query else "")
        return OPENER.open(urllib.request.Request(url, method=method, headers=headers), timeout=60).read()


def call_api(host, method, path, body=None, is_raw=False, timeout_seconds=150):
    request = urllib.request.Request(
        host.url + path,
        method=method,
        headers={"Authorization": f"Bearer {TOKEN}"},
        data=None if body is None else json.dumps(body).encode(),
    )
    try:
        data = OPENER.open(request, timeout=timeout_seconds).read()
    except urllib.error.HTTPError as error:
        raise ApiError(f"{method} {path}", error.code, error.read().decode()) from None
    return data if is_raw else json.loads(data.splitlines()[-1]) if data else None


def get_metric(host, name):
    lines = call_api(host, "GET", "/metrics", is_raw=True).decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(rf"wakedisk_{name}(_total)?[ {{]", line))


def run_gc(host):
    return call_api(host, "POST", "/v1/gc", {})["finished"]


def run_fsck(host, **body):
    return call_api(host, "POST", "/v1/fsck", body)["finished"]


def wake_disk(host, name, force=False):
    return NbdClient(call_api(host, "POST", f"/v1/disks/{name}/wake", {"force": force}))


def wait_until(condition, timeout_seconds, interval_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def encode_request(command, offset=0, length=0, cookie=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


class NbdClient:
    """A synchronous NBD client that uses simple replies."""

    def __init__(self, attachment):
        self.attachment, self.socket = attachment, socket.socket(socket.AF_UNIX)
        self.socket.settimeout(120)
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

    def send_command(self, command, offset=0, length=0, payload=b""):
        self.socket.sendall(encode_request(command, offset, length) + payload)
        if error_code := struct.unpack(">IIQ", self.receive_exact(16))[1]:
            raise NbdError(f"command={command} offset={offset} length={length} failed with errno {error_code}")

    def write(self, offset, data):
        self.send_command(WRITE, offset, len(data), data)

    def trim(self, offset, length):
        self.send_command(TRIM, offset, length)

    def flush(self):
        self.send_command(FLUSH)

    def read(self, offset, length):
        self.send_command(READ, offset, length)
        return self.receive_exact(length)


def run_main(run_test):
    """Calls `run_test(is_control)`, which returns a description of the violation or None, and exits with the status."""
    try:
        violation = run_test("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP ERROR: {error!r}")
        sys.exit(2)
    print(f"FAIL: {violation}" if violation else "PASS: the promise holds")
    sys.exit(1 if violation else 0)
