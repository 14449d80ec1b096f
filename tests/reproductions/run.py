#!/usr/bin/python3
"""Runs the reproduction scripts of manifest.txt. Those of open bugs are expected to fail. See docs/internals/testing.md."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from functools import partial
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
MANIFEST_PATH = SCRIPT_DIRECTORY / "manifest.txt"
ENTRY_PATTERN = re.compile(r"(K\d+) (open|fixed) (\d+) (\S+\.py)( intermittent)?( network)?")
DEFAULT_PATHS = {
    "WAKEDISK_BINARY": "target/release/wakedisk",
    "WAKEDISK_SIM_BINARY": "target/release/wakedisk-sim",
    "WAKEDISK_GUEST_DIR": "target/guest",
    "WAKEDISK_PACKAGING_DIR": "packaging",
    "WAKEDISK_CONTROL_PLANE": "examples/control_plane.py",
}
# The shell stays PID 1 and reaps orphans. When it exits, the kernel removes the namespaces' processes and mounts.
# A killed daemon leaves its write journals in /dev/shm.
INIT_SCRIPT = '[[ $TMPDIR == /dev/shm/* ]] || mount -t tmpfs tmpfs /dev/shm; "$@"; exit $?'
NAMESPACE_COMMAND = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", INIT_SCRIPT, "init"]
LOOPBACK_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "loopback"]
TIMEOUT_EXIT_STATUS = 124
# The scripts mostly wait for timeouts.
MIN_JOB_COUNT = 2
# More skipped scripts than both limits indicate a broken set-up. Fewer may have missed their timing.
MAX_SKIPPED_FRACTION = 0.5
MAX_SKIPPED_COUNT = 2


class Outcome(Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    EXPECTED_FAILURE = "expected failure"
    UNEXPECTED_PASS = "UNEXPECTED PASS"
    SKIPPED = "SKIPPED"


@dataclass(frozen=True)
class Entry:
    bug_id: str
    state: str
    duration_seconds: int
    script: str
    is_intermittent: bool
    needs_network: bool


def read_manifest() -> list[Entry]:
    entries = []
    for line in MANIFEST_PATH.read_text().splitlines():
        if not line or line.startswith("#"):
            continue
        match = ENTRY_PATTERN.fullmatch(line)
        if not match or not (SCRIPT_DIRECTORY / match[4]).is_file():
            sys.exit(f"error: {MANIFEST_PATH}: invalid entry or missing script: {line!r}")
        entries.append(Entry(match[1], match[2], int(match[3]), match[4], bool(match[5]), bool(match[6])))
    return entries


def write_state(entries: list[Entry], state: str) -> None:
    text = MANIFEST_PATH.read_text()
    for entry in entries:
        suffix = f" {entry.duration_seconds} {entry.script}"
        text = text.replace(entry.state + suffix, state + suffix)
    MANIFEST_PATH.write_text(text)


def select_quickest_entries(entries: list[Entry]) -> list[Entry]:
    """Returns each bug's quickest entry, preferring those that are not intermittent and need no network."""
    entries_by_bug: dict[str, Entry] = {}
    for entry in sorted(
        entries, key=lambda entry: (entry.is_intermittent, entry.needs_network, entry.duration_seconds)
    ):
        entries_by_bug.setdefault(entry.bug_id, entry)
    return list(entries_by_bug.values())


def classify_result(exit_status: int, output: str, is_failure_expected: bool) -> tuple[Outcome, str]:
    """Returns the outcome and its cause. `exit_status` counts only if the last line of `output` agrees with it."""
    last_line = output.strip().rpartition("\n")[2]
    if exit_status == TIMEOUT_EXIT_STATUS:
        return Outcome.SKIPPED, "exceeded --timeout"
    if "Traceback (most recent call last)" in output:
        return Outcome.SKIPPED, f"traceback, then {last_line}"
    if exit_status == 0 and last_line.startswith(("OK: ", "PASS: ")):
        return Outcome.UNEXPECTED_PASS if is_failure_expected else Outcome.PASSED, last_line
    if exit_status == 1 and last_line.startswith(("BUG: ", "FAIL: ")):
        return Outcome.EXPECTED_FAILURE if is_failure_expected else Outcome.FAILED, last_line
    return Outcome.SKIPPED, f"no verdict, exit_status={exit_status}: {last_line}"


