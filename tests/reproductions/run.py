#!/usr/bin/python3
"""Runs the scripts of open bugs, which are expected to fail. See docs/internals/testing.md."""

import argparse
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUG_EXIT_STATUS

TIMEOUT_SECONDS = 600


def run_script(path: Path, is_control: bool) -> bool:
    """Prints the outcome, and returns whether it is acceptable."""
    command = [sys.executable, "-B", str(path), *["--control"] * is_control]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            # Unlike SIGKILL, this lets the script kill its cluster.
            process.send_signal(signal.SIGINT)
            output = f"{process.communicate()[0]}interrupted after {TIMEOUT_SECONDS} s\n"
    if process.returncode == BUG_EXIT_STATUS:
        outcome, is_acceptable = ("FAILED", False) if is_control else ("expected failure", True)
    elif process.returncode == 0:
        outcome, is_acceptable = "passed" if is_control else "UNEXPECTED PASS", True
    else:
        outcome, is_acceptable = "SET-UP ERROR", False
    print(f"{outcome}: {path.name}: {output}", end="", flush=True)
    return is_acceptable


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, help="by default, every k*.py of this directory")
    parser.add_argument("--control", action="store_true", help="omit each trigger; the scripts must then pass")
    arguments = parser.parse_args()
    paths = arguments.scripts or sorted(Path(__file__).parent.glob("k*.py"))
    with ThreadPoolExecutor() as executor:
        return int(not all(list(executor.map(lambda path: run_script(path, arguments.control), paths))))


if __name__ == "__main__":
    sys.exit(main())
