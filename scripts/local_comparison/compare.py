#!/usr/bin/env python3
"""Compares wakedisk with log servers to other disks on one local drive, in alternating rounds.

`flushes` needs nbdkit, and Debian's ceph-mon, ceph-mgr, ceph-osd, ceph-common, qemu-utils and qemu-block-extra.
`programs` needs root, nbdkit, nbdfuse, sqlite3, git, dpkg, pip and python3-venv. Every server listens on 127.0.0.1 or a socket.
"""

import argparse
import signal
import sys
from pathlib import Path

from flushes import compare_flushes
from programs import compare_programs
from workspace import Workspace

COMPARISONS = {"flushes": compare_flushes, "programs": compare_programs}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("comparison", choices=COMPARISONS)
    add("wakedisk", help="a release build")
    add(
        "directory",
        type=Path,
        help="a new directory on the drive under test, for up to 23 GiB; it is deleted afterwards",
    )
    add("--rounds", type=int, default=3, help="default: 3")
    add(
        "--rates",
        type=int,
        nargs="*",
        default=[3000, 5000],
        help="flushes per second of the open loops; default: 3000 5000",
    )
    add("--no-ceph", action="store_true", help="compare flushes with nbdkit only")
    add("--qemu-nbd", default="qemu-nbd", help="a qemu-nbd that has the rbd driver")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with Workspace(args.directory) as workspace:
            COMPARISONS[args.comparison](workspace, args)
    except (RuntimeError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
