"""Starts a private dev-store, hosts and emulated Linux guests, and maps a check's result to an exit status.

WAKEDISK_GUEST_DIR is the output directory of crates/wakedisk/tests/guest/prepare.sh.
"""

import io, json, os, re, shutil, signal, socket, struct, subprocess, sys, tarfile, tempfile, time, traceback
import urllib.error, urllib.request
from request_support import DeadlineHandler

TOKEN = "guest-token-0123456789abcdef"
MIB, GIB = 1 << 20, 1 << 30
READ, WRITE, DISC, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6
IS_CONTROL = "--control" in sys.argv


def get_binary():
    return os.path.abspath(os.environ["WAKEDISK_BINARY"])


def run_check(check):
    """`check` returns (has_bug, message). An exception is a set-up error."""
    try:
        has_bug, message = check()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP ERROR: {error!r}"[:300])
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + message)
    sys.exit(int(has_bug))


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False


class Cluster:
    def __init__(self, *store_arguments):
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
            [get_binary(), *arguments], stdout=subprocess.PIPE, stderr=open(log_path, "a"), env=environment, text=True
        )
        self.processes.append(process)
        process.log_path = log_path
        process.url = process.stdout.readline().split()[-1]
        return process

    def start_host(self, name, *arguments):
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
                "s3://wakedisk/guests",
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

    def set_fault(self, fault):
        send_request(self.store, "PUT" if fault else "DELETE", "/_control/faults/1", fault)


def send_request(process, method, path, body=None):
    request = urllib.request.Request(
        process.url + path,
        method=method,
        headers={"Authorization": f"Bearer {TOKEN}"},
        data=None if body is None else json.dumps(body).encode(),
    )
    try:
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}), DeadlineHandler)
            .open(request, timeout=120)
            .read()
        )
    except urllib.error.HTTPError as error:
        raise RuntimeError(f"{method} {path}: {error.code} {error.read().decode()}") from None
    return json.loads(text) if text.startswith(b"{") else text.decode()


def wake_disk(host, name, size=None, **fields):
    if size:
        send_request(host, "PUT", f"/v1/disks/{name}", {"size": size})
    return send_request(host, "POST", f"/v1/disks/{name}/wake", fields)


def run_command(host, *arguments):
    environment = {"WAKEDISK_API": host.url, "WAKEDISK_TOKEN": TOKEN}
    return subprocess.run([get_binary(), *arguments], env=environment, capture_output=True, text=True, timeout=120)


def encode_request(command, offset=0, length=0, cookie=0, flags=0):
    return struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, length)


class NbdClient:
    """Uses simple replies."""

    def __init__(self, attachment):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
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

    def receive_reply(self):
        """Returns the cookie of the next reply, which must be a success."""
        _, error, cookie = struct.unpack(">IIQ", self.receive_exact(16))
        assert error == 0, f"request {cookie} failed with error {error}"
        return cookie

    def write(self, offset, data):
        self.socket.sendall(encode_request(WRITE, offset, len(data)) + data)
        self.receive_reply()

    def flush(self):
        self.socket.sendall(encode_request(FLUSH))
        self.receive_reply()

    def read(self, offset, length):
        self.socket.sendall(encode_request(READ, offset, length))
        self.receive_reply()
        return self.receive_exact(length)


def start_machine(directory, script, programs=(), files=(), qemu_arguments=()):
    """Boots a guest that runs the shell script `script`, with `programs` in /bin and `files` in /files."""
    archive_path = f"{directory}/programs.tar"
    with tarfile.open(archive_path, "w", dereference=True) as archive:
        info = tarfile.TarInfo("scenario.sh")
        info.size = len(script.encode())
        archive.addfile(info, io.BytesIO(script.encode()))
        for name, path in dict(programs).items():
            subprocess.run(["strip", "-o", f"{directory}/stripped", path], check=True)
            archive.add(f"{directory}/stripped", f"bin/{name}")
            for library in re.findall(
                r"=> (/\S+)", subprocess.run(["ldd", path], capture_output=True, text=True).stdout
            ):
                archive.add(library, f"lib/{os.path.basename(library)}")
        for path in files:
            archive.add(path, f"files/{os.path.basename(path)}")
    console_path = f"{directory}/console.log"
    process = subprocess.Popen(
        [
            f"{os.environ['WAKEDISK_GUEST_DIR']}/boot",
            "SCENARIO=scenario HOST_PROGRAMS=1",
            "-cpu",
            "max",
            "-drive",
            f"if=none,id=programs,format=raw,file={archive_path}",
            "-device",
            "virtio-blk-pci,drive=programs",
            *qemu_arguments,
        ],
        stdout=open(console_path, "w"),
        stderr=subprocess.STDOUT,
    )
    process.read_console = lambda: open(console_path, errors="replace").read()
    return process


def connect_when_ready(path):
    assert wait_until(lambda: os.path.exists(path), 30), f"{path} was not created"
    time.sleep(0.1)
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(path)
    return connection


class Guest:
    """A QEMU guest with `attachment` as /dev/vdb, configured as in docs/guests.md. It has a shell and a monitor."""

    def __init__(self, cluster, attachment, device_options="", qemu_arguments=()):
        directory = tempfile.mkdtemp(dir=cluster.directory)
        path = attachment["socket_path"]
        if attachment["protocol"] == "nbd":
            disk = [
                "-blockdev",
                f"nbd,node-name=disk,server.type=unix,server.path={path},export={attachment['disk']},"
                "reconnect-delay=600,discard=unmap",
                "-device",
                f"virtio-blk-pci,drive=disk{device_options}",
            ]
        else:
            disk = [
                "-object",
                "memory-backend-memfd,id=memory,size=512M,share=on",
                "-machine",
                "memory-backend=memory",
                "-chardev",
                f"socket,id=disk,path={path},reconnect=1",
                "-device",
                f"vhost-user-blk-pci,chardev=disk{device_options}",
            ]
        script = (
            "exec <>/dev/ttyS1 >&0 2>&0\nset +eu\nstty raw -echo\necho end-of-output 0\n"
            'while read -r line; do eval "$line" </dev/null; done\n'
        )
        self.process = start_machine(
            directory,
            script,
            getattr(self, "programs", ()),
            qemu_arguments=[
                *disk,
                "-serial",
                f"unix:{directory}/shell,server=on,wait=off",
                "-qmp",
                f"unix:{directory}/monitor,server=on,wait=off",
                *qemu_arguments,
            ],
        )
        cluster.processes.append(self.process)
        self.shell = connect_when_ready(f"{directory}/shell")
        monitor = connect_when_ready(f"{directory}/monitor")
        monitor.settimeout(90)
        self.monitor = monitor.makefile("rw")
        self.send_monitor_command("qmp_capabilities")
        self.receive_output(120)

    def send_monitor_command(self, name, **arguments):
        self.monitor.write(json.dumps({"execute": name, "arguments": arguments}) + "\n")
        self.monitor.flush()
        for line in self.monitor:
            reply = json.loads(line)
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]
        raise EOFError(f"QEMU exited: {self.process.read_console()[-1000:]}")

    def receive_output(self, timeout):
        self.shell.settimeout(timeout)
        output = b""
        while not re.search(rb"end-of-output \d+\s*\n", output):
            part = self.shell.recv(65536)
            if not part:
                raise EOFError(f"QEMU exited: {self.process.read_console()[-1000:]}")
            output += part
        return output.decode(errors="replace").rsplit("end-of-output", 1)[0].strip()

    def run_shell(self, command, timeout=60):
        self.shell.sendall(f"{command}\necho end-of-output $?\n".encode())
        return self.receive_output(timeout)
