#!/usr/bin/env python3
"""Runs one named load on aged disks, verifies it after a host kill, and prints its main figures last.

Other options go to `wakedisk bench`, and replace the scenario's own when written as --NAME=VALUE.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from definitions import SCENARIOS, Scenario

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
BUCKETS = ["wakedisk", *(f"log--use1-az{zone}--x-s3" for zone in (1, 2, 3))]
LINK_MB_PER_SECOND = 125
Figures = dict[str, Any]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="scenarios:\n"
        + "\n".join(f"  {name:22}{item.summary}" for name, item in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("scenario", choices=SCENARIOS, metavar="SCENARIO")
    add("--binary", default="target/release/wakedisk", help="generator and store")
    add("--host-binary", help="default: --binary")
    add("--log", choices=["standard", "zonal"], help="default: the scenario's")
    add(
        "--link",
        choices=["kernel", "proxy", "unlimited"],
        help="1 Gbit/s by a qdisc or by dev-store; default: the scenario's",
    )
    add("--link-device", help="device to shape; default: lo in a new namespace")
    add("--profile", default="standard", help="of the new store")
    add("--zonal-profile", default="zonal", help="of the new store")
    add("--store-endpoint", help="a running dev-store, with --base-dir AGED/store")
    add("--aged", type=Path, help="image, built if absent; default: a temporary one")
    add("--aged-disk-size", help="of a new image; default: the scenario's")
    add("--empty-disks", action="store_true", help="use no image")
    add("--report", type=Path, help="also save the whole report here, as JSON")
    args, bench_options = parser.parse_known_args()
    scenario = SCENARIOS[args.scenario]
    args.host_binary = args.host_binary or args.binary
    args.log = args.log or scenario.log
    args.link = args.link or scenario.link
    args.aged_disk_size = args.aged_disk_size or scenario.aged_disk_size
    if args.store_endpoint and not (args.aged or args.empty_disks):
        parser.error("--store-endpoint needs --aged or --empty-disks")
    if args.store_endpoint and args.link == "kernel" and not args.link_device:
        parser.error("--store-endpoint with --link kernel needs --link-device")
    if args.link != "unlimited" and scenario.benchmark != "flush":
        parser.error(f"{args.scenario} needs --link unlimited")
    return args, bench_options


def build_options(args: argparse.Namespace, overrides: list[str]) -> list[str]:
    """Returns the scenario's options, without those that `overrides` names, and then `overrides`."""
    scenario = SCENARIOS[args.scenario]
    options = [*scenario.options.split(), f"--host-binary={args.host_binary}"]
    options += ["--log-stores=3"] * (args.log == "zonal")
    options += ["--load-link-rate=1Gbit"] * (args.link != "unlimited")
    if args.link == "kernel":
        options.append(f"--link-command={SCRIPT_DIRECTORY / 'set-link-rate.sh'}")

    def get_name(option: str) -> str:
        return option.removeprefix("--host-arg=").removeprefix("--").split("=")[0]

    # A later option replaces an earlier one, but metrics add up.
    by_name = {
        option if get_name(option) == "host-metric" else get_name(option): option
        for option in [*options, *overrides]
    }
    return list(by_name.values())


def build_image(args: argparse.Namespace, options: list[str], image: Path) -> None:
    matches = (re.fullmatch(r"--(?:light-)?disks=(\d+)", item) for item in options)
    disk_count = sum(int(match[1]) for match in matches if match)
    command = [args.binary, "bench", "age", image, f"--disks={disk_count}"]
    command += [
        f"--disk-size={args.aged_disk_size}",
        f"--host-binary={args.host_binary}",
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"cannot build the image:\n{result.stderr[-2000:]}")


@contextmanager
def start_store(args: argparse.Namespace, image: Path | None) -> Iterator[str]:
    """Yields the endpoint of a new dev-store."""
    command = [args.binary, "dev-store", "--listen=127.0.0.1:0"]
    command += [f"--profile={args.profile}", f"--zonal-profile={args.zonal_profile}"]
    command += [f"--bucket={bucket}" for bucket in BUCKETS]
    command += [f"--base-dir={image / 'store'}"] if image else []
    # Page faults are slow in a VM, so the store keeps the memory that it frees.
    environment = os.environ | {"MIMALLOC_PURGE_DELAY": "-1"}
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, env=environment
    ) as store:
        try:
            assert store.stdout
            line = store.stdout.readline()
            yield line.split()[-1] if line else sys.exit("dev-store did not start")
        finally:
            store.kill()


