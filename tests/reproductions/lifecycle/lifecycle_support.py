"""Starts a private dev-store and hosts, and provides API, CLI, S3 and NBD clients for the scripts in this directory."""

import datetime, hashlib, hmac, http.client, json, os, re, shutil, socket, struct, subprocess, sys, tempfile, time
import traceback, urllib.error, urllib.parse, urllib.request
from request_support import DeadlineHandler

TOKEN = "lifecycle-token-0123456789abcdef"
MIB, GIB, BLOCK_SIZE = 1 << 20, 1 << 30, 4096
IS_CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler)


def get_binary(variable="WAKEDISK_BINARY"):
    return os.path.abspath(os.environ[variable])


class ApiError(Exception):
    def __init__(self, request, kind, message):
        super().__init__(f"{request}: {kind}: {message}")
        self.kind, self.message = kind, message


class Cluster:
    def __init__(self, *store_arguments):
        self.directory, self.processes = tempfile.mkdtemp(prefix="run-"), []
        self.store = self.start_process(
            "store", [get_binary(), "dev-store", "--listen", "127.0.0.1:0", *store_arguments], {}
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, name, command, environment):
        log_path = f"{self.directory}/{name}.log"
        with open(log_path, "a") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment, text=True)
        self.processes.append(process)
        line = process.stdout.readline()
        if not line:
            raise RuntimeError(f"{name} did not start: {open(log_path).read()[-500:]}")
        process.name, process.log_path, process.url = name, log_path, line.split()[-1]
        return process

    def start_host(self, name, *arguments, binary=None, port=0):
        environment = {
            "AWS_ENDPOINT_URL": self.store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_TOKEN": TOKEN,
            "PATH": os.environ["PATH"],
        }
        command = [
            binary or get_binary(),
            "host",
            "--store",
            "s3://wakedisk/test",
            "--listen",
            f"127.0.0.1:{port}",
            "--name",
            name,
            "--cache-dir",
            f"{self.directory}/{name}-cache",
            "--cache-size",
            "64M",
            "--socket-dir",
            f"{self.directory}/{name}",
            *arguments,
        ]
        return self.start_process(name, command, environment)

    def start_cli(self, host, *arguments):
        environment = {"WAKEDISK_API": host.url, "WAKEDISK_TOKEN": TOKEN, "HOME": self.directory}
        process = subprocess.Popen(
            [get_binary(), *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment,
            text=True,
            cwd=self.directory,
        )
        self.processes.append(process)
        return process

    def run_cli(self, host, *arguments, timeout=150):
        """Returns the exit status and the output."""
        process = self.start_cli(host, *arguments)
        output = process.communicate(timeout=timeout)[0]
        self.processes.remove(process)
        return process.returncode, output.strip()

    def check_cli(self, host, *arguments):
        status, output = self.run_cli(host, *arguments)
        if status:
            raise RuntimeError(f"wakedisk {' '.join(arguments)} exited with {status}: {output}")
        return output

    def set_fault(self, number, fault):
        call_api(self.store, "PUT" if fault else "DELETE", f"/_control/faults/{number}", fault, is_raw=True)

    def call_s3(self, method, key="", query=None, body=b""):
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
        return OPENER.open(
            urllib.request.Request(url, method=method, headers=headers, data=body or None), timeout=60
        ).read()

    def list_objects(self, prefix):
        """Returns the size of each object under `prefix`, by key."""
        sizes, query = {}, {"list-type": "2", "prefix": f"test/{prefix}"}
        while True:
            text = self.call_s3("GET", query=query).decode()
            for key, size in re.findall(r"<Contents>.*?<Key>test/(.*?)</Key>.*?<Size>(\d+)</Size>", text, re.S):
                sizes[key], query["start-after"] = int(size), f"test/{key}"
            if "<IsTruncated>true" not in text:
                return sizes

    def flip_bit(self, key, offset=None):
        """Changes one bit of the object `key`, and returns its previous content."""
        original = self.call_s3("GET", key)
        damaged = bytearray(original)
        damaged[len(damaged) // 2 if offset is None else offset] ^= 1
        self.call_s3("PUT", key, body=bytes(damaged))
        return original


def call_api(host, method, path, body=None, is_raw=False, timeout=150, headers=None):
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(
        host.url + path, method=method, data=data, headers={"Authorization": f"Bearer {TOKEN}", **(headers or {})}
    )
    try:
        try:
            data = OPENER.open(request, timeout=timeout).read()
        except urllib.error.HTTPError as error:
            fields = json.loads(error.read())
            raise ApiError(f"{method} {path}", fields["kind"], fields["message"]) from None
    except (OSError, http.client.HTTPException) as error:
        raise ApiError(f"{method} {path}", "host_unreachable", repr(error)) from None
    return data if is_raw else json.loads(data.splitlines()[-1]) if data else None


def iter_extents(data):
    position = 0
    while position < len(data):
        offset, length = struct.unpack_from("<QQ", data, position)
        yield offset, data[position + 16 : position + 16 + length]
        position += 16 + length


class NbdError(Exception):
    pass


class NbdClient:
    def __init__(self, attachment, timeout=120):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
        self.socket.connect(attachment["socket_path"])
        self.receive_exact(18)
        name = attachment["disk"].encode()
        self.socket.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, len(name)) + name)
        self.size = struct.unpack(">QH", self.receive_exact(10))[0]

    def receive_exact(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(min(length - len(data), MIB))
            if not part:
                raise NbdError("the server closed the connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset=0, length=0, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length) + data)
        error = struct.unpack(">IIQ", self.receive_exact(16))[1]
        if error:
            raise NbdError(f"command {command} at offset {offset} failed with error {error}")

    def write(self, offset, data):
        self.send_request(1, offset, len(data), data)

    def flush(self):
        self.send_request(3)

    def trim(self, offset, length):
        self.send_request(4, offset, length)

    def read(self, offset, length):
        self.send_request(0, offset, length)
        return self.receive_exact(length)

    def close(self):
        self.socket.close()


def open_disk(host, name, size=None, **fields):
    """Creates the disk if `size` is given, wakes it, and connects to it."""
    if size:
        call_api(host, "PUT", f"/v1/disks/{name}", {"size": size})
    return NbdClient(call_api(host, "POST", f"/v1/disks/{name}/wake", fields))


def write_disk(host, name, extents, size=None):
    """Writes pairs of an offset and data, and puts the disk to sleep."""
    client = open_disk(host, name, size)
    for offset, data in extents:
        client.write(offset, data)
    client.flush()
    client.close()
    return call_api(host, "POST", f"/v1/disks/{name}/sleep")


def wait_until(condition, timeout_seconds, interval_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def run_script(check):
    """`check` returns whether the bug showed, and a description. Exits with 1 if it did, 0 if not, and 2 on an error."""
    try:
        has_bug, description = check()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(int(has_bug))
