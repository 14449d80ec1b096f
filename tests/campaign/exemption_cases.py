"""Handwritten histories on both sides of the checker's exemptions, which a random run rarely reaches.

In each, a guest on host-0 flushes write 1 at time 11, and write 2 at time 41. Write 3 completes at time 51 without a flush.
"""

import checker

RUN_END = 200


def build_event(event_type, start, end=None, **fields):
    return {"type": event_type, "start": start, "end": start + 0.5 if end is None else end, **fields}


def build_opening(session, host, start, write_id):
    """Returns the events of a wake after which the disk's only sector has write_id."""
    flags = {"is_scattered": False, "is_file": False, "is_write_through": False}
    return [
        build_event("api", start, operation="wake", disk=1, host=host, outcome="ok", body={"request": {"force": True}}),
        build_event("wake", start, disk=1, name="disk", session=session, attachment=session, host=host, **flags),
        build_event("open", start + 1, disk=1, session=session, runs=[[write_id, 1]]),
    ]


def build_history(*events):
    request = {"session": 1, "fua": False, "sector": 0, "count": 1, "result": "ok"}
    history = [
        build_event("create", 0, disk=1, name="disk", runs=[[0, 1]]),
        *build_opening(1, "host-0", 1, 0),
        *(
            build_event("request", start, kind="write", write_id=write_id, **request)
            for write_id, start in ((1, 10), (2, 40), (3, 50))
        ),
        *(build_event("request", start, kind="flush", **request) for start in (11, 41)),
        *events,
    ]
    return sorted(history, key=lambda event: event["end"])


def build_lost_write(*events):
    """Returns a history in which a forced wake at time 60 lacks write 3."""
    return build_history(*build_opening(2, "host-1", 60, 2), *events)


def build_takeover(start, is_end_logged=True):
    return build_event(
        "takeover", start, None if is_end_logged else RUN_END, host="host-0", is_end_logged=is_end_logged
    )


def build_fault(host, start):
    return build_event("fault", start, start + 4, kind="pause_short" if host else "store_outage", host=host)


def build_refusal(outcome="ok", names=(), is_discarding=False):
    """Returns a history in which host-0 refuses to resume the guest after a drain."""
    drain = build_event("drain", 60, host="host-0", outcome=outcome, names=names, is_discarding=is_discarding)
    return build_history(drain, build_event("refusal", 61, attachment=1))


def iterate_cases():
    """Yields (name, expected violation kind, a history that has it, similar histories that have no violation)."""
    pause = build_fault("host-0", 57)
    yield (
        "loss_after_unlogged_takeover",
        "completed_write_lost_without_takeover",
        build_lost_write(pause, build_takeover(15, is_end_logged=False)),
        [build_lost_write(pause, build_takeover(60, is_end_logged=False))],
    )
    yield (
        "loss_after_reattachment",
        "completed_write_lost_without_takeover",
        build_lost_write(pause, build_takeover(15)),
        [build_lost_write(pause, build_takeover(45))],
    )
    yield (
        "loss_in_forced_wake",
        "completed_write_lost_by_healthy_holder",
        build_lost_write(
            build_takeover(60), build_fault("host-0", 20), build_fault("host-2", 57), build_fault(None, 45)
        ),
        [build_lost_write(build_takeover(60), build_fault(host, 57)) for host in ("host-0", "host-1", None)],
    )
    yield (
        "refusal_after_unrelated_drain",
        "unexplained_refusal",
        build_refusal(names=["other-disk"]),
        [build_refusal(names=["disk"]), build_refusal(outcome="timeout"), build_refusal(is_discarding=True)],
    )


def list_violation_kinds(history):
    model = checker.Checker(history)
    model.check_contents()
    model.check_resumptions()
    return [violation["kind"] for violation in model.violations]


def check_cases():
    """Returns "rejected" or "accepted" for each case. Raises `AssertionError` if the checker rejects a valid history."""
    results = {}
    for name, expected_kind, invalid_history, valid_histories in iterate_cases():
        for index, history in enumerate(valid_histories):
            kinds = list_violation_kinds(history)
            assert not kinds, f"valid history {index} of case {name} has the violations {kinds}"
        results[name] = "rejected" if expected_kind in list_violation_kinds(invalid_history) else "accepted"
    return results
