"""Reads the kernel's counters of a machine and its processes. Every `_seconds` and traffic figure is cumulative."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND, PAGE_SIZE = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
SECTOR_SIZE = 512


def read_machine_usage(link_device: str | None) -> dict[str, float]:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    usage = {
        "core_count": os.cpu_count() or 1,
        "busy_seconds": (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND,
        "interrupt_seconds": sum(ticks[5:7]) / TICKS_PER_SECOND,
        "stolen_seconds": ticks[7] / TICKS_PER_SECOND,
    }
    drives = [
        list(map(int, path.read_text().split()))
        for path in Path("/sys/block").glob("*/stat")
        if (path.parent / "device").exists()
    ]
    usage["drive_seconds"] = max((fields[9] for fields in drives), default=0) / 1e3
    usage["drive_written_bytes"] = sum(fields[6] for fields in drives) * SECTOR_SIZE
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    usage["opened_connections"] = int(values[names.index("ActiveOpens")])
    usage["retransmitted_segments"] = int(values[names.index("RetransSegs")])
    for direction in ("rx", "tx") if link_device else ():
        path = Path(f"/sys/class/net/{link_device}/statistics/{direction}_bytes")
        usage[f"{direction}_bytes"] = int(path.read_text())
    return usage


def read_process_usage(name: str, process_id: int) -> dict[str, float]:
    """For the process `host`, includes how long its threads of each name ran, and how long they waited for a core."""
    directory = Path(f"/proc/{process_id}")
    usage: dict[str, float] = {}
    microseconds: Counter[str] = Counter()
    with suppress(OSError):
        fields = (directory / "stat").read_text().split()
        usage[f"{name}_seconds"] = (
            int(fields[13]) + int(fields[14])
        ) / TICKS_PER_SECOND
        usage[f"{name}_rss_bytes"] = int(fields[23]) * PAGE_SIZE
        usage[f"{name}_descriptors"] = len(os.listdir(directory / "fd"))
        for thread in (directory / "task").iterdir() if name == "host" else ():
            with suppress(OSError):
                thread_name = (thread / "comm").read_text().strip()
                running, runnable, _ = (thread / "schedstat").read_text().split()
                microseconds[f"{thread_name}_running"] += int(running) // 1000
                microseconds[f"{thread_name}_runnable"] += int(runnable) // 1000
    return usage | {
        f"thread_{key}_seconds": value / 1e6 for key, value in microseconds.items()
    }
