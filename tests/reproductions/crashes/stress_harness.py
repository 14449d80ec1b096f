"""Starts a private dev-store and hosts, and provides an API client and an NBD client."""

import hashlib, hmac, json, os, random, re, selectors, shutil, signal, socket, struct, subprocess, sys, tempfile
import concurrent.futures, itertools, threading, time, traceback
import urllib.error, urllib.parse, urllib.request
from request_support import DeadlineHandler

TOKEN = "stress-test-token-0123456789abcdef"
BLOCK_SIZE, MIB = 4096, 1 << 20
READ, WRITE, FLUSH, TRIM = 0, 1, 3, 4
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler)


class ApiError(Exception):
    def __init__(self, kind, message):
        super().__init__(f"{kind}: {message}")
        self.kind = kind


class GuestError(Exception):
    """An NBD request failed, or the server closed the connection."""


class Cluster:
    def __init__(self, *store_arguments):
        self.binary = os.path.abspath(os.environ["WAKEDISK_BINARY"])
        self.directory = tempfile.mkdtemp(prefix="run-")
        self.processes = []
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
            [self.binary, *arguments], stdout=subprocess.PIPE, stderr=open(log_path, "a"), env=environment, text=True
        )
        self.processes.append(process)
        process.name, process.log_path = name, log_path
        first_line = process.stdout.readline()
        if not first_line:
            raise RuntimeError(f"{name} did not start: {open(log_path).read()[-500:]}")
        process.url = first_line.split()[-1]
        return process

    def start_host(self, name, *arguments, endpoint_url=None):
        environment = {
            "AWS_ENDPOINT_URL": endpoint_url or self.store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_TOKEN": TOKEN,
            "RUST_LOG": os.environ.get("RUST_LOG", "info"),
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
                "64M",
                "--socket-dir",
                f"{self.directory}/{name}",
                *arguments,
            ],
            environment,
        )

    def set_fault(self, fault_number, **fault):
        send_request(self.store, "PUT", f"/_control/faults/{fault_number}", fault)

    def remove_fault(self, fault_number):
        send_request(self.store, "DELETE", f"/_control/faults/{fault_number}")

    def send_store_request(self, method, key="", body=b"", query=None):
        """Sends a request to the bucket with Signature Version 4, and returns the response body."""
        path = "/wakedisk" + (f"/{key}" if key else "")
        query_string = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": self.store.url.split("//")[1], "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_lines, header_names = "".join(f"{name}:{value}\n" for name, value in headers.items()), ";".join(headers)
        canonical_request = "\n".join([method, path, query_string, header_lines, header_names, body_hash])
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        request_hash, signature = hashlib.sha256(canonical_request.encode()).hexdigest(), b"AWS4wakedisk-secret"
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["Authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=operator/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
        )
        url = self.store.url + path + (f"?{query_string}" if query else "")
        return OPENER.open(urllib.request.Request(url, body or None, headers, method=method), timeout=60).read()

    def list_keys(self, prefix):
        """Returns the first 1,000 keys under prefix, which is relative to the hosts' --store."""
        listing = self.send_store_request("GET", query={"list-type": "2", "prefix": f"test/{prefix}"})
        return re.findall(r"<Key>(.*?)</Key>", listing.decode())


def send_request(process, method, path, body=None, timeout=120):
    request = urllib.request.Request(
        process.url + path,
        method=method,
        headers={"Authorization": f"Bearer {TOKEN}"},
        data=None if body is None else json.dumps(body).encode(),
    )
    try:
        text = OPENER.open(request, timeout=timeout).read()
    except urllib.error.HTTPError as error:
        text = error.read()
        details = json.loads(text) if text.startswith(b"{") else {"kind": str(error.code), "message": text}
        raise ApiError(details["kind"], details["message"]) from None
    return json.loads(text.splitlines()[-1]) if text.startswith(b"{") else text.decode()


def get_metric(host, name):
    lines = send_request(host, "GET", "/metrics").splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"wakedisk_{name} "))


def create_disk(host, name, size):
    return send_request(host, "PUT", f"/v1/disks/{name}", {"size": size})


def wake_disk(host, name, **options):
    return send_request(host, "POST", f"/v1/disks/{name}/wake", options)


def wait_until(predicate, timeout):
    """Returns whether predicate became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def encode_request(command, offset=0, length=0, cookie=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


class NbdClient:
    """Sends one request at a time, and uses simple replies."""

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
                raise GuestError("the server closed the connection")
            data += part
        return bytes(data)

    def send_command(self, command, offset=0, length=0, data=b""):
        try:
            self.socket.sendall(encode_request(command, offset, length) + data)
            _, error_number, _ = struct.unpack(">IIQ", self.receive_exact(16))
        except ConnectionError as error:
            raise GuestError(str(error)) from None
        if error_number:
            raise GuestError(f"NBD command {command} at offset {offset} failed with error {error_number}")

    def write(self, offset, data):
        self.send_command(WRITE, offset, len(data), data)

    def trim(self, offset, length):
        self.send_command(TRIM, offset, length)

    def flush(self):
        self.send_command(FLUSH)

    def read(self, offset, length):
        self.send_command(READ, offset, length)
        return self.receive_exact(length)


def run_scenario(check_promise):
    """check_promise(is_control) returns (is_promise_kept, verdict). Exits with 0, 1, or 2 on a set-up error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_promise_kept, verdict = check_promise("--control" in sys.argv[1:])
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP ERROR: {error}", flush=True)
        os._exit(2)
    print(("OK: " if is_promise_kept else "BUG: ") + verdict, flush=True)
    os._exit(0 if is_promise_kept else 1)


