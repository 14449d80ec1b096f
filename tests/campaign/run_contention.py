"""Uncoordinated API clients race on a few disks under faults. Usage: run_contention.py [OPTIONS], or --check HISTORY_FILE

A disk is a grow-only set: each write sets one byte that no other write touches. Epochs order the attachments.
"""

import argparse
import asyncio
import collections
import itertools
import json
import math
import random
import resource
import signal
import sys
import traceback
from typing import Any

import checker
from cluster import Cluster, get_time
from faults import FaultInjector
from nbd_client import NbdConnection
from run_campaign import COVERAGE_METRICS, PROFILE_FLAGS, record_host_logs, sample_metrics
from workload import History
from zonal_faults import ZonalFaultInjector

SET_SIZE = 1 << 18
ELEMENT_STRIDE = 4099
OPERATION_WEIGHTS = {
    "wake": 5,
    "forced_wake": 2,
    "conditional_wake": 2,
    "sleep": 1.5,
    "sleep_attachment": 1.5,
    "snapshot": 2,
    "delete_snapshot": 2,
    "list_snapshots": 1,
    "label": 2,
    "resize": 1,
    "delete": 1.5,
    "export": 1,
    "fork": 1,
    "status": 1,
}
# After these, the request may have taken effect.
UNDECIDED_OUTCOMES = (*checker.INDETERMINATE_OUTCOMES, "fenced")


def decode_elements(data: bytes) -> list[int]:
    elements, offset = [], -1
    while (offset := data.find(1, offset + 1)) >= 0:
        elements.append(offset)
    return elements if data.count(0) + len(elements) == len(data) else [-1]


