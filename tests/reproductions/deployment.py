"""Extends `harness` with a token file, a key store and backup targets."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import BLOCK_SIZE, MIB, TOKEN, Cluster, NbdClient, Server

KEY_BUCKET = "keys"
BACKUP_TOKEN = "backup-token-0123456789abcdef"


class Deployment(Cluster):
    """Its stores have a key bucket and no rate limits. `tokens` are further entries of the token file."""

    def __init__(self, tokens: list[dict[str, Any]] | None = None) -> None:
        super().__init__()
        self.extra_environment = {"TOKIO_WORKER_THREADS": "4"}
        self.token_path, self.master_key_path = self.directory / "tokens.json", self.directory / "master-key"
        self.write_tokens(tokens or [])
        (self.directory / "backup-token").write_text(BACKUP_TOKEN)
        self.master_key_path.write_text(os.urandom(32).hex())

    def write_tokens(self, tokens: list[dict[str, Any]]) -> None:
        host_token = {"name": "hosts", "token": TOKEN, "scope": "host"}
        backup_token = {"name": "backup", "token": BACKUP_TOKEN, "scope": "backup"}
        temporary_path = self.token_path.with_suffix(".new")
        temporary_path.write_text(json.dumps([host_token, backup_token, *tokens], indent=1))
        temporary_path.rename(self.token_path)

    def fake_wall_clock(self, offset: str = "+0") -> None:
        """Gives the servers that start later a wall clock with `offset`, which `set_clock_offset` changes."""
        self.set_clock_offset(offset)
        self.extra_environment |= {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self.directory / "clock-offset"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def set_clock_offset(self, offset: str) -> None:
        """`offset` has the syntax of faketime, such as `+600` or `+40d`."""
        (self.directory / "clock-offset.new").write_text(offset)
        (self.directory / "clock-offset.new").rename(self.directory / "clock-offset")
        time.sleep(0.1)

    def start_store(self, name: str, *arguments: str, latency: str = "1ms..3ms", port: int = 0) -> Server:
        arguments = ("--bucket=wakedisk", f"--bucket={KEY_BUCKET}", f"--latency={latency}", *arguments)
        return super().start_store(name, *arguments, "--write-rate=0", "--read-rate=0", port=port)

    def start_host(
        self,
        name: str,
        store: Server,
        *arguments: str,
        port: int = 0,
        has_key_store: bool = False,
        binary: Path | None = None,
    ) -> Server:
        environment = self.create_host_environment(name, store) | {"WAKEDISK_TOKEN_FILE": str(self.token_path)}
        del environment["WAKEDISK_TOKEN"]
        if has_key_store:
            environment["WAKEDISK_KEY_STORE"] = f"s3://{KEY_BUCKET}/test"
            environment["WAKEDISK_MASTER_KEY_FILE"] = str(self.master_key_path)
        default_binary, self.binary = self.binary, binary or self.binary
        try:
            return self.start_server(name, ["host", *arguments], environment, port)
        finally:
            self.binary = default_binary

    def start_target_host(
        self, name: str, store: Server, sources: list[Server], *arguments: str, interval: str = "1h", **options: Any
    ) -> Server:
        source_flag = "--backup-source=" + ",".join(source.url for source in sources)
        token_flag = f"--backup-token-file={self.directory / 'backup-token'}"
        return self.start_host(
            name, store, source_flag, token_flag, f"--backup-interval={interval}", *arguments, **options
        )


class TenantCluster(Deployment):
    """Has one store, without latency."""

    def __init__(self, tokens: list[dict[str, Any]] | None = None) -> None:
        super().__init__(tokens)
        self.store = self.start_store("store", latency="0")

    def start_tenant_host(self, name: str, *arguments: str) -> Server:
        return self.start_host(name, self.store, *arguments, has_key_store=True)


def format_key_flags(
    deployment: Deployment, bucket: str = KEY_BUCKET, master_key_path: Path | None = None
) -> list[str]:
    return [f"--key-store=s3://{bucket}/test", f"--master-key-file={master_key_path or deployment.master_key_path}"]


def copy_bucket(store: Server, source: str, destination: str) -> None:
    store.send_request("POST", f"/_control/buckets/{source}/copy/{destination}")


def write_disk(host: Server, name: str, offset: int, data: bytes) -> None:
    """Wakes `name`, writes and flushes `data`, and sleeps it."""
    client = NbdClient(host, name)
    for start in range(0, len(data), 8 * MIB):
        client.write_bytes(offset + start, data[start : start + 8 * MIB])
    client.flush_writes()
    client.close_socket()
    host.run_command("sleep", name)


def create_written_disk(host: Server, name: str, *create_flags: str) -> bytes:
    """Creates `name`, flushes one random block at offset 0, sleeps the disk, and returns the block."""
    host.run_command("create", name, "--size=8M", *create_flags)
    data = os.urandom(BLOCK_SIZE)
    write_disk(host, name, 0, data)
    return data


def export_disk(deployment: Deployment, host: Server, source: str) -> bytes:
    """Returns the content of `source`, which is DISK or DISK@SNAPSHOT."""
    path = deployment.directory / f"export-{os.urandom(6).hex()}"
    host.run_command("export", source, path)
    return path.read_bytes()


def check_block(host: Server, name: str, expected: bytes, offset: int = 0) -> str:
    """Wakes and sleeps `name`. Returns "intact" if it has `expected` at `offset`, or else describes the failure."""
    try:
        client = NbdClient(host, name)
    except RuntimeError as error:
        return "wake failed with " + str(error).strip().splitlines()[-1][:200]
    try:
        return "intact" if client.read_bytes(offset, len(expected)) == expected else "wrong data"
    except OSError as error:
        return f"read failed with errno {error.errno}"
    finally:
        client.close_socket()
        host.try_command("sleep", name)


def describe_result(result: subprocess.CompletedProcess) -> str:
    return f"exit status {result.returncode}, {result.stdout.strip()[-260:]!r}"
