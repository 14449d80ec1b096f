"""Real processes: the object store, hosts, a TCP relay for host-to-host traffic, and an HTTP client."""

import asyncio
import ctypes
import datetime
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

TOKEN = "checker-token"
HOST_TOKEN_PREFIX = f"{TOKEN}-of-"
BACKUP_TOKEN = "checker-backup-token"
BUCKET = "wakedisk"
SECRET_KEY = "wakedisk-secret"
MINIO_USER = "checker"
API_TIMEOUT = 10
PR_SET_CHILD_SUBREAPER = 36
MNT_DETACH = 2
FIRST_PORT, LAST_PORT = map(int, os.environ.get("CAMPAIGN_PORTS", "21000-21999").split("-"))
WALL_CLOCK_ORIGIN, MONOTONIC_ORIGIN = time.time(), time.monotonic()
_allocated_ports = set()


def get_time():
    return round(time.monotonic() - MONOTONIC_ORIGIN, 6)


def read_proc_file(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


def list_child_pids() -> list[int]:
    return [int(pid) for path in Path("/proc/self/task").glob("*/children") for pid in read_proc_file(path).split()]


def allocate_port():
    """Returns a free port below the ephemeral range, so that it stays free while its process restarts."""
    for port in random.SystemRandom().sample(range(FIRST_PORT, LAST_PORT + 1), LAST_PORT + 1 - FIRST_PORT):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _allocated_ports:
            _allocated_ports.add(port)
            return port
    raise RuntimeError(f"no free port in CAMPAIGN_PORTS={FIRST_PORT}-{LAST_PORT}")


async def send_http(port, method, path, body=None, headers=None):
    """Returns (status, headers, body). HTTP/1.0 avoids chunked responses."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        content = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
        fields = {"Host": f"127.0.0.1:{port}", "Content-Length": len(content), **(headers or {})}
        head = f"{method} {path} HTTP/1.0\r\n" + "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        writer.write(head.encode() + b"\r\n" + content)
        response_head, separator, response_body = (await reader.read()).partition(b"\r\n\r\n")
        if not separator:
            raise ConnectionError(f"port={port} closed the connection without a response")
        status_line, *lines = response_head.decode().split("\r\n")
        response_fields = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
        if method != "HEAD" and len(response_body) < int(response_fields.get("content-length", 0)):
            raise ConnectionError(f"port={port} sent a truncated response")
        return int(status_line.split()[1]), response_fields, response_body
    finally:
        writer.close()


async def wait_for_http(port, path, timeout=30):
    deadline = get_time() + timeout
    while get_time() < deadline:
        try:
            if (await asyncio.wait_for(send_http(port, "GET", path), 2))[0] == 200:
                return
        except (OSError, TimeoutError):
            pass
        await asyncio.sleep(0.1)
    raise TimeoutError(f"port={port} path={path} did not return 200 within {timeout} s")


def enable_child_subreaper() -> None:
    """Makes this process the parent of the daemons that `wakedisk upgrade` starts."""
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0, "prctl(PR_SET_CHILD_SUBREAPER) failed"


class AdoptedChild:
    """The subset of subprocess.Popen that Process needs, for a daemon that one of this process's daemons started."""

    def __init__(self, pid: int) -> None:
        self.pid, self.returncode = pid, None

    def poll(self, options: int = os.WNOHANG) -> int | None:
        if self.returncode is None:
            pid, status = os.waitpid(self.pid, options)
            self.returncode = os.waitstatus_to_exitcode(status) if pid else None
        return self.returncode

    def wait(self) -> int | None:
        return self.poll(0)

    def send_signal(self, signal_number: int) -> None:
        if self.poll() is None:
            os.kill(self.pid, signal_number)


class Process:
    """A restartable child process. Signals go to its pid only."""

    def __init__(self, arguments, environment, log_path):
        self.arguments, self.environment, self.log_path, self.child = arguments, environment, log_path, None

    def start(self):
        with open(self.log_path, "ab") as log_file:
            self.child = subprocess.Popen(self.arguments, env=self.environment, stdout=log_file, stderr=log_file)

    def is_running(self):
        return self.child is not None and self.child.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.child.send_signal(signal_number)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        if self.child:
            self.child.wait()

    async def wait_for_exit(self, timeout):
        """Returns the exit status, or None after timeout seconds."""
        deadline = get_time() + timeout
        while self.is_running() and get_time() < deadline:
            await asyncio.sleep(0.02)
        return self.child.poll()


class Relay:
    """Carries other hosts' requests to one host. mode is "open", "refuse" or "delay" (deliver once open again)."""

    def __init__(self, upstream_port):
        self.port, self.upstream_port, self.mode = allocate_port(), upstream_port, "open"
        self.on_repack, self.repack_count = None, 0

    async def start(self):
        self.server = await asyncio.start_server(self.serve_connection, "127.0.0.1", self.port)

    async def copy_stream(self, reader, writer):
        try:
            while (data := await reader.read(1 << 16)) and self.mode != "refuse":
                while self.mode == "delay":
                    await asyncio.sleep(0.05)
                writer.write(data)
                if data.startswith(b"POST /v1/host/repack"):
                    self.repack_count += 1
                    if self.on_repack:
                        self.on_repack()
                await writer.drain()
            await asyncio.sleep(0.3)
        except OSError:
            pass
        finally:
            writer.close()

    async def serve_connection(self, reader, writer):
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", self.upstream_port)
            await asyncio.gather(self.copy_stream(reader, upstream_writer), self.copy_stream(upstream_reader, writer))
        except (OSError, asyncio.CancelledError):
            writer.close()


class Zone(Process):
    """A log store: an in-memory dev-store with one zonal bucket."""

    def __init__(self, cluster: "Cluster", index: int) -> None:
        self.port, self.bucket, self.control_lock = allocate_port(), f"log--use1-az{index + 1}--x-s3", asyncio.Lock()
        self.endpoint_port = self.port
        self.controls: dict[str, dict[str, Any] | None] = {}
        arguments = [
            cluster.binary,
            "dev-store",
            "--listen",
            f"127.0.0.1:{self.port}",
            "--bucket",
            self.bucket,
            "--profile",
            "zonal",
        ]
        super().__init__(arguments, {}, cluster.output_directory / f"zone-{index}.log")

    async def start_server(self) -> None:
        self.start()
        await wait_for_http(self.port, "/_control/settings")

    async def set_control(self, path: str, body: dict[str, Any] | None) -> None:
        """Sets the settings or a fault. body=None removes a fault."""
        async with self.control_lock:
            self.controls[path] = body
            status, _, content = await send_http(self.port, "PUT" if body else "DELETE", f"/_control/{path}", body)
            assert status < 300, f"zone control path={path} body={body}: status={status} {content!r}"

    async def erase_objects(self) -> None:
        """Loses all objects atomically, by a restart. The settings and faults are set again."""
        async with self.control_lock:
            self.kill()
            await self.start_server()
            await asyncio.gather(
                *(
                    send_http(self.port, "PUT", f"/_control/{path}", body)
                    for path, body in self.controls.items()
                    if body
                )
            )


class Host(Process):
    def __init__(self, cluster, name, store_url, flags, token):
        self.token, self.cluster = token, cluster
        # log_flags and starts_old_release apply from the next start.
        self.log_flags: list[str] = []
        self.starts_old_release = self.is_old_release = False
        self.name, self.port, self.proxy, self.is_faulted = name, allocate_port(), None, False
        self.relay, self.cache_directory = Relay(self.port), cluster.temporary_directory / f"cache-{name}"
        self.socket_directory = cluster.temporary_directory / name
        self.store_port, access_key = cluster.store_port, MINIO_USER if cluster.store_kind == "minio" else name
        if cluster.store_kind == "minio" and "S3_DELAY_PROXY_BINARY" in os.environ:
            self.store_port = allocate_port()
            proxy_arguments = [
                os.environ["S3_DELAY_PROXY_BINARY"],
                "--listen",
                f"127.0.0.1:{self.store_port}",
                "--upstream",
                f"127.0.0.1:{cluster.store_port}",
                "--min-ms",
                "10",
                "--max-ms",
                "120",
            ]
            self.proxy = Process(proxy_arguments, {}, cluster.output_directory / f"proxy-{name}.log")
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.store_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "WAKEDISK_LOG_FORMAT": "json",
            "WAKEDISK_LOG_RETENTION": "5s",
            "RUST_LOG": os.environ.get("RUST_LOG", "info"),
        }
        arguments = [
            cluster.binary,
            "host",
            "--store",
            store_url,
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--advertise-url",
            f"http://127.0.0.1:{self.relay.port}",
            "--cache-dir",
            str(self.cache_directory),
            "--socket-dir",
            str(self.socket_directory),
            *flags,
        ]
        self.base_arguments, self.children = arguments, {}
        super().__init__(arguments, environment, cluster.output_directory / f"{name}.log")

    def start(self) -> None:
        self.is_old_release = self.starts_old_release
        binary = os.path.abspath(os.environ["WAKEDISK_OLD_BINARY"]) if self.is_old_release else self.base_arguments[0]
        self.arguments = [binary, *self.base_arguments[1:], *self.cluster.common_flags, *self.log_flags]
        self.arguments += ["--token-file", str(self.cluster.write_token_file(self.name, self.token))]
        super().start()
        self.children[self.child.pid] = self.child

    def list_running_children(self) -> list[Any]:
        """Returns this host's running daemons, oldest first. Only children of this process are considered."""
        for pid in list_child_pids():
            arguments = read_proc_file(Path(f"/proc/{pid}/cmdline")).split("\0")
            if pid not in self.children and "--replace" in arguments and str(self.socket_directory) in arguments:
                self.children[pid] = AdoptedChild(pid)
        return [child for child in self.children.values() if child.poll() is None]

    def kill(self) -> None:
        while children := self.list_running_children():
            for child in children:
                child.send_signal(signal.SIGKILL)
                child.wait()

    def list_journals(self) -> list[Path]:
        return sorted((self.socket_directory / "journals").glob("*.journal"))

    def destroy(self) -> None:
        """Kills the daemon, and removes what a failure of its machine would make unusable."""
        self.kill()
        shutil.rmtree((self.socket_directory / "journals").resolve(), ignore_errors=True)
        for path in self.socket_directory.glob("*.resume"):
            path.unlink()

    async def call_api(self, method, path, body=None, timeout=API_TIMEOUT, delay=0, deadline=None, preconditions=None):
        """Returns (outcome, body). outcome is "ok", an error kind, "not_sent", "client_timeout" or "connection_lost".

        preconditions, if not None, are headers that replace the deadline.
        """
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            _, fields, _ = await asyncio.wait_for(send_http(self.port, "GET", "/v1/host", None, headers), 1.5)
        except (OSError, TimeoutError):
            return "not_sent", None
        clock_id, milliseconds = fields["wakedisk-clock"].split(":")
        deadline_header = {
            "wakedisk-deadline": f"{clock_id}:{int(milliseconds) + int(deadline * 1000 if deadline else timeout * 900)}"
        }
        headers |= deadline_header if preconditions is None else preconditions
        await asyncio.sleep(delay)
        try:
            status, _, content = await asyncio.wait_for(send_http(self.port, method, path, body, headers), timeout)
            result = json.loads(content.splitlines()[-1]) if content else None
        except TimeoutError:
            return "client_timeout", None
        except (OSError, ValueError):
            return "connection_lost", None
        if status >= 300:
            return result["kind"], result | {"http_status": status}
        return "ok", result

    async def get_metrics(self):
        """Returns the metrics by name and labels, without the prefix."""
        _, _, content = await send_http(self.port, "GET", "/metrics", None, {"Authorization": f"Bearer {self.token}"})
        samples = (line.rsplit(maxsplit=1) for line in content.decode().splitlines() if line.startswith("wakedisk_"))
        return {name.removeprefix("wakedisk_"): float(value) for name, value in samples}

    def read_log_entries(self):
        """Returns (time, level, fields) for each line of the log; a line that is not JSON has the level "TEXT"."""
        entries = []
        for line in self.log_path.read_text(errors="replace").splitlines():
            try:
                entry = json.loads(line)
                timestamp = datetime.datetime.fromisoformat(entry["timestamp"]).timestamp() - WALL_CLOCK_ORIGIN
                entries.append((timestamp, entry["level"], entry.get("fields", entry)))
            except (ValueError, TypeError):
                entries.append((entries[-1][0] if entries else 0, "TEXT", {"message": line}))
        return entries


