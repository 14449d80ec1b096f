"""Checks a recorded history against the documented promises. Usage: checker.py HISTORY_FILE

An image maps each sector to a write id. A session's writes are serial, so each published generation must equal the
session's initial image plus a prefix of its writes. On a scattered disk a write is a batch of concurrent requests; the
prefix n + 0.5 means n writes and some requests of the next, and needs a call that cut a generation during that batch.
"""

import collections
import itertools
import json
import math
import struct
import sys

from payload import CORRUPT_ID, SECTOR_SIZE

ID_SIZE = 4
RECONNECT_TIMEOUT = 2
# Seconds for a wake and a flush after all faults, and for a guest request after the last fault of its host or a store.
LIVENESS_TIMEOUT = 30
# Seconds after which `status` must say why a guest request waits.
STALL_REPORT_TIMEOUT = 7
# The kernel splits a larger write to a file.
MAX_FILE_WRITE_SECTORS = 2048
# Seconds that a backup target allows the source for a snapshot.
BACKUP_SNAPSHOT_TIMEOUT = 30
# Seconds after the return of a tenant's record in which a request may still fail for lack of it.
KEY_RETURN_TIMEOUT = 5
# Seconds for which a takeover counts as running if its recoverer died before it logged the end.
UNLOGGED_TAKEOVER_DURATION = 15
# Seconds after the end of a fault in which a holder may still be too slow for a forced wake.
FAULT_RECOVERY_TIMEOUT = 5
SPILL_EXTENT_COUNT = 65536
GENERATION_CUTTING_OPERATIONS = ("snapshot", "export", "resize", "delete_snapshot", "sleep", "wake", "fork_current")
INDETERMINATE_OUTCOMES = ("timeout", "client_timeout", "connection_lost", "host_unreachable")
UNEXPECTED_OUTCOMES = (
    "damaged",
    "internal",
    "invalid_argument",
    "unauthorized",
    "cli_failure",
    "unsupported_format",
    "unknown_route",
)
# The host keeps answering its peers, so none may take it over.
HARMLESS_FAULTS = (
    "upgrade_plain",
    "restart",
    "busy_fsck",
    "manual_gc",
    "cache_delete",
    "cache_corrupt",
    "key_rotation",
)
# A fault whose kind contains one of these can keep a host from answering a request.
UNRESPONSIVE_FAULT_WORDS = (
    "pause",
    "upgrade",
    "seal",
    "zombie",
    "restart",
    "kill",
    "crash",
    "zone_lost",
    "in_takeover",
)
HOST_STORE_FAULTS = (
    "selective_cutoff",
    "lost_responses",
    "late_requests",
    "invalid_responses",
    "zone_partition",
    "store_cutoff",
)
HTTP_STATUSES = {
    "not_found": 404,
    "log_unavailable": 503,
    "already_exists": 409,
    "held_elsewhere": 409,
    "conflict": 409,
    "content_changed": 409,
    "fenced": 409,
    "unflushed_writes": 409,
    "store": 502,
    "peer_refused": 502,
    "host_unreachable": 502,
    "host_unavailable": 503,
    "timeout": 504,
    "busy": 409,
    "key_unavailable": 503,
    "precondition_failed": 412,
    "precondition_required": 428,
}


def load_history(path):
    with open(path) as history_file:
        return [json.loads(line) for line in history_file]


def build_image(runs):
    return bytearray(b"".join(struct.pack("<I", write_id) * count for write_id, count in runs))


