#!/usr/bin/env python3
"""A control plane for a fleet of agents, on wakedisk's HTTP API alone.

    export WAKEDISK_TOKEN=...   # scope: prefix=agent- fork-from=base
    control_plane.py --api URL1,URL2 start agent-1 --base base@v1
    control_plane.py --api URL1,URL2 supervise --idle-seconds 600

It stores no state: a label marks the fleet's disks, and each disk records why it was
released. Every step can be repeated, so the process may be killed at any time.
`--vmm PROGRAM` is run as `PROGRAM start|stop DISK`, with the API's description of the
disk on standard input. Both actions must be idempotent. After a takeover, `stop` is
for the guest on `last_holder.host`, and may fail, because that machine may be dead.
"""

import argparse
import contextlib
import http.client
import json
import os
import subprocess
import sys
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

Json = dict[str, Any]

TIMEOUT_SECONDS = 30
CONCURRENT_DISK_COUNT = 32
MAX_DEADLINE_COUNT = 64
CONNECTION_TYPES = {
    "http": http.client.HTTPConnection,
    "https": http.client.HTTPSConnection,
}
# Another host may succeed after these errors.
RETRYABLE_KINDS = {"host_unreachable", "host_unavailable", "timeout"}


class ApiError(Exception):
    def __init__(self, kind: str, message: str, clock: str | None = None) -> None:
        super().__init__(f"{kind}: {message}")
        self.kind = kind
        # The clock of a process that refused the request's deadlines.
        self.clock = clock


class Api:
    """Sends each request to one host after another, until one completes it."""

    def __init__(self, urls: list[str], token: str) -> None:
        self.urls = urls
        self.token = token

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        urls = self.urls
        for index, url in enumerate(urls):
            try:
                result = self.send_to_host(url, method, path, body)
                self.urls = urls[index:] + urls[:index]
                return result
            except ApiError as error:
                if error.kind not in RETRYABLE_KINDS or index == len(urls) - 1:
                    raise
        raise ValueError("--api has no URL")

    def send_to_host(self, url: str, method: str, path: str, body: Json | None) -> Json:
        deadlines: list[str] = []
        expires_at = 0.0
        clock = None
        try:
            if method != "GET":
                # The deadline keeps a delayed request from running after its retry.
                clock = self.exchange_messages(url, "GET", "/v1/host", None, [])[0]
                expires_at = time.monotonic() + TIMEOUT_SECONDS
            while True:
                if clock is not None:
                    clock_id, now = clock.split(":")
                    remaining_seconds = max(0.0, expires_at - time.monotonic())
                    deadlines.append(
                        f"{clock_id}:{int(now) + int(remaining_seconds * 900)}"
                    )
                try:
                    return self.exchange_messages(url, method, path, body, deadlines)[1]
                except ApiError as error:
                    # Behind a load balancer, another process may get the request. It
                    # refuses it without a deadline on its own clock.
                    clock = error.clock
                    if clock is None or not 0 < len(deadlines) < MAX_DEADLINE_COUNT:
                        raise
        except (OSError, ValueError, http.client.HTTPException) as error:
            # A request that was sent can arrive until its deadline, even if its
            # connection is lost or a proxy has answered.
            time.sleep(max(0.0, expires_at - time.monotonic()))
            raise ApiError("host_unreachable", f"{url}: {error}") from error

    def exchange_messages(
        self, url: str, method: str, path: str, body: Json | None, deadlines: list[str]
    ) -> tuple[str | None, Json]:
        """Returns the clock and the body. Raises ValueError unless a host answered."""
        target = urllib.parse.urlsplit(url + path)
        connection = CONNECTION_TYPES[target.scheme](
            target.netloc, timeout=TIMEOUT_SECONDS
        )
        data = b"" if body is None else json.dumps(body).encode()
        with contextlib.closing(connection):
            connection.putrequest(
                method, target._replace(scheme="", netloc="").geturl()
            )
            connection.putheader("Authorization", f"Bearer {self.token}")
            connection.putheader("Content-Length", str(len(data)))
            for deadline in deadlines:
                connection.putheader("wakedisk-deadline", deadline)
            connection.endheaders(data)
            response = connection.getresponse()
            result = json.load(response)
        clock = response.getheader("wakedisk-clock")
        if response.status < 300:
            return clock, result
        if "kind" not in result:
            raise ValueError(f"status {response.status} without a wakedisk error")
        is_refusal = response.status == 503
        raise ApiError(result["kind"], result["message"], clock if is_refusal else None)

    def list_disks(self, **filters: str) -> Iterator[Json]:
        while True:
            query = urllib.parse.urlencode(filters)
            page = self.send_request("GET", f"/v1/disks?{query}")
            yield from page["disks"]
            if page["next_after"] is None:
                return
            filters["after"] = page["next_after"]


def quote(name: str) -> str:
    return urllib.parse.quote(name, safe="")


def log_event(event: str, disk: str, **fields: object) -> None:
    sys.stdout.write(json.dumps({"event": event, "disk": disk, **fields}) + "\n")
    sys.stdout.flush()