class Cluster:
    def __init__(self, store_kind, output_directory, is_store_persistent=False):
        enable_child_subreaper()
        self.binary = os.path.abspath(os.environ["WAKEDISK_BINARY"])
        self.store_kind, self.output_directory, self.hosts = store_kind, Path(output_directory), []
        self.output_directory.mkdir(parents=True, exist_ok=True)
        for log_path in self.output_directory.glob("*.log"):
            log_path.unlink()
        self.zones: list[Zone] = []
        self.log_servers: list[Any] = []
        # These hosts send tokens of their own, by which the relays of the log servers tell them apart.
        self.identified_host_names: list[str] = []
        self.common_flags: list[str] = []
        self.key_store: Process | None = None
        self.key_store_port = 0
        # The ids of the logs that the bucket has listed so far.
        self.listed_log_ids: set[str] = set()
        # Unix start time, end time and delay in seconds of each delayed_apply fault.
        self.write_delays: list[tuple[float, float, float]] = []
        self.log_store_share = self.log_server_share = self.no_lease_share = self.file_share = 0.0
        self.temporary_directory, self.store_port = Path(tempfile.mkdtemp(prefix="wdc-")), allocate_port()
        address = f"127.0.0.1:{self.store_port}"
        if store_kind == "minio":
            (self.temporary_directory / "minio" / BUCKET).mkdir(parents=True)
            arguments = [
                os.environ["MINIO_BINARY"],
                "server",
                "--quiet",
                "--address",
                address,
                str(self.temporary_directory / "minio"),
            ]
            environment = {
                "MINIO_UPDATE": "off",
                "MINIO_CALLHOME_ENABLE": "off",
                "MINIO_BROWSER": "off",
                "MINIO_ROOT_USER": MINIO_USER,
                "MINIO_ROOT_PASSWORD": SECRET_KEY,
                "PATH": os.environ["PATH"],
                "MINIO_API_DELETE_CLEANUP_INTERVAL": "10s",
                "HOME": str(self.temporary_directory),
            }
        else:
            arguments, environment = (
                [self.binary, "dev-store", "--listen", address, "--bucket", BUCKET, "--bucket", "other"],
                {},
            )
            arguments += ["--dir", str(self.temporary_directory / "store")] if is_store_persistent else []
        self.is_store_persistent, self.store_settings = is_store_persistent, {}
        self.store = Process(arguments, environment, self.output_directory / "store.log")

    async def start_store(self):
        self.store.start()
        await wait_for_http(
            self.store_port, "/minio/health/cluster" if self.store_kind == "minio" else "/_control/settings"
        )
        if self.store_settings:
            await self.control_store("PUT", "settings", self.store_settings)

    async def start_zones(self, log_store_share: float = 1) -> None:
        self.zones, self.log_store_share = [Zone(self, index) for index in range(3)], log_store_share
        await asyncio.gather(*(zone.start_server() for zone in self.zones))

    async def track_write_delays(self, faults: list[dict[str, Any]], application: Awaitable[None]) -> None:
        """Awaits application, which adds and removes faults, and appends their delays to write_delays."""
        start = time.time()
        await application
        self.write_delays += [
            (start, time.time(), fault["kind"]["delayed_apply"]["delay_ms"] / 1000)
            for fault in faults
            if isinstance(fault["kind"], dict)
        ]

    def get_latest_creation_time(self, modified_at: float) -> float:
        """dev-store sets LastModified when it receives a PUT, even if a fault applies that PUT later."""
        return modified_at + max(
            (delay for start, end, delay in self.write_delays if start <= modified_at <= end), default=0
        )

    def write_token_file(self, process_name: str, shared_token: str) -> Path:
        names = sorted(self.identified_host_names, key=lambda name: name != process_name)
        tokens = [{"name": name, "token": HOST_TOKEN_PREFIX + name, "scope": "host"} for name in names] + [
            {"name": "hosts", "token": shared_token, "scope": "host"},
            {"name": "backup", "token": BACKUP_TOKEN, "scope": "backup"},
        ]
        path = self.temporary_directory / f"tokens-{process_name}.json"
        path.write_text(json.dumps(tokens, indent=1))
        return path

    def has_old_release(self) -> bool:
        return any(host.is_old_release for host in self.hosts)

    def choose_log_flags(self, host: Host, generator: random.Random) -> None:
        """Draws host.log_flags from log_store_share, log_server_share and no_lease_share."""
        host.log_flags = ["--no-lease"] if generator.random() < self.no_lease_share else []
        for zone in self.zones if generator.random() < self.log_store_share else []:
            host.log_flags += [
                "--log-store",
                f"s3://{zone.bucket}",
                "--log-store-endpoint",
                f"http://127.0.0.1:{zone.endpoint_port}",
            ]
        if self.log_servers and generator.random() < self.log_server_share:
            # A host refuses --no-lease beside log servers.
            host.log_flags = ["--log-server", ",".join(server.url for server in self.log_servers)]

    async def add_host(
        self, name, flags=(), store_url=f"s3://{BUCKET}/cluster", token=TOKEN, is_old_release=False, seed=0
    ):
        host = Host(self, name, store_url, flags, token)
        host.starts_old_release = is_old_release
        self.choose_log_flags(host, random.Random(f"{seed}-{name}"))
        self.hosts.append(host)
        if host.proxy:
            host.proxy.start()
            await wait_for_http(host.store_port, "/_proxy/stats")
        await host.relay.start()
        host.start()
        await wait_for_http(host.port, "/healthz")
        return host

    async def control_store(self, method, path, body=None):
        for _ in range(300):
            try:
                status, _, content = await send_http(self.store_port, method, f"/_control/{path}", body)
                break
            except OSError:
                await asyncio.sleep(0.1)
        assert status < 300 or (status, method) == (404, "DELETE"), (
            f"dev-store control {method} {path} body={body}: status={status} {content!r}"
        )
        return json.loads(content) if content and status < 300 else None

    async def run_cli(self, host, *arguments, timeout=API_TIMEOUT):
        """Returns (outcome, body) like Host.call_api."""
        child = await asyncio.create_subprocess_exec(
            self.binary,
            *arguments,
            "--json",
            "--api",
            f"http://127.0.0.1:{host.port}",
            "--timeout",
            f"{timeout}s",
            env={"WAKEDISK_TOKEN": host.token, "HOME": str(self.temporary_directory)},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            output, error_output = await child.communicate()
        finally:
            if child.returncode is None:
                child.kill()
        try:
            result = json.loads(output)
        except ValueError:
            result = {"message": (output + error_output).decode()[-500:]}
        if child.returncode == 0:
            return "ok", result
        result = result.get("error", result)
        return result.get("kind", "cli_failure"), result

    def stop(self):
        # Otherwise a host could take over one whose exit is awaited.
        for host in self.hosts:
            host.send_signal(signal.SIGKILL)
        for server in self.log_servers:
            server.stop()
        proxies = [host.proxy for host in self.hosts]
        for process in filter(None, [*self.hosts, *proxies, *self.zones, self.key_store, self.store]):
            process.kill()
        # The hosts' mount services have become children of this process. Their exit ends the file guests' requests.
        for pid in list_child_pids():
            arguments = read_proc_file(Path(f"/proc/{pid}/cmdline"))
            if "mount-service" in arguments and str(self.temporary_directory) in arguments:
                os.kill(pid, signal.SIGKILL)
        for mount_point in (line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()):
            if mount_point.startswith(f"{self.temporary_directory}/"):
                ctypes.CDLL(None).umount2(mount_point.encode(), MNT_DETACH)
        # Unless TMPDIR is in a tmpfs, these are links to directories in /dev/shm.
        for path in self.temporary_directory.glob("*/journals"):
            shutil.rmtree(path.resolve(), ignore_errors=True)
        shutil.rmtree(self.temporary_directory, ignore_errors=True)