class ContendedDisk:
    def __init__(self, cluster: Cluster, history: History, name: str, end_time: float, request_interval: float) -> None:
        self.request_interval = request_interval
        self.cluster, self.history, self.name, self.end_time = cluster, history, name, end_time
        self.guests, self.versions, self.counter = {}, [], itertools.count(1)

    async def run_guest(self, attachment: dict[str, Any], generator: random.Random) -> None:
        connection = None

        async def send_request(kind: str, offset: int = 0, length: int = 0, data: bytes = b"") -> bool:
            nonlocal connection
            start = get_time()
            for _ in range(40):
                try:
                    connection = connection or await NbdConnection.connect(
                        attachment["socket_path"], attachment["disk"]
                    )
                    error_code, reply = await connection.send_request(kind, offset, length, data)
                    self.history.record(
                        "guest",
                        disk=self.name,
                        attachment=attachment["id"],
                        kind=kind,
                        element=offset,
                        start=start,
                        error_code=error_code,
                        elements=decode_elements(reply),
                    )
                    return error_code == 0
                except OSError:
                    connection = None
                    await asyncio.sleep(0.2)
            self.history.record(
                "guest",
                disk=self.name,
                attachment=attachment["id"],
                kind=kind,
                element=offset,
                start=start,
                error_code=None,
            )
            return False

        is_running, write_share = await send_request("read", 0, SET_SIZE), generator.choice([0, 0.5, 0.5, 0.95])
        while is_running and get_time() < self.end_time:
            request = (
                ("write", next(self.counter) * ELEMENT_STRIDE % SET_SIZE, 1, b"\1")
                if generator.random() < write_share
                else ("flush",)
            )
            is_running = await send_request(*request)
            await asyncio.sleep(generator.uniform(0, 2 * self.request_interval))
        if connection:
            connection.close()

    async def send_call(
        self,
        generator: random.Random,
        operation: str,
        method: str,
        suffix: str,
        body: Any = None,
        timeout: float | None = None,
        **fields: Any,
    ) -> tuple[str, Any]:
        host, start = generator.choice(self.cluster.hosts), get_time()
        outcome, response = await host.call_api(
            method, f"/v1/disks/{self.name}{suffix}", body, timeout or generator.choice([10, 10, 10, 2, 0.5, 0.25])
        )
        self.history.record(
            "call",
            disk=self.name,
            operation=operation,
            host=host.name,
            start=start,
            outcome=outcome,
            request=body,
            body=response,
            **fields,
        )
        if outcome == "ok" and operation == "wake" and response["id"] not in self.guests:
            self.guests[response["id"]] = asyncio.create_task(
                self.run_guest(response, random.Random(generator.random()))
            )
        if outcome == "ok" and response and response.get("content_version"):
            self.versions.append(response["content_version"])
        if outcome == "connection_lost":
            await asyncio.sleep(start + 10 - get_time())
        return outcome, response

    async def export_image(
        self, generator: random.Random, source: str, start: float, end: float | None = None, version: str | None = None
    ) -> None:
        path = self.cluster.temporary_directory / f"export-{self.history.allocate_id()}.raw"
        outcome, body = await self.cluster.run_cli(generator.choice(self.cluster.hosts), "export", source, str(path))
        self.history.record(
            "call", disk=self.name, operation="export", start=start, outcome=outcome, body=body, source=source
        )
        if outcome == "ok":
            self.history.record(
                "image",
                disk=self.name,
                source=source,
                start=start,
                end=end or get_time(),
                version=version,
                elements=decode_elements(path.read_bytes()),
            )
            path.unlink()

    async def run_client(self, index: int, generator: random.Random, max_interval: float) -> None:
        snapshots = []
        while get_time() + (delay := generator.uniform(0, max_interval)) < self.end_time:
            await asyncio.sleep(delay)
            operation, number, start = (
                generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))[0],
                self.history.allocate_id(),
                get_time(),
            )
            if operation.endswith("wake"):
                body = {
                    "force": operation == "forced_wake" or operation == "conditional_wake" and generator.random() < 0.5
                }
                body |= (
                    {"if_content_version": self.versions[-1]}
                    if operation == "conditional_wake" and self.versions
                    else {}
                )
                await self.send_call(
                    generator, "wake", "POST", "/wake", body | ({"on": "auto"} if generator.random() < 0.2 else {})
                )
            elif operation.startswith("sleep"):
                attachment = (
                    generator.choice(list(self.guests)[-2:])
                    if operation == "sleep_attachment" and self.guests
                    else None
                )
                parameters = ([f"attachment={attachment}"] if attachment else []) + (
                    ["discard_unflushed=true"] if generator.random() < 0.3 else []
                )
                await self.send_call(
                    generator, "sleep", "POST", f"/sleep?{'&'.join(parameters)}".rstrip("?"), attachment=attachment
                )
            elif operation == "snapshot":
                snapshots.append(f"c{index}-{number}")
                outcome, body = await self.send_call(
                    generator, operation, "PUT", f"/snapshots/{snapshots[-1]}", snapshot=snapshots[-1]
                )
                if outcome == "ok":
                    await self.export_image(
                        generator, f"{self.name}@{snapshots[-1]}", start, get_time(), body["content_version"]
                    )
            elif operation == "delete_snapshot" and len(snapshots) > 1:
                name = snapshots.pop(0)
                await self.send_call(generator, operation, "DELETE", f"/snapshots/{name}", snapshot=name)
            elif operation == "list_snapshots":
                await self.send_call(generator, operation, "GET", "/snapshots")
            elif operation == "label":
                await self.send_call(generator, operation, "PATCH", "/labels", {"labels": {f"c{index}": str(number)}})
            elif operation == "resize":
                await self.send_call(generator, operation, "PUT", "/size", {"size": SET_SIZE + number * 512})
            elif operation == "delete":
                if (await self.send_call(generator, operation, "POST", "/delete"))[0] in ("ok", *UNDECIDED_OUTCOMES):
                    while (await self.send_call(generator, "undelete", "POST", "/undelete"))[0] not in (
                        "ok",
                        "not_found",
                    ) and get_time() < self.end_time + 30:
                        await asyncio.sleep(0.1)
            elif operation == "export":
                await self.export_image(generator, self.name, start)
            elif operation == "fork":
                outcome, body = await self.send_call(generator, operation, "POST", "/forks", {"name": f"fork-{number}"})
                if outcome == "ok":
                    await self.export_image(generator, f"fork-{number}", start, get_time(), body["content_version"])
                    await generator.choice(self.cluster.hosts).call_api("POST", f"/v1/disks/fork-{number}/purge")
            elif (await self.send_call(generator, "status", "GET", ""))[0] == "not_found":
                await self.send_call(generator, "undelete", "POST", "/undelete")