class Fleet:
    def __init__(self, api: Api, name: str, vmm: str | None) -> None:
        self.api = api
        self.name = name
        self.vmm = vmm
        # By disk: the last attachment whose guest this process has started, and when.
        self.starts: dict[str, tuple[str, float]] = {}

    def run_vmm(
        self, action: str, disk: str, description: Json, timeout: float | None = None
    ) -> None:
        if self.vmm is not None:
            command, text = [self.vmm, action, disk], json.dumps(description)
            subprocess.run(command, input=text, text=True, check=True, timeout=timeout)

    def stop_fenced_guest(self, status: Json) -> None:
        """Stops the guest of the last holder in `status`, if that was taken over."""
        if (status["last_holder"] or {}).get("reason") != "takeover":
            return
        self.starts.pop(status["name"], None)
        try:
            self.run_vmm("stop", status["name"], status, TIMEOUT_SECONDS)
        except subprocess.SubprocessError as error:
            # That guest cannot write to the disk, so the recovery continues.
            log_event("stop_failed", status["name"], error=str(error))

    def start_agent(self, name: str, base: str) -> None:
        """Forks `name` from `base` unless it exists, and starts its guest."""
        disk, _, snapshot = base.partition("@")
        path = f"/v1/disks/{quote(disk)}/snapshots/{quote(snapshot)}/forks"
        body = {"name": name, "labels": {"fleet": self.name}}
        self.api.send_request("POST", path, body)
        self.wake_agent(name, "started")

    def wake_agent(self, name: str, event: str, known_id: str | None = None) -> None:
        """Wakes `name` unless it is awake. Logs `event` unless it has `known_id`."""
        path = f"/v1/disks/{quote(name)}"
        previous = self.api.send_request("GET", path)
        if previous["state"] == "asleep":
            # A guest can outlive its host process, and `start` would have no effect.
            self.stop_fenced_guest(previous)
        attachment = self.api.send_request("POST", f"{path}/wake", {"on": "auto"})
        if previous["state"] != "asleep" and attachment["id"] != known_id:
            # The wake may have waited for a takeover.
            status = self.api.send_request("GET", path)
            if status["last_holder"] != previous["last_holder"]:
                self.stop_fenced_guest(status)
        self.run_vmm("start", name, attachment)
        self.starts[name] = (attachment["id"], time.monotonic())
        if attachment["id"] != known_id:
            log_event(event, name, host=attachment["host"], uri=attachment["uri"])

    def reconcile_awake_disk(self, name: str, idle_seconds: int) -> None:
        status = self.api.send_request("GET", f"/v1/disks/{quote(name)}")
        export = status["export"]
        # Without an export, the holder did not answer. A stalled guest is not idle.
        if export is None or status["stall_reason"] is not None:
            return
        started_id, start_time = self.starts.get(name, (None, 0.0))
        running_seconds = time.monotonic() - start_time
        if started_id != export["attachment"]:
            # Whoever woke the disk may have failed before it started the guest.
            self.wake_agent(name, "recovered", export["attachment"])
        elif min(export["activity"]["idle_seconds"], running_seconds) >= idle_seconds:
            del self.starts[name]
            self.run_vmm("stop", name, status)
            # With the attachment's id, a guest that was started since is left alone.
            path = f"/v1/disks/{quote(name)}/sleep?attachment={export['attachment']}"
            disk = self.api.send_request("POST", path)
            log_event("slept", name, content_version=disk["content_version"])

    def reconcile_disk(self, disk: Json, idle_seconds: int) -> None:
        last_holder = disk["last_holder"] or {}
        try:
            if disk["state"] == "awake":
                self.reconcile_awake_disk(disk["name"], idle_seconds)
            elif disk["state"] == "suspended":
                # This fails until its host is back. After a reboot, nothing resumes it.
                self.wake_agent(disk["name"], "resumed")
            elif disk["state"] == "asleep" and last_holder.get("reason") == "takeover":
                # Its host died, and the other hosts have recovered every flushed write.
                self.wake_agent(disk["name"], "recovered")
        except (ApiError, subprocess.CalledProcessError) as error:
            log_event("failed", disk["name"], error=str(error))

    def reconcile_disks(self, idle_seconds: int) -> None:
        with ThreadPoolExecutor(CONCURRENT_DISK_COUNT) as pool:
            disks = self.api.list_disks(label=f"fleet={self.name}")
            list(pool.map(lambda disk: self.reconcile_disk(disk, idle_seconds), disks))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--api", required=True, help="comma-separated URLs of hosts")
    parser.add_argument("--fleet", default="agents", help="value of the label `fleet`")
    parser.add_argument("--vmm", help="program that starts and stops a guest")
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="start new or sleeping agents")
    start.add_argument("names", nargs="+")
    start.add_argument("--base", required=True, metavar="DISK@SNAPSHOT")
    supervise = commands.add_parser("supervise", help="sleep and recover agents")
    supervise.add_argument("--idle-seconds", type=int, default=600)
    supervise.add_argument("--interval-seconds", type=float, default=5)
    arguments = parser.parse_args()
    if arguments.command == "start" and "@" not in arguments.base:
        parser.error("--base: expected DISK@SNAPSHOT")
    schemes = {
        urllib.parse.urlsplit(url.strip()).scheme for url in arguments.api.split(",")
    }
    if not schemes <= CONNECTION_TYPES.keys():
        parser.error("--api: expected URLs that start with http:// or https://")
    if "WAKEDISK_TOKEN" not in os.environ:
        parser.error("WAKEDISK_TOKEN is not set")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    urls = [url.strip().rstrip("/") for url in arguments.api.split(",")]
    api = Api(urls, os.environ["WAKEDISK_TOKEN"].strip())
    fleet = Fleet(api, arguments.fleet, arguments.vmm)
    if arguments.command == "start":
        for name in arguments.names:
            fleet.start_agent(name, arguments.base)
        return
    while True:
        try:
            fleet.reconcile_disks(arguments.idle_seconds)
        except ApiError as error:
            print(f"cannot list the disks: {error}", file=sys.stderr)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    try:
        main()
    except ApiError as error:
        sys.exit(f"error: {error}")