def send_pipelined(client, requests):
    """Sends (command, offset, length, data) requests without waiting for replies. READ is not supported."""
    try:
        for start in range(0, len(requests), 1024):
            batch = requests[start : start + 1024]
            client.socket.sendall(b"".join(encode_request(*request[:3]) + request[3] for request in batch))
            replies = client.receive_exact(16 * len(batch))
            if any(error_number for _, error_number, _ in struct.iter_unpack(">IIQ", replies)):
                raise GuestError("a pipelined NBD request failed")
    except ConnectionError as error:
        raise GuestError(str(error)) from None


def get_memory_mib(process, field="VmRSS"):
    return int(re.search(rf"{field}:\s+(\d+)", open(f"/proc/{process.pid}/status").read()).group(1)) / 1024


def get_store_counters(cluster):
    return send_request(cluster.store, "GET", "/_control/counters")


def set_store_settings(cluster, **settings):
    send_request(cluster.store, "PUT", "/_control/settings", settings)


def open_disks(host, prefix, disk_count, size=30 << 30):
    """Creates and wakes disk_count disks, and returns a client for each."""

    def open_disk(index):
        create_disk(host, f"{prefix}-{index}", size)
        return NbdClient(wake_disk(host, f"{prefix}-{index}"))

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        return list(executor.map(open_disk, range(disk_count)))


class FlushLoad:
    """An open loop of FUA writes that compress 2:1, with at most MAX_IN_FLIGHT_COUNT unanswered for each disk.

    rates has the writes per second of each client. Offsets follow a Zipf distribution over working_set bytes, which
    are scattered over 30 GiB. completions gets (completion time, latency, client index) for each write.
    """

    MAX_IN_FLIGHT_COUNT = 256

    def __init__(self, clients, rates, write_size=16 << 10, working_set=32 * MIB):
        self.clients, self.rates, self.write_size = clients, rates, write_size
        self.offset_count = working_set // write_size
        self.stride = (30 << 30) // self.offset_count // write_size * write_size
        self.data = memoryview(b"".join(os.urandom(2048) + bytes(2048) for _ in range(16384)))
        self.completions, self.error, self.is_stopped = [], None, False
        self.written_offsets = [set() for _ in clients]
        self.thread = threading.Thread(target=self.run_load, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopped = True
        self.thread.join()

    def get_live_bytes(self):
        """Returns the compressed size of the distinct ranges that were written."""
        return sum(map(len, self.written_offsets)) * self.write_size // 2

    def run_load(self):
        try:
            self.send_writes()
        except (GuestError, ConnectionError) as error:
            self.error = error

    def send_writes(self):
        generator, selector, indices = random.Random(1), selectors.DefaultSelector(), range(len(self.clients))
        for index, client in enumerate(self.clients):
            client.socket.setblocking(False)
            selector.register(client.socket, selectors.EVENT_READ, index)
        client_weights = list(itertools.accumulate(self.rates))
        offset_weights = list(itertools.accumulate((rank + 1) ** -0.9 for rank in range(self.offset_count)))
        in_flight_counts, unsent, received = [0 for _ in indices], {}, [b"" for _ in indices]
        next_arrival_time = time.monotonic()
        while not self.is_stopped:
            now = time.monotonic()
            next_arrival_time = max(next_arrival_time, now - 0.1)
            while next_arrival_time <= now:
                next_arrival_time += generator.expovariate(client_weights[-1])
                (index,) = generator.choices(indices, cum_weights=client_weights)
                if in_flight_counts[index] < self.MAX_IN_FLIGHT_COUNT:
                    in_flight_counts[index] += 1
                    offset = generator.choices(range(self.offset_count), cum_weights=offset_weights)[0] * self.stride
                    self.written_offsets[index].add(offset)
                    start = generator.randrange((len(self.data) - self.write_size) // BLOCK_SIZE) * BLOCK_SIZE
                    buffer = unsent.setdefault(index, bytearray())
                    buffer += struct.pack(">IHHQQI", 0x25609513, 1, WRITE, int(now * 1e6), offset, self.write_size)
                    buffer += self.data[start : start + self.write_size]
            for index, buffer in list(unsent.items()):
                try:
                    del buffer[: self.clients[index].socket.send(buffer)]
                except BlockingIOError:
                    pass
                if not buffer:
                    del unsent[index]
            for key, _ in selector.select(0.002):
                index, part, now = key.data, key.fileobj.recv(1 << 16), time.monotonic()
                if not part:
                    raise GuestError("the server closed the connection")
                replies = received[index] + part
                received[index] = replies[len(replies) // 16 * 16 :]
                for _, error_number, cookie in struct.iter_unpack(">IIQ", replies[: len(replies) // 16 * 16]):
                    if error_number:
                        raise GuestError(f"a write failed with error {error_number}")
                    in_flight_counts[index] -= 1
                    self.completions.append((now, now - cookie / 1e6, index))


def compute_zipf_rates(disk_count, total_rate):
    weights = [1 / (rank + 1) for rank in range(disk_count)]
    return [total_rate * weight / sum(weights) for weight in weights]


def find_longest_gap(times, start_time, end_time):
    """Returns the longest interval between start_time and end_time that contains none of the sorted times."""
    points = [start_time, *(value for value in times if start_time < value < end_time), end_time]
    return max(later - earlier for earlier, later in zip(points, points[1:]))