def check_disk(
    events: list[dict[str, Any]], takeovers: list[dict[str, Any]], add_violation: Any, counts: collections.Counter
) -> None:
    calls, requests = [event for event in events if event["type"] == "call"], collections.defaultdict(list)
    successes = [call for call in calls if call["outcome"] == "ok"]
    wakes = {call["body"]["id"]: call for call in reversed(successes) if call["operation"] == "wake"}
    for event in events:
        if event["type"] == "guest" and event["error_code"] == 0:
            requests[event["attachment"], event["kind"]].append(event)
    descriptions = [call for call in successes if "last_holder" in (call["body"] or {}) and call["operation"] != "fork"]
    complete = {
        call["body"]["last_holder"]["attachment"]
        for call in descriptions
        if (call["body"]["last_holder"] or {}).get("reason") == "sleep"
    }
    complete |= {
        call["attachment"] for call in descriptions if call["operation"] == "sleep" and call["body"]["content_version"]
    }
    required, possible, flushed_at, contents = set(), set(), {}, {}

    def bind_version(version: str | None, elements: list[int], label: str) -> None:
        if version and contents.setdefault(version, elements) != elements:
            add_violation("content_version_has_two_contents", f"{version} in {label}")

    for attachment, wake in sorted(wakes.items(), key=lambda item: item[1]["body"]["epoch"]):
        for read in requests[attachment, "read"]:
            counts["reopened_images"] += 1
            if not required <= set(read["elements"]) <= possible:
                add_violation(
                    "wrong_content",
                    f"{wake}: lost={required - set(read['elements'])} unexpected={set(read['elements']) - possible}",
                )
            required, possible = set(read["elements"]), set(read["elements"])
            for call in successes:
                if (
                    call["operation"] == "wake"
                    and call["body"]["id"] == attachment
                    and "if_content_version" in call["request"]
                ) and not any(
                    write["start"] < call["end"] and write["end"] > call["start"]
                    for write in requests[attachment, "write"]
                ):
                    written = [
                        write["element"] for write in requests[attachment, "write"] if write["end"] < call["start"]
                    ]
                    bind_version(call["request"]["if_content_version"], sorted(read["elements"] + written), str(call))
        possible |= {
            event["element"] for event in events if event["type"] == "guest" and event["attachment"] == attachment
        }
        for write in requests[attachment, "write"]:
            flushed_at[write["element"]] = min(
                (flush["end"] for flush in requests[attachment, "flush"] if flush["start"] > write["end"]),
                default=math.inf,
            )
            required |= (
                {write["element"]} if flushed_at[write["element"]] < math.inf or attachment in complete else set()
            )
        fences = [
            call
            for call in successes
            if call["operation"] == "wake"
            and call["body"]["id"] != attachment
            and call["body"]["epoch"] > wake["body"]["epoch"]
            or call["start"] > wake["end"]
            and (
                call["operation"] == "delete"
                or call["operation"] == "sleep"
                and call["attachment"] in (None, attachment)
            )
        ]
        fence = min(fences, key=lambda call: call["end"], default={"end": math.inf})
        counts["acknowledged_flushes"] += len(requests[attachment, "flush"])
        if any(flush["start"] > fence["end"] for flush in requests[attachment, "flush"]):
            add_violation("zombie_flush", f"attachment={attachment} after {fence}")
        if late := next(
            (
                call
                for call in successes
                if call["operation"] == "wake" and call["body"]["id"] == attachment and call["start"] > fence["end"]
            ),
            None,
        ):
            add_violation("wake_returned_ended_attachment", f"{late} after {fence}")
    writes = [write for (_, kind), values in requests.items() if kind == "write" for write in values]
    for image in (event for event in events if event["type"] == "image"):
        counts["images"] += 1
        bind_version(image["version"], image["elements"], image["source"])
        if lost := {element for element, time in flushed_at.items() if time < image["start"]} - set(image["elements"]):
            add_violation("image_lacks_flush", f"{image['source']} at time={image['start']}: {lost}")
        elif {write["element"] for write in writes if write["end"] < image["start"]} & required - set(
            image["elements"]
        ):
            is_taken_over = any(
                takeover["start"] < image["end"] and takeover["end"] > image["start"] - 90 for takeover in takeovers
            )
            add_violation(
                "completed_write_lost_in_takeover" if is_taken_over else "image_lacks_write",
                f"{image['source']} at time={image['start']}",
            )
    labels = {
        (key, value): call
        for call in calls
        if call["operation"] == "label"
        for key, value in call["request"]["labels"].items()
    }
    sizes = {call["request"]["size"]: call for call in calls if call["operation"] == "resize"}
    for call in (call for call in descriptions if call["operation"] != "status"):
        for (key, value), label in labels.items():
            if (
                label["outcome"] == "ok"
                and label["end"] < call["start"]
                and int(call["body"]["labels"].get(key, 0)) < int(value)
            ):
                add_violation("label_lost", f"{label} then {call}")
        if any(
            size > call["body"]["size"] and resize["outcome"] == "ok" and resize["end"] < call["start"]
            for size, resize in sizes.items()
        ):
            add_violation("resize_lost", str(call))
    effective = [labels[item] for call in descriptions for item in call["body"]["labels"].items()] + [
        sizes.get(call["body"]["size"]) for call in descriptions
    ]
    creations, deletions = (
        {call["snapshot"]: call for call in calls if call["operation"] == operation}
        for operation in ("snapshot", "delete_snapshot")
    )
    for listing in (call for call in successes if call["operation"] == "list_snapshots"):
        names = {snapshot["name"] for snapshot in listing["body"]["snapshots"]}
        effective += map(creations.get, names)
        for name, creation in creations.items():
            deletion = deletions.get(name, {"start": math.inf, "outcome": None})
            if name in names and deletion["outcome"] == "ok" and deletion["end"] < listing["start"]:
                add_violation("deleted_snapshot_listed", f"{creation} {deletion} listed at time={listing['start']}")
            elif name not in names and creation["outcome"] == "ok" and creation["end"] < listing["start"]:
                effective.append(deletion) if deletion["start"] < listing["end"] else add_violation(
                    "snapshot_lost", f"{creation} at time={listing['start']}"
                )
    for call in {
        id(call): call for call in effective if call and call["outcome"] not in ("ok", *UNDECIDED_OUTCOMES)
    }.values():
        add_violation("refused_request_took_effect", str(call))
    for call in calls:
        counts[f"{call['operation']}: {call['outcome']}"] += 1
        if "is awake on this host" in (call["body"] or {}).get("message", ""):
            add_violation("disk_awake_without_export", str(call))
        if (
            call["outcome"] in checker.UNEXPECTED_OUTCOMES + ("already_exists", "peer_refused")
            and "cannot shrink" not in call["body"]["message"]
            or (call["operation"], call["outcome"]) == ("undelete", "not_found")
            and any(other["operation"] == "delete" and other["end"] < call["start"] for other in successes)
        ):
            add_violation("unexpected_api_error", str(call))


