"""Verifies that the checker rejects handwritten and doctored histories. Usage: self_test.py [HISTORY_FILE]"""

import itertools
import sys

import checker
import exemption_cases


def encode_runs(image):
    return [[write_id, len(list(group))] for write_id, group in itertools.groupby(memoryview(image).cast("I").tolist())]


def build_doctored_runs(session, writes, size):
    image = checker.resize_image(session.initial_image, size)
    for write in writes:
        checker.apply_write(image, write)
    return encode_runs(image)


def iterate_reopenings(model):
    """Yields (previous session, open event) for consecutive sessions of one disk."""
    previous = {}
    for event in model.events:
        if event["type"] == "restore":
            previous.pop(event["disk"], None)
        elif event["type"] == "open":
            if event["disk"] in previous and event["runs"]:
                yield previous[event["disk"]], event
            previous[event["disk"]] = model.sessions[event["session"]]


def iterate_mutations(model):
    """Yields (name, expected violation kind, original event, changed fields)."""
    for session, event in iterate_reopenings(model):
        writes, flushed_count = session.writes, session.count_flushed_writes(float("inf"))
        if flushed_count >= 2 and writes[flushed_count - 1]["kind"] == "write":
            last = writes[flushed_count - 1]
            yield (
                "lost_write_through" if session.wake["is_write_through"] else "lost_flush",
                "lost_flush",
                event,
                lambda: {"runs": build_doctored_runs(session, writes[: flushed_count - 1], event["size"])},
            )
            if session.is_divisible(last) and last["count"] > 1:
                torn_writes = [*writes[: flushed_count - 1], last | {"count": last["count"] - 1}]
                yield (
                    "lost_extent",
                    "lost_flush",
                    event,
                    lambda: {"runs": build_doctored_runs(session, torn_writes, event["size"])},
                )
            elif last["count"] > 1:
                torn_writes = [*writes[: flushed_count - 1], last | {"count": last["count"] - 1}]
                yield (
                    "mixed_flush",
                    "mixed_generation",
                    event,
                    lambda: {"runs": build_doctored_runs(session, torn_writes, event["size"])},
                )
        for prefix in range(flushed_count + 1, len(writes) - 1):
            if (
                writes[prefix - 1]["kind"] == writes[prefix]["kind"] == "write"
                and not model.is_generation_boundary(session, prefix)
                and prefix > model.count_durable_writes(session, event["end"])
                and writes[prefix]["end"] < model.sessions[event["session"]].wake["start"]
            ):
                yield (
                    "unflushed_prefix",
                    "partial_flush",
                    event,
                    lambda: {"runs": build_doctored_runs(session, writes[:prefix], event["size"])},
                )
                break
        wake_end = model.sessions[event["session"]].wake["end"]
        # A sleep succeeds after a takeover without having been asked to discard writes.
        discards = [
            call
            for call in model.calls[session.disk]
            if (call["body"] or {}).get("request", {}).get("discard_unflushed")
            and session.wake["end"] < call["start"] < wake_end
        ]
        sleeps = [
            sleep
            for sleep in model.by_type["sleep"]
            if sleep["disk"] == session.disk and discards and sleep["start"] <= discards[0]["start"] <= sleep["end"]
        ]
        has_discarding_drain = any(
            drain["is_discarding"] and drain["host"] == session.host for drain in model.by_type["drain"]
        )
        if (
            len(discards) == len(sleeps) == 1
            and not has_discarding_drain
            and not model.may_be_discarded(session, discards[0]["start"] - 1e-6)
            and any(
                prefixes[-1] < session.count_completed_writes(sleeps[0]["start"])
                for _, prefixes, label in session.published_prefixes
                if label.startswith(f"wake session={event['session']} ")
            )
        ):
            yield (
                "silent_discard",
                "completed_write_lost_in_takeover",
                discards[0],
                lambda: {"body": discards[0]["body"] | {"request": {}}},
            )
        for flush in session.flushes:
            if flush["start"] > wake_end and flush["kind"] == "flush":
                yield "zombie_success", "zombie_flush", flush, lambda: {"result": "ok"}
    for fault in (fault for fault in model.by_type["fault"] if fault.get("keeps_journals")):
        for event in model.by_type["reconnect"]:
            session = model.sessions[event["session"]]
            if session.host != fault["host"] or not session.wake["end"] < fault["start"] < event["end"] - 0.5:
                continue
            yield "lost_journal", "continued_without_journal", fault, lambda: {"keeps_journals": False}
            if not model.explain_refusal(session, event["end"]):
                refusal = {"type": "refusal", "attachment": session.wake["attachment"]}
                yield "refused_guest", "unexplained_refusal", event, lambda: refusal
    source_times = {(event["id"], event["time"]) for event in model.by_type["backup_snapshot"]}
    for event in model.by_type["restore_point"]:
        if (event["id"], event["point"]["started_at"]) in source_times:
            yield "changed_restore_point", "restore_point_differs", event, lambda: {"sha256": "0" * 64}
    snapshot_images = {event["snapshot"]: event for event in reversed(model.by_type["snapshot_image"])}
    reused_snapshots = {event["snapshot"] for event in model.by_type["fork"] + model.by_type["restore"]}
    for session in model.sessions.values():
        for version, prefixes, label in session.published_prefixes:
            if (
                label.startswith("snapshot=")
                and version.flushed_minimum < version.minimum
                and session.writes[version.minimum - 1]["kind"] == "write"
            ):
                event = snapshot_images[int(label.split()[0].split("=")[1])]
                if event["snapshot"] not in reused_snapshots:
                    yield (
                        "stale_snapshot",
                        "lost_completed_write",
                        event,
                        lambda: {
                            "runs": build_doctored_runs(session, session.writes[: version.minimum - 1], version.size)
                        },
                    )
        for request in session.requests:
            if request["runs"] and request["runs"][0][0] and not request.get("is_concurrent") and session.initial_image:
                yield "zeros_read", "wrong_read", request, lambda: {"runs": [[0, request["count"]]]}


def check_doctored_histories(events, original_report):
    """Returns "rejected" or "accepted" for each handwritten case, and each kind of mutation that the history allows."""
    model, results = checker.Checker(events), exemption_cases.check_cases()
    model.check_contents()
    for name, expected_kind, original, build_fields in iterate_mutations(model):
        if name not in results:
            doctored = checker.Checker([event | build_fields() if event is original else event for event in events])
            doctored.check_contents()
            doctored.check_fencing()
            doctored.check_backups()
            doctored.check_resumptions()
            doctored.check_reports()
            # The state after a torn write can equal a part of the next one, which no call has cut.
            expected_kinds = (expected_kind, "partial_flush") if name == "lost_extent" else (expected_kind,)
            is_rejected = any(
                violation["kind"] in expected_kinds and violation not in original_report["violations"]
                for violation in doctored.violations
            )
            results[name] = "rejected" if is_rejected else "accepted"
    return results


if __name__ == "__main__":
    history = checker.load_history(sys.argv[1]) if sys.argv[1:] else []
    outcomes = check_doctored_histories(history, checker.check_history(history))
    print(outcomes)
    sys.exit("accepted" in outcomes.values())