def resize_image(image, size):
    return image + bytes(size // SECTOR_SIZE * ID_SIZE - len(image))


def apply_write(image, write):
    image[write["sector"] * ID_SIZE : (write["sector"] + write["count"]) * ID_SIZE] = (
        struct.pack("<I", write["write_id"]) * write["count"]
    )


def is_partly_applied(state: bytearray, write: dict, image: bytearray) -> bool:
    """Returns whether image is state with any subset of write's sectors applied."""
    start, end = write["sector"] * ID_SIZE, (write["sector"] + write["count"]) * ID_SIZE
    with memoryview(state) as view:
        return (
            image.startswith(view[:start])
            and image.endswith(view[end:])
            and all(
                actual in (previous, write["write_id"])
                for previous, actual in zip(view[start:end].cast("I").tolist(), memoryview(image[start:end]).cast("I"))
            )
        )


def describe_difference(expected, actual, first_sector=0):
    pairs = zip(memoryview(expected).cast("I"), memoryview(actual).cast("I"))
    differences = [(first_sector + index, *pair) for index, pair in enumerate(pairs) if pair[0] != pair[1]]
    return f"{len(differences)} sectors differ, first (sector, expected, actual)={differences[:1]}"


def is_resumable_fault(fault: dict) -> bool:
    """Returns whether the guests that fault disconnects must continue."""
    return fault["kind"].startswith("restart") or bool(fault.get("keeps_journals"))


def may_end_attachment(drain: dict, session: "Session") -> bool:
    """Returns whether drain may have slept session's disk. A successful drain names the disks that it slept."""
    return drain["outcome"] != "ok" or drain["is_discarding"] or session.wake["name"] in drain["names"]


class Session:
    def __init__(self, wake, requests):
        self.id, self.disk, self.host, self.wake = wake["session"], wake["disk"], wake["host"], wake
        self.requests = sorted(requests, key=lambda request: request["start"])
        self.writes = [request for request in self.requests if request["kind"] in ("write", "trim", "zero")]
        self.flushes = [request for request in self.requests if request["kind"] == "flush" or request["fua"]]
        self.initial_image, self.published_prefixes = None, []

    def is_divisible(self, write):
        """Returns whether write reaches the host as several requests."""
        return (
            self.wake["is_scattered"]
            or self.wake["is_file"]
            and write["kind"] == "write"
            and write["count"] > MAX_FILE_WRITE_SECTORS
        )

    def count_completed_writes(self, time):
        return sum(write["result"] == "ok" and write["end"] <= time for write in self.writes)

    def count_flushed_writes(self, time):
        """Returns the count of writes that flushes acknowledged by time cover."""
        coverage_times = [
            flush["end"] if flush["fua"] else flush["start"]
            for flush in self.flushes
            if flush["result"] == "ok" and flush["end"] <= time
        ]
        return self.count_completed_writes(max(coverage_times, default=0))

    def get_last_flush_start(self, time):
        """Returns when the last flush that was acknowledged by time began, or else when the wake began."""
        starts = (flush["start"] for flush in self.flushes if flush["result"] == "ok" and flush["end"] <= time)
        return max(starts, default=self.wake["start"])


class Version:
    """Content that is fixed once observed: either image, or a prefix of session's writes within the bounds."""

    def __init__(self, size, image=None, session=None, minimum=0, flushed_minimum=0, maximum=0, start=0, end=0):
        self.size, self.image, self.session, self.start, self.end = size, image, session, start, end
        self.minimum, self.flushed_minimum, self.maximum = minimum, flushed_minimum, maximum
        # (count of writes, violation kind, description) for each further claim that a response made.
        self.claims = []


class Checker:
    def __init__(self, events):
        self.events, self.violations, self.counts = events, [], collections.Counter()
        self.by_type, requests, self.calls = (collections.defaultdict(list) for _ in range(3))
        for event in events:
            if event["type"] == "takeover" and not event["is_end_logged"]:
                event = event | {"end": event["start"] + UNLOGGED_TAKEOVER_DURATION}
            self.by_type[event["type"]].append(event)
        for request in self.by_type["request"]:
            requests[request["session"]].append(request)
        for call in self.by_type["api"]:
            self.calls[call["disk"]].append(call)
        self.sessions = {wake["session"]: Session(wake, requests[wake["session"]]) for wake in self.by_type["wake"]}
        self.names = {event["disk"]: event["name"] for event in self.by_type["create"] + self.by_type["fork"]}
        self.configuration = (self.by_type["configuration"] or [{}])[0]

    def add_violation(self, kind, message):
        self.violations.append({"kind": kind, "message": message})

    def get_takeovers(self, session, end):
        # A restarted host may recover a killed successor's log itself, which its log does not tell from a retirement.
        kills = [fault for fault in self.by_type["fault"] if fault["kind"].startswith("upgrade_kill")]
        return [
            takeover
            for takeover in self.by_type["takeover"] + kills
            if takeover["host"] == session.host
            and takeover["start"] <= end
            and takeover["end"] >= session.wake["start"]
        ]

    def may_be_taken_over(self, session, start, end):
        """Returns whether session's host may be taken over within start..end, without a proven re-attachment before."""
        for takeover in self.get_takeovers(session, end):
            later_writes = [index for index, write in enumerate(session.writes) if write["start"] > takeover["end"]]
            if not later_writes or session.count_flushed_writes(start) <= later_writes[0]:
                return True
        return False

    def is_journal_lost(self, session, time):
        """Returns whether session's process was killed by time, and its write journal was removed or damaged."""
        return any(
            fault.get("keeps_journals") is False
            and fault["host"] == session.host
            and session.wake["end"] < fault["start"] < time
            for fault in self.by_type["fault"]
        )

    def count_durable_writes(self, session, time):
        """Returns the count of writes that a flush, sleep, drain or graceful exit made durable by time."""
        barriers = [event for event in self.by_type["sleep"] if event["disk"] == session.disk]
        barriers += [
            event
            for event in self.by_type["drain"]
            if event["host"] == session.host and session.wake["name"] in event["names"]
        ]
        counts = [
            session.count_completed_writes(barrier["start"])
            for barrier in barriers
            if session.wake["end"] < barrier["start"]
            and barrier["end"] <= time
            and not self.may_be_taken_over(session, barrier["start"], barrier["end"])
        ]
        # Exit status 0 claims that no disk was lost, so only a takeover that began before the signal excuses a loss.
        counts += [
            session.count_completed_writes(event["start"])
            for event in self.by_type["termination"]
            if event["host"] == session.host
            and event["exit_status"] == 0
            and session.wake["end"] < event["start"]
            and event["end"] <= time
            and not self.may_be_taken_over(session, event["start"], event["start"])
            and not self.is_journal_lost(session, event["start"])
        ]
        return max([session.count_flushed_writes(time), *counts])

    def is_guest_running(self, session, time):
        """Returns whether session's guest has seen no error and has not been disconnected for good by time."""
        if any(request["result"] != "ok" and request["end"] < time for request in session.requests):
            return False
        changes = [
            event
            for name in ("disconnect", "reconnect")
            for event in self.by_type[name]
            if event["session"] == session.id
        ]
        last_change = max(changes, key=lambda event: event["end"], default=None)
        return not (last_change and last_change["type"] == "disconnect" and last_change["end"] < time)

    def is_superseded(self, session, time):
        """Returns whether a successful wake or discarding sleep that began by time has ended session's attachment."""
        return any(
            event["disk"] == session.disk and session.wake["end"] < event["start"] <= time
            for event in self.by_type["wake"] + [sleep for sleep in self.by_type["sleep"] if sleep["is_discarding"]]
        )

    def iterate_disk_bodies(self, disk):
        """Yields (call, Disk object) for each response that describes disk."""
        return (
            (call, call["body"])
            for call in self.calls[disk]
            if call["outcome"] == "ok"
            and "last_holder" in (call.get("body") or {})
            and call["operation"] != "fork_current"
        )

    def may_be_discarded(self, session, time):
        """Returns whether a request that may discard the unflushed writes of session began by time, after a takeover of its host."""
        calls = [call for call in self.calls[session.disk] if session.wake["end"] < call["start"] <= time]
        is_requested = any(
            call["operation"] in ("wake", "restore")
            and call["outcome"] not in ("held_elsewhere", "content_changed", "conflict", "unflushed_writes", "busy")
            or (call["body"] or {}).get("request", {}).get("discard_unflushed")
            for call in calls
        ) or any(
            drain["is_discarding"]
            and drain["host"] == session.host
            and drain["start"] <= time
            and drain["end"] > session.wake["start"]
            for drain in self.by_type["drain"]
        )
        return is_requested and self.may_be_taken_over(session, time, time)

    def may_miss_wake_request(self, session, time):
        """Returns whether a fault may have kept session's host from serving a wake that began by time.

        That is a fault of that host since the guest's last flush, or one of a store or the waking host during a wake.
        """
        flush_start = session.get_last_flush_start(time)
        windows = [({session.host}, flush_start, time)] + [
            ({None, call["host"], (call["body"] or {}).get("request", {}).get("on")}, call["start"], call["end"])
            for call in self.calls[session.disk]
            if call["operation"] in ("wake", "sleep")
            and call["start"] > session.wake["end"]
            and call["end"] > flush_start
            and call["start"] <= time
        ]
        return any(
            (fault["host"] in hosts or "auto" in hosts)
            and fault["start"] <= end
            and fault["end"] + FAULT_RECOVERY_TIMEOUT >= start
            for fault in self.by_type["fault"]
            for hosts, start, end in windows
        )

    def list_release_claims(self, session, next_wake):
        """Returns the claims of responses until next_wake's that the disk has all of session's completed writes."""
        count, claims, time = session.count_completed_writes(math.inf), [], next_wake["end"]
        if not self.may_miss_wake_request(session, time):
            claims.append(
                (
                    session.count_completed_writes(next_wake["start"]),
                    "completed_write_lost_by_healthy_holder",
                    f"no fault of {session.host} before the wake at time={time}",
                )
            )
        for event in self.by_type["sleep"]:
            if event["disk"] == session.disk and session.wake["end"] < event["start"] and event["end"] <= time:
                if not self.may_be_discarded(session, event["end"]):
                    claims.append(
                        (
                            session.count_completed_writes(event["start"]),
                            "completed_write_lost_in_takeover",
                            f"sleep at time={event['end']}",
                        )
                    )
                if event["has_attachment"] and event["body"]["content_version"]:
                    claims.append((count, "wrong_sleep_version", f"sleep?attachment at time={event['end']}"))
        for event in self.by_type["drain"]:
            if (
                event["host"] == session.host
                and session.wake["name"] in event["names"]
                and session.wake["end"] < event["start"]
                and event["end"] <= time
                and not self.may_be_discarded(session, event["end"])
            ):
                claims.append(
                    (
                        session.count_completed_writes(event["start"]),
                        "completed_write_lost_in_takeover",
                        f"drain at time={event['end']}",
                    )
                )
        if not self.may_be_taken_over(session, time, time + 1):
            claims.append(
                (
                    count,
                    "completed_write_lost_without_takeover",
                    f"no pending takeover of {session.host} at time={time}",
                )
            )
        for call, body in self.iterate_disk_bodies(session.disk):
            if (body["last_holder"] or {}).get("attachment") == session.wake["attachment"] and body["last_holder"][
                "reason"
            ] == "sleep":
                return [*claims, (count, "wrong_release_reason", f"last_holder.reason=sleep at time={call['end']}")]
        return claims

    def check_content_versions(self):
        """Follows a token per disk that changes with each write, resize, restore and creation. None means undetermined."""
        tokens, sessions, snapshot_tokens, token_versions, images = {}, {}, {}, {}, {}
        counter = itertools.count()

        def bind_version(token, version, event):
            if version and token is not None:
                self.counts["content_versions_checked"] += 1
                if token_versions.setdefault(token, version) != version:
                    self.add_violation(
                        "content_version_changed_without_write",
                        f"{event['type']} disk={event['disk']} time={event['end']}: {version} != {token_versions[token]}",
                    )

        def bind_image(version, runs, event):
            if version and runs:
                self.counts["content_version_images"] += 1
                if images.setdefault(version, digest := hash(bytes(build_image(runs)))) != digest:
                    self.add_violation(
                        "content_version_has_two_contents",
                        f"{event['type']} disk={event['disk']} time={event['end']}: {version}",
                    )

        def get_token(disk, time):
            session = sessions.get(disk)
            return None if session and any(write["start"] <= time for write in session.writes) else tokens.get(disk)

        for event in self.events:
            event_type, disk = event["type"], event.get("disk")
            if event_type in ("create", "resize"):
                tokens[disk] = next(counter)
            elif event_type in ("fork", "restore") and "body" in event:
                tokens[disk], sessions[disk] = snapshot_tokens[event["snapshot"]], None
                bind_version(tokens[disk], event["body"].get("content_version"), event)
            elif event_type == "snapshot":
                token = get_token(disk, event["end"])
                snapshot_tokens[event["snapshot"]] = token = next(counter) if token is None else token
                bind_version(token, event.get("content_version"), event)
            elif event_type == "snapshot_image":
                bind_image(token_versions.get(snapshot_tokens[event["snapshot"]]), event["runs"], event)
            elif event_type in ("sleep", "open"):
                is_resizing = any(
                    call["operation"] == "resize" and call["start"] < event["end"] and call["end"] > event["start"] - 15
                    for call in self.calls[disk]
                )
                if get_token(disk, math.inf) is None:
                    tokens[disk] = next(counter)
                    # A snapshot that is still running may have an earlier content.
                    if event_type == "sleep" and any(
                        other["disk"] == disk and other["start"] < event["end"] < other["end"]
                        for other in self.by_type["snapshot"]
                    ):
                        continue
                sessions[disk] = self.sessions.get(event.get("session"))
                if event_type == "sleep":
                    bind_version(None if is_resizing else tokens[disk], event["body"].get("content_version"), event)
                elif not is_resizing:
                    bind_version(tokens[disk], sessions[disk].wake.get("content_version"), event)
                    bind_image(token_versions.get(tokens[disk]), event["runs"], event)
            elif event_type == "content_changed":
                is_resizing = any(
                    call["operation"] == "resize" and call["start"] < event["end"] and call["end"] > event["start"] - 15
                    for call in self.calls[disk]
                )
                if token_versions.get(get_token(disk, event["end"])) == event["content_version"] and not is_resizing:
                    self.add_violation("unchanged_content_refused", json.dumps(event))

    def check_descriptions(self):
        """Checks labels, sizes, listings, attachment ids, error statuses and late requests."""
        for disk in list(self.calls):
            labels = [event for event in self.by_type["label"] if event["disk"] == disk]
            deletion_start = min(
                (call["start"] for call in self.calls[disk] if call["operation"] == "delete"), default=math.inf
            )
            for call, body in self.iterate_disk_bodies(disk):
                if call["end"] > deletion_start and call["operation"] in ("status", "stale_sleep"):
                    continue
                minimum = max((int(event["value"]) for event in labels if event["end"] < call["start"]), default=0)
                self.counts["descriptions_checked"] += 1
                is_stale_holder = body["state"] == "awake" and any(
                    takeover["host"] == body["host"] and takeover["start"] < call["end"]
                    for takeover in self.by_type["takeover"]
                )
                # docs/control-plane.md: a holder that cannot confirm its ownership within 1 s answers with a stall_reason.
                is_unconfirmed = (
                    is_stale_holder
                    and call["operation"] == "status"
                    and bool(body["stall_reason"])
                    and call["end"] >= call["start"] + 1
                )
                if int(body["labels"].get("counter", 0)) < minimum and not is_unconfirmed:
                    self.add_violation(
                        "stale_status_of_fenced_holder"
                        if is_stale_holder and call["operation"] == "status"
                        else "label_lost",
                        f"expected counter>={minimum}: {json.dumps(call)}",
                    )
                attachment = (body.get("export") or {}).get("attachment")
                wake = next((event for event in self.by_type["wake"] if event["attachment"] == attachment), None)
                if (
                    wake
                    and any(
                        event["disk"] == disk
                        and wake["end"] < event["start"]
                        and event["end"] < call["start"]
                        and event.get("attachment") != attachment
                        for event in self.by_type["wake"] + self.by_type["sleep"]
                    )
                    and not (body["stall_reason"] or body["failure"])
                ):
                    self.add_violation("stale_status_of_fenced_holder", json.dumps(call))
        for event in self.by_type["snapshot_list"]:
            if [name for name in event["actual"] if name.startswith("s")] != event["expected"]:
                self.add_violation("wrong_snapshot_list", json.dumps(event))
        for event in self.by_type["fork"]:
            if event.get("body", {}).get("labels"):
                self.add_violation("fork_inherited_labels", json.dumps(event))
        for listing in self.by_type["listing"]:
            names = [disk["name"] for disk in listing["disks"]]
            expected = {
                event["name"]
                for event in self.by_type["create"] + self.by_type["fork"]
                if event["end"] < listing["start"]
                and not any(
                    call["operation"] == "delete" and call["start"] < listing["end"]
                    for call in self.calls[event["disk"]]
                )
            }
            self.counts["listings_checked"] += 1
            if len(set(names)) < len(names) or expected - set(names):
                self.add_violation(
                    "wrong_listing", f"time={listing['end']} missing={expected - set(names)} names={names}"
                )
        previous = {}
        for wake in self.by_type["wake"]:
            last = previous.get(wake["disk"])
            if last and (wake["epoch"] <= last["epoch"] or wake["path"] == last["path"]):
                self.add_violation("attachment_reused", f"{last} then {wake}")
            previous[wake["disk"]] = wake
        for call in self.by_type["api"]:
            status = (call.get("body") or {}).get("http_status")
            if status and HTTP_STATUSES.get(call["outcome"], status) != status:
                self.add_violation("wrong_http_status", json.dumps(call))
            if call["operation"] == "late_request" and call["outcome"] not in (
                *INDETERMINATE_OUTCOMES,
                "host_unavailable",
            ):
                is_restarted = any(
                    fault["host"] == call["host"]
                    and fault["start"] < call["end"]
                    and fault["end"] > call["start"]
                    and (fault.get("is_disconnecting") or fault["kind"].startswith("upgrade"))
                    for fault in self.by_type["fault"]
                )
                self.add_violation(
                    "late_request_ran_after_restart" if is_restarted else "late_request_ran", json.dumps(call)
                )
            is_guarded = call["operation"] in ("unguarded_request", "stale_version")
            if (
                is_guarded
                and call["outcome"] == "ok"
                or call["operation"] == "unguarded_request"
                and call["outcome"] not in ("precondition_required", *INDETERMINATE_OUTCOMES)
            ):
                self.add_violation("precondition_ignored", json.dumps(call))
            is_deleted = any(
                other["operation"] == "delete" and other["start"] < call["end"] for other in self.calls[call["disk"]]
            )
            if (
                call["outcome"] == "not_found"
                and not is_deleted
                and call["operation"] not in ("late_request", "delete_snapshot", "fork")
                and "has ended or expired" not in call["message"]
                and "host" not in call["message"]
                and "import" not in call["message"]
            ):
                self.add_violation("existing_disk_not_found", json.dumps(call))
            if "is awake on this host" in (call["message"] or ""):
                self.add_violation("disk_awake_without_export", json.dumps(call))
            if call["outcome"] == "peer_refused":
                self.add_violation("compatible_peer_refused", json.dumps(call))
        for event in self.by_type["ineffective_sleep"]:
            self.counts[f"sleep returned {event['body']['state']}"] += 1
            wake = [
                wake for wake in self.by_type["wake"] if wake["disk"] == event["disk"] and wake["end"] < event["start"]
            ][-1]
            self.add_violation(
                "sleep_left_disk_awake", f"attachment={wake['attachment']} on {wake['host']}: {json.dumps(event)}"
            )

    def check_reports(self):
        """Checks stall reasons, limits and deadlines, and that no guest continues without its write journal."""
        sessions = {session.wake["attachment"]: session for session in self.sessions.values()}
        limits = {
            call["body"]["id"]: call["body"]["request"]["limits"]["iops"]
            for call in self.by_type["api"]
            if call["operation"] == "wake" and call["outcome"] == "ok" and "limits" in call["body"].get("request", {})
        }
        reported_requests = set()
        for call in self.by_type["api"]:
            faults = [
                fault
                for fault in self.by_type["fault"]
                if fault["host"] in (None, call["host"])
                and fault["start"] < call["end"]
                and fault["end"] > call["start"]
            ]
            # Scattered disks block the recorder's event loop, and a wake with `on` is recorded under its target host.
            # The probes of preconditions have no deadline.
            is_timed = (
                call["operation"] not in ("unguarded_request", "stale_version")
                and not self.configuration.get("scattered_disk_count")
                and "on" not in (call["body"] or {}).get("request", {})
            )
            if (
                is_timed
                and call["outcome"] == "client_timeout"
                and not any(word in fault["kind"] for fault in faults for word in UNRESPONSIVE_FAULT_WORDS)
            ):
                self.add_violation(
                    "deadline_exceeded",
                    f"{json.dumps(call)} faults={[fault['kind'] for fault in faults]} recorder_stalls="
                    f"{[(stall['start'], stall['end']) for stall in self.by_type['recorder_stall'] if call['start'] < stall['end'] <= call['end'] + 1]}",
                )
            export = call["outcome"] == "ok" and call["operation"] == "status" and call["body"]["export"]
            if not export or export["attachment"] not in sessions:
                continue
            session = sessions[export["attachment"]]
            if not self.is_guest_running(session, call["end"] + 1) or self.explain_failure(session, call["end"], True):
                continue
            if export["limits"]["iops"] != limits.get(export["attachment"], export["limits"]["iops"]):
                self.add_violation("limit_lost", json.dumps(call))
            for request in session.requests:
                if (
                    request["start"] < call["start"] - STALL_REPORT_TIMEOUT
                    and request["end"] > call["end"] + 2
                    and session.id not in reported_requests
                ):
                    self.counts["statuses_of_stalled_disks"] += 1
                    if not call["body"]["stall_reason"]:
                        reported_requests.add(session.id)
                        faults = [
                            fault.get("detail", fault["kind"])
                            for fault in self.by_type["fault"]
                            if fault["host"] in (None, session.host)
                            and fault["start"] < call["end"]
                            and fault["end"] > request["start"]
                        ]
                        self.add_violation(
                            "stall_not_reported",
                            f"status at time={call['end']} of a {request['kind']} during "
                            f"{request['start']}..{request['end']}, faults={faults}",
                        )
        reconnections = self.by_type["reconnect"] + [
            {"session": session.id, "end": request["start"]}
            for session in self.sessions.values()
            for request in [request for request in session.requests if request["result"] == "ok"][-1:]
        ]
        for event in reconnections:
            session = self.sessions[event["session"]]
            if self.is_journal_lost(session, event["end"] - 0.5):
                self.add_violation("continued_without_journal", json.dumps(event))

    def check_refusals(self):
        """A restore, or a wake without force on another host, must be refused while nothing has released the disk."""
        previous = {}
        for event in self.events:
            session = previous.get(event.get("disk"))
            if session and (
                event["type"] == "restore"
                or event["type"] == "wake"
                and event["attachment"] != session.wake["attachment"]
            ):
                is_released = (
                    self.get_takeovers(session, event["end"] + 1)
                    or any(
                        call["start"] > session.wake["start"]
                        and call["start"] < event["end"]
                        and (
                            call["operation"] == "sleep"
                            or (call.get("request") or (call["body"] or {}).get("request") or {}).get("force")
                            and call["start"] > session.wake["end"]
                        )
                        for call in self.calls[session.disk]
                    )
                    or any(
                        drain["host"] == session.host
                        and drain["start"] < event["end"]
                        and drain["end"] > session.wake["start"]
                        for drain in self.by_type["drain"]
                    )
                )
                if not is_released:
                    self.add_violation("held_disk_taken", json.dumps(event))
            if event["type"] == "wake":
                previous[event["disk"]] = self.sessions[event["session"]]

    def check_unflushed_refusals(self):
        """`unflushed_writes` needs a takeover of a host that may hold the disk, and never answers a forced or discarding request."""
        for call in (call for call in self.by_type["api"] if call["outcome"] == "unflushed_writes"):
            wakes = [
                wake for wake in self.by_type["wake"] if wake["disk"] == call["disk"] and wake["start"] < call["end"]
            ]
            # A wake that is in flight, or that failed, may have attached the disk to any host.
            has_other_holder = any(
                other["operation"] == "wake"
                and other["outcome"] not in ("ok", "held_elsewhere", "content_changed", "unflushed_writes")
                and wakes
                and wakes[-1]["start"] <= other["start"] < call["end"]
                for other in self.calls[call["disk"]]
            )
            is_explained = (
                any(self.get_takeovers(self.sessions[wake["session"]], call["end"]) for wake in wakes[-2:])
                or has_other_holder
            )
            if (
                not is_explained
                or call["body"].get("request", {}).get("force")
                or call["body"].get("request", {}).get("discard_unflushed")
            ):
                self.add_violation("unexplained_unflushed_writes", json.dumps(call))

    def check_upgrades(self):
        for event in self.by_type["upgrade"]:
            self.counts[
                f"upgrade {event['variant']}: exit status {event['exit_status']}, {event['running_count']} running"
            ] += 1
            has_no_survivor = event["running_count"] == 0 and not event["variant"].startswith(("kill", "terminate"))
            if event["is_hung"] or has_no_survivor or event["running_count"] > 1:
                self.add_violation("upgrade_failed", json.dumps(event))

    def check_key_errors(self) -> None:
        """`key_unavailable` needs the loss of that disk's key, or a pause, in which a read of the key store times out."""
        for call in (call for call in self.by_type["api"] if call["outcome"] == "key_unavailable"):
            if not call["tenant"] or not any(
                (fault.get("tenant") == call["tenant"] or "pause" in fault["kind"])
                and fault["start"] < call["end"]
                and call["start"] < fault["end"] + KEY_RETURN_TIMEOUT
                for fault in self.by_type["fault"]
            ):
                self.add_violation("unexplained_key_error", json.dumps(call))

    def is_replaced_log(self, event: dict) -> bool:
        """Returns whether the log of event is older than an upgrade whose old process had handed over all its disks.

        That process no longer has the API's socket, so it answers no probe while it retires its log. Only a fault can
        stop its heartbeats.
        """
        has_fault = any(
            fault["host"] in (None, event["host"])
            and fault["kind"] not in HARMLESS_FAULTS
            and fault["start"] < event["end"] < fault["end"] + 16
            for fault in self.by_type["fault"]
        )
        return has_fault and any(
            upgrade["host"] == hand_over["host"] == event["host"]
            and event["log"] in upgrade["earlier_log_ids"]
            and upgrade["start"] < hand_over["end"] < event["end"] < upgrade["end"]
            for upgrade in self.by_type["upgrade"]
            for hand_over in self.by_type["hand_over"]
        )

    def check_takeover_causes(self):
        """A takeover that a watcher starts needs a fault of that host; a fault of a store is no cause."""
        for event in self.by_type["missed_heartbeat"]:
            self.counts["takeovers_by_watchers"] += 1
            if self.is_replaced_log(event):
                self.counts["takeovers_of_replaced_logs"] += 1
            elif not any(
                fault["host"] == event["host"]
                and fault["start"] < event["end"] < fault["end"] + 16
                and fault["kind"] not in HARMLESS_FAULTS
                and (fault["kind"] not in HOST_STORE_FAULTS or fault.get("is_partitioned"))
                for fault in self.by_type["fault"]
            ):
                self.add_violation("takeover_without_cause", json.dumps(event))

    def is_generation_boundary(self, session, prefix):
        """Returns whether any flush or API call could have cut a generation after prefix writes.

        A backup target takes snapshots at times that the recorder does not see.
        """
        if prefix == 0 or self.configuration.get("backup"):
            return True
        last_write = session.writes[math.ceil(prefix) - 1]
        window_start = last_write["start"]
        following = session.writes[math.floor(prefix)] if prefix < len(session.writes) else None
        window_end = following["end"] if following and following["result"] == "ok" else math.inf
        cuts = [(flush["start"], flush["end"]) for flush in session.flushes if not flush["fua"] or flush is last_write]
        cuts += [
            (call["start"], math.inf if call["outcome"] in INDETERMINATE_OUTCOMES else call["end"])
            for call in self.calls[session.disk]
            if call["operation"] in GENERATION_CUTTING_OPERATIONS and call["start"] > session.wake["end"]
        ]
        cuts += [
            (event["start"], event["end"])
            for event in self.by_type["drain"] + self.by_type["termination"] + self.by_type["upgrade"]
            if event["host"] == session.host
        ]
        return any(start <= window_end and end >= window_start for start, end in cuts)

    def observe_version(self, version, image, label):
        if len(image) != version.size // SECTOR_SIZE * ID_SIZE:
            return self.add_violation(
                "wrong_size", f"{label}: size={len(image) // ID_SIZE * SECTOR_SIZE} expected={version.size}"
            )
        if version.image is not None:
            if (expected := resize_image(version.image, version.size)) != image:
                self.add_violation("content_changed", f"{label}: {describe_difference(expected, image)}")
            return
        session, version.image = version.session, image
        state = resize_image(session.initial_image, version.size)
        matches, expected = [0] if state == image else [], bytes(state)
        for prefix, write in enumerate(session.writes, 1):
            is_partial_match = session.is_divisible(write) and state != image and is_partly_applied(state, write, image)
            apply_write(state, write)
            matches += [prefix] if state == image else [prefix - 0.5] if is_partial_match else []
            expected = bytes(state) if prefix == version.minimum else expected
        context = (
            f"{label}: source session={session.id} on {session.host}, matching prefixes={matches[:5]}, "
            f"allowed={version.minimum}..{version.maximum} of {len(session.writes)} writes"
        )
        allowed = [prefix for prefix in matches if version.minimum <= prefix <= version.maximum]
        if not matches:
            self.add_violation(
                "mixed_generation", f"{context}; against the minimum, {describe_difference(expected, image)}"
            )
        elif matches[-1] < version.minimum:
            self.add_violation(
                "lost_flush" if matches[-1] < version.flushed_minimum else "lost_completed_write", context
            )
        elif not allowed:
            self.add_violation("future_write", context)
        elif not any(self.is_generation_boundary(session, prefix) for prefix in allowed):
            self.add_violation("partial_flush", context)
        else:
            for count, kind, description in version.claims:
                self.counts[f"claims checked: {kind}"] += 1
                if allowed[-1] < count:
                    self.add_violation(kind, f"{description} claims {count} writes; {context}")
            session.published_prefixes.append((version, allowed, label))
            self.counts["images_without_unflushed_writes"] += allowed[-1] < session.count_completed_writes(
                version.start
            )

    def check_reads(self, session):
        state = bytearray(session.initial_image)
        for request in session.requests:
            if request["kind"] == "read" and request["result"] == "ok":
                self.counts["reads"] += 1
                expected = state[request["sector"] * ID_SIZE : (request["sector"] + request["count"]) * ID_SIZE]
                actual = build_image(request["runs"])
                if expected != actual and request.get("is_concurrent"):
                    overlapping = [
                        write
                        for write in session.writes
                        if write["start"] <= request["end"] and write["end"] >= request["start"]
                    ]
                    with memoryview(expected).cast("I") as expected_ids:
                        for index, write_id in enumerate(memoryview(actual).cast("I")):
                            if write_id != expected_ids[index] and any(
                                write["write_id"] == write_id
                                and 0 <= request["sector"] + index - write["sector"] < write["count"]
                                for write in overlapping
                            ):
                                expected_ids[index] = write_id
                if expected != actual:
                    self.add_violation(
                        "wrong_read",
                        f"session={session.id} time={request['start']}: "
                        f"{describe_difference(expected, actual, request['sector'])}",
                    )
            elif request["kind"] not in ("read", "flush"):
                apply_write(state, request)

    def check_contents(self):
        """Follows each disk's content through wakes, snapshots, forks, restores and resizes."""
        current, sizes, snapshots, wake_ends, observed_snapshots = {}, {}, {}, {}, set()
        for event in self.events:
            event_type, disk = event["type"], event.get("disk")
            if any(write_id == CORRUPT_ID for write_id, _ in event.get("runs") or []):
                self.add_violation("corrupt_data", f"{event_type} at time={event['end']} has bytes that nobody wrote")
            if event_type == "create":
                image = build_image(event["runs"])
                sizes[disk] = len(image) // ID_SIZE * SECTOR_SIZE
                current[disk] = Version(sizes[disk], image)
            elif event_type in ("fork", "restore"):
                current[disk], sizes[disk] = snapshots[event["snapshot"]]
                observed_snapshots.add(event["snapshot"])
            elif event_type == "resize":
                sizes[disk] = event["size"]
            elif event_type == "wake":
                wake_ends.setdefault(disk, event["end"])
            elif event_type == "snapshot":
                source = current[disk]
                if isinstance(source, Session):
                    is_relaxed = self.may_be_taken_over(source, event["start"], event["end"])
                    minimum = max(
                        self.count_durable_writes(source, event["start"]),
                        0 if is_relaxed else source.count_completed_writes(event["start"]),
                    )
                    maximum = sum(write["start"] <= event["end"] for write in source.writes)
                    self.counts["snapshots_during_takeover"] += is_relaxed
                    source = Version(
                        sizes[disk],
                        None,
                        source,
                        minimum,
                        source.count_flushed_writes(event["start"]),
                        maximum,
                        event["start"],
                        event["end"],
                    )
                    if (
                        self.is_guest_running(source.session, event["end"])
                        and not self.is_superseded(source.session, event["end"])
                        or not self.may_be_discarded(source.session, event["end"])
                    ):
                        source.claims.append(
                            (
                                source.session.count_completed_writes(event["start"]),
                                "completed_write_lost_in_takeover",
                                event["source"],
                            )
                        )
                snapshots[event["snapshot"]] = (source, sizes[disk])
                self.counts[f"{event['source']}s_taken"] += 1
            elif event_type == "snapshot_image":
                self.observe_sized_version(
                    *snapshots[event["snapshot"]],
                    build_image(event["runs"]),
                    f"snapshot={event['snapshot']} disk={disk}",
                )
                observed_snapshots.add(event["snapshot"])
            elif event_type == "open":
                session, source, first_wake_end = self.sessions[event["session"]], current[disk], wake_ends.pop(disk)
                if isinstance(source, Session):
                    maximum = sum(write["start"] <= first_wake_end for write in source.writes)
                    minimum = max(
                        self.count_durable_writes(source, session.wake["end"]), source.count_flushed_writes(math.inf)
                    )
                    source = Version(
                        sizes[disk],
                        None,
                        source,
                        minimum,
                        source.count_flushed_writes(math.inf),
                        maximum,
                        session.wake["start"],
                        session.wake["end"],
                    )
                    source.claims = self.list_release_claims(source.session, session.wake)
                if event["runs"] is None:
                    assert source.minimum == source.maximum, (
                        f"session={session.id} skipped its read of undetermined content"
                    )
                    session.initial_image = resize_image(source.session.initial_image, sizes[disk])
                    for write in source.session.writes[: source.minimum]:
                        apply_write(session.initial_image, write)
                else:
                    session.initial_image = build_image(event["runs"])
                    self.observe_sized_version(
                        source,
                        sizes[disk],
                        session.initial_image,
                        f"wake session={session.id} disk={disk} time={event['end']}",
                    )
                    self.counts["reopened_images"] += 1
                current[disk] = session
                self.check_reads(session)
        named_snapshots = {event["snapshot"] for event in self.by_type["snapshot"] if event["source"] == "snapshot"}
        self.counts["snapshots_checked"] = len(observed_snapshots & named_snapshots)
        for session in self.sessions.values():
            for earlier, earlier_prefixes, earlier_label in session.published_prefixes:
                for later, later_prefixes, later_label in session.published_prefixes:
                    if earlier.end < later.start and earlier_prefixes[0] > later_prefixes[-1]:
                        self.add_violation("generation_regressed", f"{later_label} is older than {earlier_label}")

    def observe_sized_version(self, version, size, image, label):
        """Observes version on a disk that has since grown to size, where the added sectors must be zeros."""
        length = version.size // SECTOR_SIZE * ID_SIZE
        if len(image) != size // SECTOR_SIZE * ID_SIZE or any(image[length:]):
            return self.add_violation(
                "wrong_size",
                f"{label}: size={len(image) // ID_SIZE * SECTOR_SIZE} expected={size}, or added sectors are not zeros",
            )
        self.observe_version(version, image[:length], label)

    def check_fencing(self):
        for session in self.sessions.values():
            fences = [
                event
                for event_type in ("wake", "sleep", "restore")
                for event in self.by_type[event_type]
                if event["disk"] == session.disk and event["start"] > session.wake["end"]
            ]
            fence = min(fences, key=lambda event: event["end"], default={"end": math.inf})
            stale_read = next(
                (
                    request
                    for request in session.requests
                    if request["kind"] == "read" and request["result"] == "ok" and request["start"] > fence["end"]
                ),
                None,
            )
            if stale_read:
                self.add_violation(
                    "zombie_read",
                    f"session={session.id}: read at time={stale_read['start']} succeeded after time={fence['end']}",
                )
            for flush in session.flushes:
                self.counts["acknowledged_flushes"] += flush["result"] == "ok"
                if session.wake["is_file"]:
                    self.counts[
                        "flushes_on_write_through_files"
                        if session.wake["is_write_through"]
                        else "flushes_on_write_cache_files"
                    ] += flush["result"] == "ok"
                if flush["start"] > fence["end"]:
                    self.counts["zombie_flushes"] += 1
                    if flush["result"].startswith("errno"):
                        self.counts["zombie_flushes_answered_with_error"] += 1
                        self.counts["zombie_empty_flushes_answered_with_error"] += session.count_flushed_writes(
                            flush["start"]
                        ) == len(session.writes)
                    if flush["result"] == "ok":
                        self.add_violation(
                            "zombie_flush",
                            f"session={session.id} on {session.host}: flush at time={flush['start']} "
                            f"succeeded after the {fence['type']} that returned at time={fence['end']}",
                        )

    def is_file_revoked(self, session, time):
        """Returns whether a kill or a drain may have ended a file by time. A restart with its journal must not."""
        events = [
            fault
            for fault in self.by_type["fault"]
            if fault.get("is_disconnecting") and fault["kind"] != "drain" and not is_resumable_fault(fault)
        ]
        events += [event for event in self.by_type["termination"] if event["exit_status"] not in (0, 1)]
        # A plain drain ends only a file that is not open.
        success_times = [request["end"] for request in session.requests if request["result"] == "ok"]
        closed_at = max(
            (event["end"] for event in self.by_type["client_disconnect"] if event["session"] == session.id), default=0
        )
        opened_at = min((end for end in success_times if end > closed_at), default=math.inf)
        events += [
            drain
            for drain in self.by_type["drain"]
            if drain["is_discarding"] or drain["start"] < opened_at and drain["end"] > closed_at
        ]
        return any(
            event["host"] == session.host and event["start"] <= time and event["end"] >= session.wake["start"]
            for event in events
        )

    def explain_failure(self, session, time, is_disconnection):
        """Returns the documented cause of a guest's error or disconnection at time, or None."""
        calls = [call for call in self.calls[session.disk] if call["start"] < time]
        endings = [
            call
            for call in calls
            if call["operation"] in ("wake", "sleep")
            and call["start"] > session.wake["end"]
            and call["outcome"] not in ("unflushed_writes", "busy")
        ]
        if any(call["outcome"] in ("ok", *INDETERMINATE_OUTCOMES) or call["operation"] == "sleep" for call in endings):
            return "wake_or_sleep"
        if session.wake["is_file"] and self.is_file_revoked(session, time):
            return "kill_or_discarding_drain"
        if is_disconnection and any(
            fault["host"] == session.host
            and fault.get("is_disconnecting")
            and fault["start"] <= time
            and fault["end"] >= max(session.wake["start"], time - 5)
            for fault in self.by_type["fault"]
        ):
            return "kill_restart_or_drain"
        if self.get_takeovers(session, time):
            if any(
                call["operation"] == "restore" and call["outcome"] != "conflict" and call["start"] > session.wake["end"]
                for call in calls
            ):
                return "restore_during_takeover"
            if self.configuration.get("profile") == "extreme":
                return "reattach_timeout"
        if any(call["outcome"] != "held_elsewhere" for call in endings):
            return "failed_wake"
        return None

    def check_availability(self):
        for session in self.sessions.values():
            error = min(
                (request for request in session.requests if request["result"].startswith("errno")),
                key=lambda request: request["end"],
                default=None,
            )
            disconnections = [event for event in self.by_type["disconnect"] if event["session"] == session.id]
            for event in [*filter(None, [error]), *disconnections]:
                label = event.get("result", "disconnect")
                cause = self.explain_failure(session, event["end"], event is not error)
                self.counts[f"guest {label}: {cause}"] += 1
                if cause == "failed_wake":
                    self.add_violation(
                        "failed_wake_ended_guest",
                        f"session={session.id} disk={self.names[session.disk]} on {session.host}: {label} at time={event['end']}",
                    )
                if cause is None:
                    self.add_violation(
                        "unexplained_guest_error",
                        f"session={session.id} disk={self.names[session.disk]} on {session.host}: {label} at time={event['end']}",
                    )
        for call in self.by_type["api"]:
            self.counts[f"api {call['operation']}: {call['outcome']}"] += 1
            if call["outcome"] in UNEXPECTED_OUTCOMES:
                self.add_violation("unexpected_api_error", json.dumps(call))
        for event in (
            self.by_type["panic"]
            + self.by_type["unexpected_exit"]
            + self.by_type["incomplete"]
            + self.by_type["secret_in_log"]
        ):
            self.add_violation(event["type"], json.dumps(event))
        for event in self.by_type["gc"] + self.by_type["fsck"]:
            if event.get("is_busy"):
                self.counts[f"busy fsck: {event['outcome']}"] += 1
                for error in event["report"].get("problems", []):
                    # fsck must report an emptied or silent log store or log server.
                    cause = "zone" if "log store" in error else "server_" if "server group" in error else None
                    if not cause or not any(
                        cause in fault["kind"] and fault["start"] < event["end"] for fault in self.by_type["fault"]
                    ):
                        self.add_violation(
                            "fsck_changes_too_fast" if "too fast" in error else "busy_fsck_error",
                            f"host={event['host']} time={event['start']}..{event['end']}: {error}",
                        )
            elif event["report"].get("error_count") or event["type"] == "fsck" and event["outcome"] != "ok":
                self.add_violation(f"{event['type']}_error", json.dumps(event))
        for event in self.by_type["termination"]:
            self.counts[f"exit status {event['exit_status']}"] += 1
            if event["exit_status"] not in (0, 1, -9):
                self.add_violation("termination_failed", json.dumps(event))

    def check_undeletions(self) -> None:
        for event in self.by_type["undelete"]:
            self.counts[f"undelete racing {event['race']}: {event['outcome']}"] += 1
            is_retained = event["race"] != "purge" and event["end"] - event["start"] < event["retention"]
            if event["outcome"] == "ok" and event["purge_outcome"] == "ok":
                self.add_violation("purged_disk_undeleted", json.dumps(event))
            elif event["outcome"] != "ok" and is_retained or not event["is_same_disk"]:
                self.add_violation("retained_disk_lost", json.dumps(event))

    def check_liveness(self) -> None:
        for event in self.by_type["liveness"]:
            if not event["is_flushed"] or event["seconds"] > LIVENESS_TIMEOUT:
                self.add_violation("not_live", json.dumps(event))
        if (stall := self.measure_stalls()["longest_after_fault"])["seconds"] > LIVENESS_TIMEOUT:
            self.add_violation("stall_after_fault", json.dumps(stall))
        for event in self.by_type["garbage"] + self.by_type["unusable_log_stores"]:
            if event["remaining"]:
                self.add_violation(
                    event["type"],
                    f"{len(event['remaining'])} remain after {event['end'] - event['start']:.0f} s: {event['remaining'][:5]}",
                )

    def check_finalization(self):
        for event in self.by_type["finalize"]:
            self.counts[f"finalize beside {len(event['old_hosts'])} old hosts: {event['outcome']}"] += 1
            if event["outcome"] == "ok" and event["old_hosts"]:
                self.add_violation("finalized_beside_old_release", json.dumps(event))
        for event in self.by_type["old_release_start"]:
            self.counts["old_release_starts"] += 1
            if event["exit_status"] != 1 or event["was_ready"] or not event["names_format"]:
                self.add_violation("old_release_not_refused", json.dumps(event))

    def check_backups(self):
        """Each restore point must equal its source snapshot, and have the writes that completed before its `backup run`."""
        source_digests = collections.defaultdict(set)
        for event in self.by_type["backup_snapshot"]:
            source_digests[event["id"], event["time"]].add(event["sha256"])
        compared_points = set()
        for event in self.by_type["restore_point"]:
            key, label = (
                (event["id"], event["point"]["started_at"]),
                f"restore point {event['point']} of name={event['name']} id={event['id']} at time={event['end']}",
            )
            self.counts["restores_of_restore_points"] += 1
            compared_points |= {key} if key in source_digests else set()
            if key in source_digests and event["sha256"] not in source_digests[key] or event["point"]["damaged"]:
                self.add_violation("restore_point_differs", label)
            self.check_backup_content(event, label)
        self.counts["restore_points_compared"] = len(compared_points)
        for event in self.by_type["restored_snapshot_list"]:
            if sorted(event["actual"]) != sorted(event["expected"]):
                self.add_violation("wrong_restored_snapshots", json.dumps(event))
        source_runs = {event["snapshot"]: event["runs"] for event in self.by_type["snapshot_image"]}
        for event in (event for event in self.by_type["restored_snapshot"] if event["snapshot"] in source_runs):
            self.counts["restored_snapshots_compared"] += 1
            if event["runs"] != source_runs[event["snapshot"]]:
                self.add_violation("restored_snapshot_differs", f"snapshot={event['snapshot']} time={event['end']}")
        for event in self.by_type["backup_run"]:
            self.counts[f"backup run: {event['outcome']}"] += 1
        for event in self.by_type["backup_command"] + self.by_type["backup_error"]:
            if (
                event["outcome"] in UNEXPECTED_OUTCOMES
                or event["type"] == "backup_command"
                and event["outcome"] != "ok"
            ):
                self.add_violation("backup_failed", json.dumps(event))

    def check_backup_content(self, event, label):
        """Checks a restore point against its guest's writes, if only that guest changed the disk meanwhile."""
        created_at = event["point"]["started_at"] - self.configuration["wall_clock_origin"]
        start = event.get("run_start", created_at - BACKUP_SNAPSHOT_TIMEOUT)
        end = max(start, created_at + 1)
        opened = [
            opening
            for opening in self.by_type["open"]
            if opening["end"] < max(start, created_at)
            and self.sessions[opening["session"]].wake["name"] == event["name"]
        ]
        if not opened:
            return
        session = self.sessions[opened[-1]["session"]]
        if any(
            call["operation"] in ("wake", "restore", "resize", "delete")
            and call["start"] < end
            and call["end"] > session.wake["end"]
            for call in self.calls[session.disk]
        ):
            return
        # A pass owes nothing to a disk that is deleted before its job runs.
        if any(call["operation"] == "delete" and call["start"] < event["end"] for call in self.calls[session.disk]):
            start = min(start, created_at - BACKUP_SNAPSHOT_TIMEOUT)
        flushed_count = session.count_flushed_writes(start)
        minimum = (
            flushed_count if self.may_be_taken_over(session, start, end) else session.count_completed_writes(start)
        )
        version = Version(
            opened[-1]["size"],
            None,
            session,
            minimum,
            flushed_count,
            sum(write["start"] <= event["end"] for write in session.writes),
            start,
            end,
        )
        self.counts["restore_points_checked_against_writes"] += 1
        self.counts["restore_points_checked_against_backup_run"] += "run_start" in event
        self.observe_version(version, build_image(event["runs"]), label)

    def check_resumptions(self):
        """After a restart, or a crash with intact journals, a guest must reconnect unless a request ended its attachment."""
        for fault in filter(is_resumable_fault, self.by_type["fault"]):
            for event in self.by_type["disconnect"]:
                session, deadline = self.sessions[event["session"]], fault["end"] + RECONNECT_TIMEOUT
                if session.host != fault["host"] or not fault["start"] <= event["end"] <= fault["end"]:
                    continue
                is_resumed = any(
                    other["session"] == session.id and other["end"] > event["end"]
                    for other in self.by_type["reconnect"]
                )
                is_abandoned = any(
                    request["result"] == "abandoned" and request["end"] < deadline for request in session.requests
                )
                is_interrupted = any(
                    other is not fault
                    and other["host"] in (None, session.host)
                    and other["start"] < deadline
                    and other["end"] > fault["end"] - 1
                    for other in self.by_type["fault"]
                )
                self.counts[f"guests resumed after {fault['kind']}"] += is_resumed
                if not (is_resumed or is_abandoned or is_interrupted or self.explain_refusal(session, deadline)):
                    self.add_violation(
                        "not_resumed",
                        f"session={session.id} on {session.host} after {fault['kind']} at time={fault['start']}",
                    )
        sessions = {session.wake["attachment"]: session for session in self.sessions.values()}
        for event in (event for event in self.by_type["refusal"] if event["attachment"] in sessions):
            cause = self.explain_refusal(sessions[event["attachment"]], event["end"])
            self.counts[f"refused resumptions: {cause}"] += 1
            if not cause:
                self.add_violation("unexplained_refusal", json.dumps(event))

    def explain_refusal(self, session, time):
        """Returns the documented cause for which no process may resume session's guest at time, or None."""
        if self.is_journal_lost(session, time):
            return "lost_journal"
        for event in self.by_type["drain"]:
            is_concurrent = event["start"] < time and event["end"] > session.wake["start"]
            if event["host"] == session.host and is_concurrent and may_end_attachment(event, session):
                return "drain"
        return self.explain_failure(session, time, False)

    def measure_stalls(self):
        """Returns the longest request, and the longest part of one after the last fault of its host or the store."""
        longest = longest_after_fault = {"seconds": 0}
        for session in self.sessions.values():
            faults = [fault for fault in self.by_type["fault"] if fault["host"] in (None, session.host)]
            for request in session.requests:
                seconds = request["end"] - request["start"]
                if request["result"] != "abandoned" and seconds > 1:
                    overlapping = [
                        fault for fault in faults if fault["start"] < request["end"] and fault["end"] > request["start"]
                    ]
                    fault_end = max([request["start"], *(fault["end"] for fault in overlapping)])
                    details = {
                        "session": session.id,
                        "host": session.host,
                        "kind": request["kind"],
                        "result": request["result"],
                        "start": request["start"],
                        "faults": [fault["kind"] for fault in overlapping],
                    }
                    longest = max(longest, details | {"seconds": round(seconds, 1)}, key=lambda stall: stall["seconds"])
                    longest_after_fault = max(
                        longest_after_fault,
                        details | {"seconds": round(request["end"] - fault_end, 1)},
                        key=lambda stall: stall["seconds"],
                    )
        return {"longest": longest, "longest_after_fault": longest_after_fault}


def check_history(events):
    checker = Checker(events)
    checker.check_contents()
    checker.check_fencing()
    checker.check_backups()
    checker.check_finalization()
    checker.check_availability()
    checker.check_resumptions()
    checker.check_undeletions()
    checker.check_liveness()
    checker.check_content_versions()
    checker.check_descriptions()
    checker.check_upgrades()
    checker.check_refusals()
    checker.check_reports()
    checker.check_unflushed_refusals()
    checker.check_takeover_causes()
    checker.check_key_errors()
    counts, by_type = checker.counts, checker.by_type
    counts.update(
        {
            event_type: len(by_type[event_type])
            for event_type in (
                "wake",
                "fork",
                "restore",
                "resize",
                "delete",
                "reconnect",
                "takeover",
                "zone_erasure",
                "orphaned_fork",
                "liveness",
                "recorder_stall",
            )
        }
    )
    counts.update(f"drain {event['variant']}: {event['outcome']}" for event in by_type["drain"])
    counts["discarding_sleeps"] = sum(event["is_discarding"] for event in by_type["sleep"])
    counts["imports"] = sum(event["source"] == "import" for event in by_type["create"])
    counts["writes_above_16_mib"] = sum(
        event["kind"] == "write" and event["count"] > 32768 for event in by_type["request"]
    )
    for session in checker.sessions.values():
        if session.wake["is_scattered"]:
            bursts = itertools.groupby(
                (request for request in session.requests if request["kind"] != "read"),
                lambda request: request["kind"] == "flush",
            )
            counts["bursts_above_spill_limit"] += sum(
                sum(write["count"] for write in burst) > SPILL_EXTENT_COUNT for _, burst in bursts
            )
        for takeover in checker.get_takeovers(session, math.inf):
            if takeover["start"] > session.wake["end"] and not checker.may_be_taken_over(
                session, math.inf, takeover["end"]
            ):
                counts["reattachments"] += 1
                flushed_count = session.count_flushed_writes(takeover["start"])
                counts["reattachments_with_unflushed_large_write"] += any(
                    write["count"] > 32768 and write["kind"] == "write" and write["start"] < takeover["end"]
                    for write in session.writes[flushed_count:]
                )
    for event in by_type["metrics"]:
        counts.update(event["totals"])
    counts["repack_requests"] = sum(event["repack_count"] for event in by_type["relay"])
    return {
        "configuration": checker.configuration,
        "violations": checker.violations,
        "counts": dict(sorted(counts.items())),
        "faults": dict(collections.Counter(fault["kind"] for fault in by_type["fault"])),
        "stalls": checker.measure_stalls(),
    }


def print_report(report):
    """Prints the violations and the summary line. Returns the exit status."""
    kind_counts = collections.Counter()
    for violation in report["violations"]:
        kind_counts[violation["kind"]] += 1
        if kind_counts[violation["kind"]] <= 4:
            print(f"VIOLATION {violation['kind']}: {violation['message'][-1500:]}")
    print(f"Violations by kind: {dict(kind_counts)}")
    counts, configuration, doctored = (
        collections.Counter(report["counts"]),
        report["configuration"],
        report.get("doctored_histories", {}),
    )
    is_passed = not report["violations"] and "accepted" not in doctored.values() and counts["acknowledged_flushes"] > 0
    print(
        f"{'PASS' if is_passed else 'FAIL'} seed={configuration.get('seed')} store={configuration.get('store')} "
        f"profile={configuration.get('profile')} violations={len(report['violations'])} faults={sum(report['faults'].values())} "
        + " ".join(
            f"{name}={counts[name]}"
            for name in ("acknowledged_flushes", "zombie_flushes", "reopened_images", "snapshots_checked")
        )
        + f" longest_stall={report['stalls']['longest']['seconds']}s"
        + f" doctored_rejected={list(doctored.values()).count('rejected')}/{len(doctored)}"
    )
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(print_report(check_history(load_history(sys.argv[1]))))