def check_history(events: list[dict[str, Any]]) -> int:
    violations, counts = collections.defaultdict(list), collections.Counter()
    takeovers, events_by_disk = (
        [event for event in events if event["type"] == "takeover"],
        collections.defaultdict(list),
    )
    for event in events:
        events_by_disk[event.get("disk")].append(event)
    for name in events_by_disk.keys() - {None}:
        check_disk(events_by_disk[name], takeovers, lambda kind, message: violations[kind].append(message), counts)
    for event in events:
        counts["faults"] += event["type"] == "fault"
        if (
            event["type"] in ("panic", "unexpected_exit", "incomplete", "false_rollback")
            or event["type"] in ("fsck", "gc")
            and any("log store" not in error for error in event["report"].get("errors", []))
        ):
            violations[event["type"]].append(json.dumps(event))
    for kind, messages in violations.items():
        for message in messages[:3]:
            print(f"VIOLATION {kind}: {message}")
    print(dict(sorted(counts.items())))
    print(
        f"{'FAIL' if violations else 'PASS'} violations={ {kind: len(messages) for kind, messages in violations.items()} } "
        + " ".join(f"{name}={counts[name]}" for name in ("faults", "acknowledged_flushes", "reopened_images", "images"))
    )
    return int(bool(violations))


async def record_history(arguments: argparse.Namespace) -> None:
    cluster = Cluster("dev-store", arguments.output_directory)
    history = History(cluster.output_directory / "history.jsonl")
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    samples = {}
    sampler = asyncio.create_task(sample_metrics(cluster, samples))
    try:
        await cluster.start_store()
        if arguments.log_store_share:
            await cluster.start_zones(arguments.log_store_share)
        await asyncio.gather(
            *(
                cluster.add_host(f"host-{index}", PROFILE_FLAGS[arguments.profile], seed=arguments.seed)
                for index in range(arguments.host_count)
            )
        )
        end_time = get_time() + arguments.duration
        disks = [
            ContendedDisk(cluster, history, f"disk-{index}", end_time, arguments.request_interval)
            for index in range(arguments.disk_count)
        ]
        await asyncio.gather(
            *(cluster.hosts[0].call_api("PUT", f"/v1/disks/{disk.name}", {"size": SET_SIZE}) for disk in disks)
        )
        await asyncio.gather(
            *(disk.send_call(random.Random(disk.name), "wake", "POST", "/wake", {}, timeout=30) for disk in disks)
        )
        injector = (ZonalFaultInjector if cluster.zones else FaultInjector)(
            cluster, history, [], arguments.seed, arguments.faults
        )
        async with asyncio.timeout(arguments.duration + 200):
            await asyncio.gather(
                injector.run(end_time),
                *(
                    disk.run_client(
                        index,
                        random.Random(f"{arguments.seed}-{disk.name}-{index}"),
                        (0.5 + disk_index % 4 * 1.5) * arguments.call_interval_scale,
                    )
                    for disk_index, disk in enumerate(disks)
                    for index in range(4)
                ),
            )
            await asyncio.sleep(end_time - get_time())
            await asyncio.gather(
                *(
                    disk.send_call(
                        random.Random(0), "sleep", "POST", "/sleep?discard_unflushed=true", timeout=50, attachment=None
                    )
                    for disk in disks
                )
            )
            await asyncio.gather(
                *(
                    disk.send_call(random.Random(0), "wake", "POST", "/wake", {"force": True}, timeout=50)
                    for disk in disks
                )
            )
            await asyncio.gather(*(task for disk in disks for task in disk.guests.values()))
            outcome, report = await cluster.run_cli(cluster.hosts[0], "fsck", "--verify-data", timeout=60)
            history.record("fsck", outcome=outcome, report=report)
    except Exception:
        history.record("incomplete", message=traceback.format_exc())
    finally:
        sampler.cancel()
        cluster.stop()
        history.record(
            "metrics",
            totals={name: int(sum(sample.get(name, 0) for sample in samples.values())) for name in COVERAGE_METRICS},
        )
        record_host_logs(cluster, history)
        history.file.flush()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=180, help="seconds of load")
    parser.add_argument("--profile", choices=PROFILE_FLAGS, default="default")
    parser.add_argument("--faults", nargs="*", help="fault kinds to draw from (default: all)")
    parser.add_argument("--disk-count", type=int, default=16)
    parser.add_argument("--host-count", type=int, default=5)
    parser.add_argument("--request-interval", type=float, default=0.025, help="mean seconds between a guest's requests")
    parser.add_argument(
        "--call-interval-scale", type=float, default=1, help="scales the time between a client's API calls"
    )
    parser.add_argument("--log-store-share", type=float, default=0)
    parser.add_argument("--output-directory", help="default: results/contention-SEED")
    parser.add_argument("--check", metavar="HISTORY_FILE", help="only check this history")
    arguments = parser.parse_args()
    arguments.output_directory = arguments.output_directory or f"results/contention-{arguments.seed}"
    if not arguments.check:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        asyncio.run(record_history(arguments))
    return check_history(checker.load_history(arguments.check or f"{arguments.output_directory}/history.jsonl"))


if __name__ == "__main__":
    sys.exit(main())