def format_figure(value: Any) -> str:
    """Formats a number, or a latency as p50/p99."""
    if isinstance(value, dict):
        return f"{format_figure(value['p50'])}/{format_figure(value['p99'])}"
    if value is None:
        return "-"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def print_intervals(figures: Figures) -> None:
    """Prints a table with a row for each interval. Byte counts are in MB."""
    short_names = {
        "flush_latency": "p50/p99",
        "light_flush_latency": "light",
        "uploaded_mb_per_second": "up",
        "downloaded_mb_per_second": "down",
        "puts_per_second": "puts",
        "request_cost_dollars_per_month": "dollars",
        "zonal_cost_dollars_per_month": "zonal",
        "store_late_response_count": "late",
        "host_cores": "cores",
    }
    columns: dict[str, dict[int, str]] = {}
    for name, value in figures.items():
        if match := re.fullmatch(r"(.*)_at_(\d+)s(_ms)?", name):
            title = short_names.get(match[1]) or re.sub(
                r'^wakedisk_(store_request_bytes)?|_total|_bytes|\w+="|["{}]',
                "",
                match[1].replace("{", ":"),
            ).strip(":")
            scaled = value / 1e6 if "_bytes" in name else value
            columns.setdefault(title, {})[int(match[2])] = format_figure(scaled)
    seconds = sorted({second for column in columns.values() for second in column})
    titles = sorted(columns, key=lambda title: title not in ("p50/p99", "light"))
    table = [["second", *map(str, seconds)]]
    table += [
        [title, *(columns[title].get(second, "-") for second in seconds)]
        for title in titles
        if set(columns[title].values()) != {"0"}
    ]
    cells = [[cell.rjust(max(map(len, cells))) for cell in cells] for cells in table]
    for row in zip(*cells, strict=True) if seconds else []:
        print(*row)


def format_results(scenario: Scenario, link: str, figures: Figures) -> Iterator[str]:
    for label, path in scenario.results.items():
        name, _, statistic = path.partition(".")
        value = figures.get(name)
        yield f"{label}={format_figure(value[statistic] if value and statistic else value)}"
    if link != "unlimited":
        suffix = "_during" if "uploaded_mb_per_second_during" in figures else ""
        rate = figures[f"uploaded_mb_per_second{suffix}"]
        # The directions of a loopback device share its queue.
        if link == "kernel" and os.environ["LINK_DEVICE"] == "lo":
            rate += figures[f"downloaded_mb_per_second{suffix}"]
        yield f"percent_of_1gbit={100 * rate / LINK_MB_PER_SECOND:.0f}"
    yield f"verified_blocks={format_figure(figures.get('verified_block_count'))}"


def main() -> None:
    args, overrides = parse_arguments()
    if args.link == "kernel" and not args.link_device:
        wrapper = str(SCRIPT_DIRECTORY / "with-link.sh")
        command = [sys.executable, *sys.argv, "--link-device=lo"]
        os.execv(wrapper, [wrapper, "unlimited", *command])
    if args.link_device:
        os.environ["LINK_DEVICE"] = args.link_device
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    scenario, options = SCENARIOS[args.scenario], build_options(args, overrides)
    with ExitStack() as stack:
        image = None
        if not args.empty_disks:
            image = args.aged or Path(
                stack.enter_context(tempfile.TemporaryDirectory(prefix="wakedisk-"))
            )
            if not (image / "image.json").exists():
                build_image(args, options, image)
            options.append(f"--aged={image}")
        endpoint = args.store_endpoint or stack.enter_context(start_store(args, image))
        command = [args.binary, "bench", scenario.benchmark, "--json", *options]
        result = subprocess.run(
            [*command, f"--store-endpoint={endpoint}"],
            stdout=subprocess.PIPE,
            check=False,
        )
    if result.returncode != 0:
        sys.exit(f"RESULT {args.scenario} failed")
    if args.report:
        args.report.write_bytes(result.stdout)
    figures = json.loads(result.stdout)["figures"]
    print_intervals(figures)
    results = format_results(scenario, args.link, figures)
    print(f"RESULT {args.scenario} log={args.log} link={args.link}", *results)


if __name__ == "__main__":
    main()
