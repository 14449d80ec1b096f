"""Runs a private dev-store and hosts as separate processes, and provides an NBD client and a verdict wrapper."""

import ctypes, json, os, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback
import urllib.error, urllib.request
from request_support import DeadlineHandler

TOKEN = "test-token-0123456789abcdef"
KIB, MIB = 1 << 10, 1 << 20
READ, WRITE, FLUSH, TRIM = 0, 1, 3, 4
LOG_BUCKETS = [f"log--use1-az{index}--x-s3" for index in (1, 2, 3)]
PR_SET_CHILD_SUBREAPER = 36
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler)


class SetupError(Exception):
    """A precondition of the scenario was not met."""


def get_binary(variable="WAKEDISK_BINARY"):
    if variable not in os.environ:
        raise SetupError(f"{variable} is not set")
    return os.path.abspath(os.environ[variable])


def wait_until(predicate, timeout, interval=0.02):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        result = predicate()
        if result:
            return result
        time.sleep(interval)
    return None


def require_condition(value, message):
    if not value:
        raise SetupError(message)
    return value


def send_request(url, method, path, body=None, timeout=90):
    """Returns (status, body). Status 0 means that no response arrived within `timeout` seconds."""
    request = urllib.request.Request(
        url + path,
        method=method,
        headers={"Authorization": f"Bearer {TOKEN}"},
        data=None if body is None else json.dumps(body).encode(),
    )
    try:
        response = OPENER.open(request, timeout=timeout)
        status, text = response.status, response.read()
    except urllib.error.HTTPError as error:
        status, text = error.code, error.read()
    except Exception as error:
        return 0, repr(error)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text.decode(errors="replace")


