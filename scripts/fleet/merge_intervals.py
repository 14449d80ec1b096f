#!/usr/bin/env python3
"""Merges the intervals of `bench flush --interval` reports into the latency before, during and after an event."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument(
        "--during",
        type=float,
        nargs=2,
        required=True,
        metavar=("START", "END"),
        help="seconds of the measurement",
    )
    parser.add_argument("--binary", default="target/release/wakedisk")
    args = parser.parse_args()
    start, end = args.during
    figures = []
    for path in args.reports:
        for name, figure in json.loads(path.read_text())["raw"]["figures"]:
            if match := re.fullmatch(r"flush_latency_at_(\d+)s_ms", name):
                seconds = int(match[1])
                phase = (
                    "before"
                    if seconds < start
                    else "during"
                    if seconds < end
                    else "after"
                )
                figures.append([f"flush_latency_{phase}_ms", figure])
    with tempfile.TemporaryDirectory() as directory:
        # Merging into an empty report combines the figures that share a name.
        paths = [Path(directory, name) for name in ("empty", "intervals")]
        for path, content in zip(paths, ([], figures), strict=True):
            path.write_text(json.dumps({"raw": {"title": "flush", "figures": content}}))
        subprocess.run([args.binary, "bench", "merge", *paths], check=True)


if __name__ == "__main__":
    main()