def run_script(entry: Entry, is_control: bool, timeout_seconds: int, log_directory: Path) -> Outcome:
    log_path = log_directory / f"{entry.script.replace('/', '-')}{'.control' * is_control}.log"
    command = NAMESPACE_COMMAND + ([] if entry.needs_network else LOOPBACK_COMMAND)
    # SIGINT runs the script's `finally` blocks, which thaw the filesystems that it froze.
    command += ["timeout", "--foreground", "--signal=INT", "--kill-after=30", str(timeout_seconds)]
    command += [sys.executable, "-B", "-u", str(SCRIPT_DIRECTORY / entry.script), *["--control"] * is_control]
    default_environment = {name: str(PROJECT_DIRECTORY / path) for name, path in DEFAULT_PATHS.items()}
    start_time = time.monotonic()
    with log_path.open("w") as log, tempfile.TemporaryDirectory(prefix="") as temporary_directory:
        os.chmod(temporary_directory, 0o755)
        environment = {**default_environment, **os.environ, "TMPDIR": temporary_directory}
        environment["PATH"] += f":{PROJECT_DIRECTORY}/target/tools/bin"
        exit_status = subprocess.call(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    is_failure_expected = entry.state == "open" and not is_control
    outcome, cause = classify_result(exit_status, log_path.read_text(errors="replace"), is_failure_expected)
    elapsed_seconds = time.monotonic() - start_time
    sys.stdout.write(f"{outcome.value:16} {entry.bug_id} {entry.script} ({elapsed_seconds:.0f} s): {cause[:200]}\n")
    sys.stdout.flush()
    return outcome


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="*", help="bug ids or scripts, as in the manifest; all by default")
    parser.add_argument("--fixed", action="store_true", help="run the scripts of fixed bugs, which must pass")
    parser.add_argument("--control", action="store_true", help="leave each trigger out; the scripts must pass")
    parser.add_argument("--quick", action="store_true", help="run only the quickest reliable script of each bug")
    parser.add_argument("--set-state", choices=["open", "fixed"], help="change the selected entries, and run nothing")
    parser.add_argument("--jobs", type=int, default=max(MIN_JOB_COUNT, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--timeout", type=int, default=600, help="seconds for each script")
    parser.add_argument("--log-directory", type=Path, default=PROJECT_DIRECTORY / "target/reproductions")
    arguments = parser.parse_args()
    if arguments.set_state and not arguments.selectors:
        parser.error("--set-state needs bug ids or scripts")
    if min(arguments.jobs, arguments.timeout) < 1:
        parser.error("--jobs and --timeout must be at least 1")
    return arguments


def main() -> int:
    arguments, entries = parse_arguments(), read_manifest()
    if selectors := set(arguments.selectors):
        if unknown_selectors := selectors - {name for entry in entries for name in (entry.bug_id, entry.script)}:
            sys.exit(f"error: {MANIFEST_PATH} has no entry for {sorted(unknown_selectors)}")
        entries = [entry for entry in entries if selectors & {entry.bug_id, entry.script}]
    if arguments.set_state:
        write_state(entries, arguments.set_state)
        return 0

    state = "fixed" if arguments.fixed else "open"
    entries = [entry for entry in entries if entry.state == state]
    if not entries:
        if selectors:
            sys.exit(f"error: {MANIFEST_PATH} has no {state} entry for {sorted(selectors)}")
        print(f"{MANIFEST_PATH} has no {state} entry")
        return 0
    if arguments.quick:
        entries = select_quickest_entries(entries)
    must_pass = arguments.fixed or arguments.control
    if os.geteuid() != 0:
        print(f"{Outcome.SKIPPED.value}: all {len(entries)} scripts, because their namespaces need root")
        return int(must_pass)

    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    run_entry = partial(
        run_script,
        is_control=arguments.control,
        timeout_seconds=arguments.timeout,
        log_directory=arguments.log_directory,
    )
    with ThreadPoolExecutor(arguments.jobs) as executor:
        counts = Counter(executor.map(run_entry, sorted(entries, key=lambda entry: -entry.duration_seconds)))
    print(f"{len(entries)} scripts:", ", ".join(f"{counts[outcome]} {outcome.value.lower()}" for outcome in Outcome))
    if must_pass:
        return int(counts[Outcome.PASSED] < len(entries))
    if counts[Outcome.SKIPPED] > max(MAX_SKIPPED_COUNT, MAX_SKIPPED_FRACTION * len(entries)):
        sys.exit(f"error: most scripts could not run; see {arguments.log_directory}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