def is_running(pid):
    try:
        return (
            open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


class BackgroundCall(threading.Thread):
    """Runs `function` in a thread, and stores its return value or exception in `result`."""

    def __init__(self, function):
        super().__init__(daemon=True)
        self.function, self.result = function, None
        self.start()

    def run(self):
        try:
            self.result = self.function()
        except Exception as error:
            self.result = error


class Host:
    """One machine: a configuration file, a socket directory and the processes that use them."""

    def __init__(self, cluster, name, settings):
        self.cluster, self.name, self.url, self.pid = cluster, name, None, None
        self.socket_directory = f"{cluster.directory}/{name}"
        self.config_path, self.log_path = f"{cluster.directory}/{name}.toml", f"{cluster.directory}/{name}.log"
        self.settings = {
            "store": "s3://wakedisk/test",
            "listen": "127.0.0.1:0",
            "name": name,
            "cache-size": "128M",
            "cache-dir": f"{cluster.directory}/{name}-cache",
            "socket-dir": self.socket_directory,
            **settings,
        }
        self.environment = {
            "AWS_ENDPOINT_URL": cluster.store_url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "wakedisk-secret",
            "WAKEDISK_TOKEN": TOKEN,
            "TOKIO_WORKER_THREADS": "4",
            # This process adopts and outlives each successor, so a replaced daemon can exit in a PID namespace too.
            "_WAKEDISK_SUBREAPER_PID": str(os.getpid()),
        }

    def write_config(self):
        with open(self.config_path + ".new", "w") as file:
            file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items())
        os.rename(self.config_path + ".new", self.config_path)

    def spawn_process(self, *arguments, binary=None, prefix=()):
        self.write_config()
        command = [*prefix, binary or get_binary(), "host", "--config", self.config_path, *arguments]
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=open(self.log_path, "a"), env=self.environment, text=True
        )
        self.cluster.processes.append(process)
        return process

    def start_process(self, *arguments, **options):
        """Starts the daemon. Later starts reuse the port of the first."""
        self.process = self.spawn_process(*arguments, **options)
        line = self.process.stdout.readline()
        require_condition(line.startswith("listening on"), f"host {self.name} did not start: {self.read_log()[-600:]}")
        self.url, self.pid = line.split()[-1], self.process.pid
        return self

    def pin_port(self):
        """Makes the next start listen on the current port. Call it only while the daemon is stopped."""
        self.settings["listen"] = self.url.split("//")[1]

    def spawn_upgrade(self):
        self.write_config()
        process = subprocess.Popen(
            [get_binary(), "upgrade", "--json", "--socket-dir", self.socket_directory],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env={},
            text=True,
        )
        self.cluster.processes.append(process)
        return process

    def finish_upgrade(self, process, timeout=60):
        """Returns (exit status, report, stderr). The exit status is None after `timeout` seconds."""
        try:
            output, error_output = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            return None, None, ""
        report = json.loads(output) if output.strip().startswith("{") else None
        if report and "pid" in report:
            self.pid = report["pid"]
        return process.returncode, report, error_output.strip()

    def run_upgrade(self, timeout=60):
        return self.finish_upgrade(self.spawn_upgrade(), timeout)

    def list_pids(self):
        """Lists the running children of this process that use `config_path`, which includes adopted successors."""
        pids = []
        for entry in filter(str.isdigit, os.listdir("/proc")):
            try:
                parent_pid = int(open(f"/proc/{entry}/stat").read().rsplit(")", 1)[1].split()[1])
                if parent_pid == os.getpid() and self.config_path in open(f"/proc/{entry}/cmdline").read().split("\0"):
                    pids.append(int(entry))
            except (OSError, IndexError, UnicodeDecodeError):
                pass
        return pids

    def stop_process(self, signal_number=signal.SIGTERM, timeout=60):
        """Returns whether the daemon exited within `timeout` seconds."""
        os.kill(self.pid, signal_number)
        return bool(wait_until(lambda: not is_running(self.pid), timeout))

    def read_log(self):
        return open(self.log_path, errors="replace").read()

    def send_request(self, method, path, body=None, timeout=90):
        return send_request(self.url, method, path, body, timeout)

    def require_response(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        require_condition(status in (200, 204), f"{method} {path} returned {status}: {response}")
        return response

    def create_disk(self, name, size=64 * MIB):
        return self.require_response("PUT", f"/v1/disks/{name}", {"size": size})

    def wake_disk(self, name, **fields):
        return self.require_response("POST", f"/v1/disks/{name}/wake", fields)

    def run_command(self, *arguments, timeout=100):
        result = subprocess.run(
            [get_binary(), *arguments],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={"WAKEDISK_API": self.url, "WAKEDISK_TOKEN": TOKEN},
        )
        return result.returncode, (result.stdout + result.stderr).strip()


class Cluster:
    def __init__(self, *store_arguments):
        # `wakedisk upgrade` starts the successor with a double fork, so this process must adopt it.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.directory, self.processes, self.hosts = tempfile.mkdtemp(prefix="wd"), [], []
        buckets = [f"--bucket={name}" for name in ["wakedisk", *LOG_BUCKETS]]
        command = [get_binary(), "dev-store", "--listen", "127.0.0.1:0", "--zonal-profile", "zonal", *buckets]
        self.store = subprocess.Popen(
            [*command, *store_arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={"TOKIO_WORKER_THREADS": "4"},
            text=True,
        )
        self.processes.append(self.store)
        self.store_url = self.store.stdout.readline().split()[-1]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_processes()
        if os.environ.get("KEEP_LOGS_DIRECTORY"):
            os.makedirs(os.environ["KEEP_LOGS_DIRECTORY"], exist_ok=True)
            for host in self.hosts:
                shutil.copy(host.log_path, os.environ["KEEP_LOGS_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def kill_processes(self):
        pids = [pid for host in self.hosts for pid in host.list_pids()]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for process in self.processes:
            process.kill()
            process.wait()
        wait_until(lambda: not any(map(is_running, pids)), 10)

    def add_host(self, name, has_log_stores=False, **settings):
        settings = {key.replace("_", "-"): value for key, value in settings.items()}
        if has_log_stores:
            settings["log-store"] = [f"s3://{bucket}" for bucket in LOG_BUCKETS]
        self.hosts.append(Host(self, name, settings))
        return self.hosts[-1]

    def set_fault(self, number, kind, **filters):
        status, body = send_request(self.store_url, "PUT", f"/_control/faults/{number}", {"kind": kind, **filters})
        require_condition(status in (200, 204), f"cannot set fault {number}: {status} {body}")

    def clear_faults(self):
        send_request(self.store_url, "DELETE", "/_control/faults")


def encode_request(command, offset=0, length=0, handle=0, flags=0):
    return struct.pack(">IHHQQI", 0x25609513, flags, command, handle, offset, length)


class NbdClient:
    """Uses simple replies. Raises OSError for an error reply, a timeout or a closed connection."""

    def __init__(self, attachment, timeout=30):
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
                raise ConnectionResetError("the server closed the connection")
            data += part
        return bytes(data)

    def execute_request(self, command, offset=0, length=0, payload=b""):
        self.socket.sendall(encode_request(command, offset, length) + payload)
        _, error, _ = struct.unpack(">IIQ", self.receive_exact(16))
        if error:
            raise OSError(error, f"NBD command {command} failed")

    def write_data(self, offset, data):
        self.execute_request(WRITE, offset, len(data), data)

    def flush_disk(self):
        self.execute_request(FLUSH)

    def read_data(self, offset, length):
        self.execute_request(READ, offset, length)
        return self.receive_exact(length)

    def close_socket(self):
        self.socket.close()


def run_scenario(scenario):
    """`scenario(is_control)` returns (has_bug, description). Exits with 1 for a bug, 0 without, 2 on a set-up error."""
    try:
        has_bug, description = scenario("--control" in sys.argv[1:])
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(int(has_bug))


def wait_for_transfer_start(host):
    """Waits until the running daemon has stopped its API and begins to move disks."""
    require_condition(wait_until(lambda: "drain state changed" in host.read_log(), 30, 0.002), "no hand-over began")


def leave_stalled_wake(cluster, host, is_wake_sent):
    """Loses another host with two zones. If `is_wake_sent`, a wake of its disk on `host` then ends in `timeout`."""
    lost_host = cluster.add_host("lost", has_log_stores=True).start_process()
    lost_host.create_disk("lost-disk")
    client = NbdClient(lost_host.wake_disk("lost-disk"))
    time.sleep(2)
    client.write_data(0, b"L" * 4096)
    client.flush_disk()
    lost_host.stop_process(signal.SIGKILL)
    for index in (0, 1):
        cluster.set_fault(index + 1, "disconnect", bucket=LOG_BUCKETS[index])
    time.sleep(12)
    if is_wake_sent:
        exit_status, output = host.run_command("wake", "lost-disk", "--force", "--timeout", "10s")
        require_condition(exit_status == 1, f"the wake did not fail: {output}")
