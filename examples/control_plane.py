#!/usr/bin/env python3
"""A control plane for a fleet of agents, on wakedisk's HTTP API alone.

    export WAKEDISK_TOKEN=...   # scope: prefix=agent- fork-from=base
    control_plane.py --api URL1,URL2 start agent-1 --base base@v1
    control_plane.py --api URL1,URL2 supervise --idle-seconds 600
    control_plane.py --api URL1,URL2 remove agent-1

It stores no state: a label marks the fleet's disks, and each disk records why it was
released. Every step can be repeated, so the process may be killed at any time.
Each wake and deletion names the disk's `version`, and each sleep its attachment, so a
request that the network delays cannot affect a later guest or a later disk. A label
marks an idle attachment before its guest is stopped, and no guest is left running on it.
`--vmm PROGRAM` is run as `PROGRAM start|stop DISK`, with the API's description of the
disk on standard input. Both actions must be idempotent. After a takeover, `stop` is
for the guest on `last_holder.host`, and may fail, because that machine may be dead.
"""

import argparse
import contextlib
import functools
import http.client
import json
import os
import subprocess
import sys
import time
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

Json = dict[str, Any]

TIMEOUT_SECONDS = 30
CONCURRENT_DISK_COUNT = 32
MAX_ATTEMPT_COUNT = 5
CONNECTION_TYPES = {
    "http": http.client.HTTPConnection,
    "https": http.client.HTTPSConnection,
}
# Its value is the last attachment that was found idle.
IDLE_LABEL = "idle-attachment"
# Another host may succeed after these errors.
RETRYABLE_KINDS = {"host_unreachable", "host_unavailable", "timeout"}


class ApiError(Exception):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(f"{kind}: {message}")
        self.kind = kind


def exchange_messages(
    method: str, url: str, headers: dict[str, str], body: Json | None
) -> Json:
    target = urllib.parse.urlsplit(url)
    path = target._replace(scheme="", netloc="").geturl()
    connection = CONNECTION_TYPES[target.scheme](target.netloc, timeout=TIMEOUT_SECONDS)
    try:
        with contextlib.closing(connection):
            data = None if body is None else json.dumps(body)
            connection.request(method, path, data, headers)
            response = connection.getresponse()
            result: Json = {} if response.status == 204 else json.load(response)
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise ApiError("host_unreachable", f"{url}: {error}") from error
    if response.status < 300:
        return result
    # A proxy that answers in a host's place sends no `kind`.
    message = result.get("message", f"{url}: status {response.status}")
    raise ApiError(result.get("kind", "host_unreachable"), message)


class Api:
    """Sends each request to one host after another, until one completes it."""

    def __init__(self, urls: list[str], token: str) -> None:
        self.urls = urls
        self.token = token

    def send_request(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        version: str | None = None,
    ) -> Json:
        """Fails with `precondition_failed` if `version` is no longer the disk's."""
        headers = {"Authorization": f"Bearer {self.token}"}
        if version is not None:
            headers["wakedisk-if-version"] = version
        urls = self.urls
        for index, url in enumerate(urls):
            try:
                result = exchange_messages(method, url + path, headers, body)
                self.urls = urls[index:] + urls[:index]
                return result
            except ApiError as error:
                if error.kind not in RETRYABLE_KINDS or index == len(urls) - 1:
                    raise
        raise ValueError("--api has no URL")

    def list_disks(self, **filters: str) -> Iterator[Json]:
        while True:
            query = urllib.parse.urlencode(filters)
            page = self.send_request("GET", f"/v1/disks?{query}")
            yield from page["disks"]
            if page["next_after"] is None:
                return
            filters["after"] = page["next_after"]


def repeat_on_change(operation: Callable[[], None]) -> None:
    """Repeats `operation`, which reads a disk's version, while that is outdated."""
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        try:
            return operation()
        except ApiError as error:
            is_outdated = error.kind == "precondition_failed"
            if not is_outdated or attempt_count == MAX_ATTEMPT_COUNT:
                raise


def quote(name: str) -> str:
    return urllib.parse.quote(name, safe="")


