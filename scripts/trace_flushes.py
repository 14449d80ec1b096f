#!/usr/bin/env python3
"""Shows where the time of a serial flush goes, from the kernel's tracepoints. It needs root and `perf`.

Run it on an otherwise idle machine while `wakedisk bench flush --disks 1` is running. It follows the wakeups backwards
from each write of the client to the one before, and so finds the critical path through all processes. The time during
which a thread polls counts as that thread's, whatever it waits for.

With `--rate`, for any other load, it sums the time of all threads of each name instead, and divides it among the flushes.
"""

import argparse
import re
import subprocess
import tempfile
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from statistics import mean

EVENTS = [
    "raw_syscalls:sys_enter",
    "raw_syscalls:sys_exit",
    "sched:sched_switch",
    "sched:sched_waking",
]
LINE_PATTERN = re.compile(r"\s*(.+?)\s+(-?\d+)\s+([\d.]+):\s+\w+:(\w+):\s+(.*)")
# x86-64
SYSCALL_NAMES = {
    **dict.fromkeys([0, 19, 45, 47], "receive"),
    **dict.fromkeys([1, 20, 44, 46], "send"),
    **dict.fromkeys([18, 328], "write"),
    **dict.fromkeys([7, 232, 281, 441], "epoll"),
    24: "yield",
    75: "sync",
    202: "futex",
}
DISK_SYSCALLS = {"write", "sync"}
MIN_WRITE_SIZE = 16 << 10


@dataclass
class Event:
    time: float
    # What the thread does from then on: a system call, "compute", "asleep", "preempted" or "woken".
    state: str
    syscall: str
    waker_id: int = 0

    def get_stage(self) -> str:
        is_disk = self.syscall in DISK_SYSCALLS
        if self.state == "woken":
            return "wakeup after I/O" if is_disk else "wakeup"
        if self.state == "asleep" and is_disk:
            return f"device {self.syscall}"
        return self.state


@dataclass
class Thread:
    name: str = "?"
    syscall: str = ""
    events: list[Event] = field(default_factory=list)


class Trace:
    def __init__(self, text: str, client_name: str) -> None:
        self.client_name = client_name
        self.threads: dict[int, Thread] = defaultdict(Thread)
        self.writes: list[tuple[float, int]] = []
        self.counts: Counter[str] = Counter()
        for match in filter(None, map(LINE_PATTERN.match, text.splitlines())):
            name, thread_id, time, kind, details = match.groups()
            self.threads[int(thread_id)].name = name
            self.add_event(int(thread_id), float(time) * 1e6, kind, details)

    def set_state(
        self, thread_id: int, time: float, state: str = "", waker_id: int = 0
    ) -> None:
        thread = self.threads[thread_id]
        state = state or thread.syscall or "compute"
        thread.events.append(Event(time, state, thread.syscall, waker_id))

    def add_event(self, thread_id: int, time: float, kind: str, details: str) -> None:
        thread, words = self.threads[thread_id], details.split()
        values = dict(re.findall(r"(\w+)=(\S+)", details))
        if kind == "sys_enter":
            thread.syscall = SYSCALL_NAMES.get(int(words[1]), "other")
            self.counts[f"{thread.name}: system calls"] += 1
            self.set_state(thread_id, time)
        elif kind == "sys_exit":
            is_send = thread.syscall == "send" and thread.name == self.client_name
            if is_send and int(words[3]) >= MIN_WRITE_SIZE:
                self.writes.append((thread.events[-1].time, thread_id))
            thread.syscall = ""
            self.set_state(thread_id, time)
        elif kind == "sched_waking":
            self.set_state(int(values["pid"]), time, "woken", thread_id)
        else:
            is_preempted = values["prev_state"].startswith("R")
            self.counts[f"{thread.name}: sleeps"] += not is_preempted
            if not thread.events or thread.events[-1].state != "woken":
                state = "preempted" if is_preempted else "asleep"
                self.set_state(thread_id, time, state)
            self.set_state(int(values["next_pid"]), time)

    def walk_path(
        self, start: float, end: float, thread_id: int
    ) -> Iterator[tuple[str, float]]:
        """Yields the stages of the critical path that ends in `thread_id` at `end`, with their durations."""
        while end > start:
            thread = self.threads[thread_id]
            index = bisect_left(thread.events, end, key=lambda event: event.time) - 1
            if index < 0:
                return
            event = thread.events[index]
            if event.get_stage() == "wakeup" and event.waker_id > 0:
                thread_id = event.waker_id
            yield f"{thread.name}: {event.get_stage()}", end - max(event.time, start)
            end = event.time


def record_trace(seconds: float) -> str:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = f"{directory}/perf.data"
        events = " ".join(f"-e {event} --exclude-perf" for event in EVENTS)
        record = f"perf record -q -a -m 2048 {events} -o {path} sleep {seconds}"
        subprocess.run(record.split(), check=True)
        script = f"perf script -i {path} --ns -F comm,tid,time,event,trace"
        return subprocess.check_output(
            script.split(), text=True, stderr=subprocess.DEVNULL
        )


def print_table(trace: Trace) -> None:
    paths = []
    for (start, _), (end, thread_id) in pairwise(sorted(trace.writes)):
        path: dict[str, float] = defaultdict(float, total=end - start)
        for stage, duration in trace.walk_path(start, end, thread_id):
            path[stage] += duration
        paths.append(path)
    paths.sort(key=lambda path: path["total"])
    count = len(paths)
    groups = [paths[count * 2 // 5 : count * 3 // 5], paths[count * 99 // 100 :]]
    print(f"| µs, {count} flushes | Middle 20% | Slowest 1% |\n|---|---|---|")
    for stage in sorted({stage for path in paths for stage in path}):
        typical, slow = (mean(path[stage] for path in group) for group in groups)
        if typical >= 1 or slow >= 10:
            print(f"| {stage} | {typical:.0f} | {slow:.0f} |")
    print_counts(trace, count)


def print_totals(trace: Trace, flush_count: float) -> None:
    totals: dict[str, float] = defaultdict(float)
    for thread_id, thread in trace.threads.items():
        for event, next_event in pairwise(thread.events if thread_id > 0 else []):
            totals[f"{thread.name}: {event.get_stage()}"] += (
                next_event.time - event.time
            )
    print("| | µs per flush |\n|---|---|")
    for stage, total in sorted(totals.items()):
        if total >= 2 * flush_count and not stage.endswith("asleep"):
            print(f"| {stage} | {total / flush_count:.0f} |")
    print_counts(trace, flush_count)


def print_counts(trace: Trace, flush_count: float) -> None:
    for name, total in sorted(trace.counts.items()):
        if total >= flush_count / 5:
            print(f"{name} per flush: {total / flush_count:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1.0)
    parser.add_argument("--client", default="tokio-rt-worker", help="thread name")
    parser.add_argument("--rate", type=float, help="flushes per second of the load")
    args = parser.parse_args()
    trace = Trace(record_trace(args.seconds), args.client)
    if args.rate:
        print_totals(trace, args.rate * args.seconds)
    elif len(trace.writes) < 100:
        parser.exit(1, f"error: {args.client} sent {len(trace.writes)} writes\n")
    else:
        print_table(trace)


if __name__ == "__main__":
    main()
