#!/usr/bin/env python3
"""Runs the scripts of open bugs, which are expected to fail. See docs/internals/testing.md."""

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
from pathlib import Path

from harness import BUG_EXIT_STATUS, SKIP_EXIT_STATUS

CORE_COUNT = len(os.sched_getaffinity(0))
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
HEAVY_CORE_COUNT, HEAVY_JOB_COUNT = 4, 2
TIMEOUT_MARGIN_SECONDS, CLEANUP_TIMEOUT_SECONDS = 480, 60
SETUP_ERROR, CONTROL_FAILURE = "SET-UP ERROR", "FAILED"
# A script then has its own mounts and ports, and cannot reach the hosts of another script.
NAMESPACE_PREFIX = ["unshare", "--mount", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Script:
    """The fields after `path` come from the script's line `# requires: seconds=150 cores=8 memory_gib=4 root=1`."""

    path: Path
    seconds: int = 60
    cores: int = 1
    memory_gib: int = 1
    root: int = 0


def load_script(path: Path) -> Script:
    line = re.search(r"^# requires: (.*)", path.read_text(), re.MULTILINE)
    return Script(path, **{name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line[1] if line else "")})


def can_create_namespaces() -> bool:
    return subprocess.run([*NAMESPACE_PREFIX, "true"], stderr=subprocess.DEVNULL, check=False).returncode == 0


def find_missing_requirement(script: Script, has_namespaces: bool) -> str | None:
    if script.cores > CORE_COUNT:
        return f"requires {script.cores} cores, and this machine has {CORE_COUNT}"
    if script.memory_gib > MEMORY_GIB:
        return f"requires {script.memory_gib} GiB of memory, and this machine has {MEMORY_GIB}"
    if script.root and not has_namespaces:
        return "requires root"
    return None


def execute_command(command: list[str], timeout: float) -> tuple[int, str]:
    """Returns the exit status and the output."""
    # A pipe would stay open in any process that outlives the script.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT)
        try:
            exit_status, suffix = process.wait(timeout), ""
        except subprocess.TimeoutExpired:
            exit_status, suffix = 1, f"terminated after timeout={timeout} s\n"
            # Unlike SIGKILL, this lets the script kill its cluster.
            process.terminate()
            try:
                process.wait(CLEANUP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
        output.seek(0)
        return exit_status, output.read() + suffix


def run_script(script: Script, is_control: bool, has_namespaces: bool) -> str:
    """Prints and returns the outcome."""
    start_time = time.monotonic()
    if output := find_missing_requirement(script, has_namespaces):
        exit_status = SKIP_EXIT_STATUS
    else:
        command = [*NAMESPACE_PREFIX * has_namespaces, sys.executable, "-Bu", str(script.path)]
        exit_status, output = execute_command(
            command + ["--control"] * is_control, script.seconds + TIMEOUT_MARGIN_SECONDS
        )
    outcome = {
        BUG_EXIT_STATUS: CONTROL_FAILURE if is_control else "expected failure",
        0: "passed" if is_control else "UNEXPECTED PASS",
        SKIP_EXIT_STATUS: "skipped",
    }.get(exit_status, SETUP_ERROR)
    lines = output.strip().splitlines()[-40 if outcome == SETUP_ERROR else -1 :]
    details = "\n    ".join(line[:600] for line in lines)
    print(f"{outcome}: {script.path.name} ({time.monotonic() - start_time:.0f} s): {details}\n", end="", flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, help="by default, every k*.py of this directory")
    parser.add_argument("--control", action="store_true", help="omit each trigger; the scripts must then pass")
    parser.add_argument("--jobs", type=int, default=max(3, CORE_COUNT // 3), help="light scripts that run at once")
    parser.add_argument("--no-retry", action="store_true", help="do not repeat a script after a set-up error")
    arguments = parser.parse_args()
    paths = arguments.scripts or sorted(Path(__file__).parent.glob("k*.py"))
    scripts, has_namespaces = (
        sorted(map(load_script, paths), key=lambda script: -script.seconds),
        can_create_namespaces(),
    )

    heavy_job_count = HEAVY_JOB_COUNT if CORE_COUNT >= 16 else 1
    with ThreadPoolExecutor(arguments.jobs) as light_executor, ThreadPoolExecutor(heavy_job_count) as heavy_executor:
        futures = {
            script: (heavy_executor if script.cores >= HEAVY_CORE_COUNT else light_executor).submit(
                run_script, script, arguments.control, has_namespaces
            )
            for script in scripts
        }
    outcomes = {script: future.result() for script, future in futures.items()}

    # The load of the other scripts can make a set-up miss its timing. A verdict is never repeated.
    for script in [script for script in scripts if outcomes[script] == SETUP_ERROR and not arguments.no_retry]:
        print(f"repeating {script.path.name} alone", flush=True)
        outcomes[script] = run_script(script, arguments.control, has_namespaces)
    print(", ".join(f"{outcome}: {count}" for outcome, count in Counter(outcomes.values()).most_common()))
    return int(bool({SETUP_ERROR, CONTROL_FAILURE} & set(outcomes.values())))


if __name__ == "__main__":
    sys.exit(main())