def get_attachment_id(status: Json) -> str | None:
    """Returns the attachment whose guest may be running, if that is known."""
    if status["state"] == "suspended":
        return (status["last_holder"] or {}).get("attachment")
    return (status["export"] or {}).get("attachment")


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

    def stop_previous_guest(self, status: Json) -> None:
        """Stops the guest of the last holder in `status`, whose attachment has ended."""
        if status["last_holder"] is None:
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
        repeat_on_change(lambda: self.start_guest(name))

    def start_guest(self, name: str) -> None:
        path = f"/v1/disks/{quote(name)}"
        attachment_id = self.wake_agent(name, "started")
        # Unless the label exists by now, a `stop` precedes any sleep of the attachment.
        if (
            self.api.send_request("GET", path)["labels"].get(IDLE_LABEL)
            == attachment_id
        ):
            raise ApiError("precondition_failed", f"disk {name} is going to sleep")

    def finish_idle_sleep(self, status: Json, attachment_id: str) -> None:
        name = status["name"]
        self.starts.pop(name, None)
        self.run_vmm("stop", name, status)
        path = f"/v1/disks/{quote(name)}/sleep?attachment={attachment_id}"
        disk = self.api.send_request("POST", path)
        log_event("slept", name, content_version=disk["content_version"])

    def remove_agent(self, name: str) -> None:
        """Stops the guest of `name`, and deletes its disk, which can be undeleted."""
        path = f"/v1/disks/{quote(name)}"
        try:
            disk = self.api.send_request("GET", path)
            self.run_vmm("stop", name, disk)
            if disk["export"] is not None:
                query = f"attachment={disk['export']['attachment']}"
                disk = self.api.send_request("POST", f"{path}/sleep?{query}")
            path += "/delete?discard_unflushed=true"
            self.api.send_request("POST", path, version=disk["version"])
        except ApiError as error:
            # An earlier attempt may have deleted it.
            if error.kind != "not_found":
                raise
        log_event("removed", name)

    def wake_agent(self, name: str, event: str, known_id: str | None = None) -> str:
        """Wakes `name` unless it is awake, and returns the id of its attachment.

        Logs `event` unless that is `known_id`.
        """
        path = f"/v1/disks/{quote(name)}"
        previous = self.api.send_request("GET", path)
        previous_id = get_attachment_id(previous)
        if previous_id is not None and previous_id == previous["labels"].get(
            IDLE_LABEL
        ):
            # A wake would return this attachment, whose sleep may still arrive.
            self.finish_idle_sleep(previous, previous_id)
            previous = self.api.send_request("GET", path)
        if previous["state"] == "asleep":
            # A guest can outlive its attachment, and `start` would have no effect.
            self.stop_previous_guest(previous)
        # This control plane boots a new guest instead of waiting for a silent host.
        body, version = {"on": "auto", "discard_unflushed": True}, previous["version"]
        attachment = self.api.send_request("POST", f"{path}/wake", body, version)
        is_continued = attachment["id"] == get_attachment_id(previous)
        if previous["state"] != "asleep" and not is_continued:
            # The wake may have waited for a takeover, or have ended a suspension.
            status = self.api.send_request("GET", path)
            has_changed = status["last_holder"] != previous["last_holder"]
            if has_changed or previous["state"] == "suspended":
                self.stop_previous_guest(status)
        self.run_vmm("start", name, attachment)
        self.starts[name] = (attachment["id"], time.monotonic())
        if attachment["id"] != known_id:
            log_event(event, name, host=attachment["host"], uri=attachment["uri"])
        return str(attachment["id"])

    def reconcile_awake_disk(self, name: str, idle_seconds: int) -> None:
        path = f"/v1/disks/{quote(name)}"
        status = self.api.send_request("GET", path)
        export = status["export"]
        # Without an export, the holder did not answer. A stalled guest is not idle.
        if export is None or status["stall_reason"] is not None:
            return
        started_id, start_time = self.starts.get(name, (None, 0.0))
        running_seconds = time.monotonic() - start_time
        if status["labels"].get(IDLE_LABEL) == export["attachment"]:
            self.finish_idle_sleep(status, export["attachment"])
        elif started_id != export["attachment"]:
            # Whoever woke the disk may have failed before it started the guest.
            self.wake_agent(name, "recovered", export["attachment"])
        elif min(export["activity"]["idle_seconds"], running_seconds) >= idle_seconds:
            body = {"labels": {IDLE_LABEL: export["attachment"]}}
            self.api.send_request("PATCH", f"{path}/labels", body)
            self.finish_idle_sleep(status, export["attachment"])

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
    remove = commands.add_parser("remove", help="stop agents and delete their disks")
    remove.add_argument("names", nargs="+")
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
    if arguments.command == "remove":
        for name in arguments.names:
            repeat_on_change(functools.partial(fleet.remove_agent, name))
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
