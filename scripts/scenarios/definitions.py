"""The loads that run_scenario.py knows, and the figures that it prints for each."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Scenario:
    summary: str
    options: str
    """Of `wakedisk bench`, as --NAME=VALUE. A later one replaces an earlier one."""
    results: dict[str, str]
    """Maps a label to the name of a figure, or to NAME.STATISTIC of a latency."""
    log: str = "standard"
    link: str = "kernel"
    benchmark: str = "flush"
    aged_disk_size: str = "1G"


COMMON = "--disks=100 --fast-verify --host-arg=--cache-size=512M"
# A small working set bounds the store's memory, and makes compaction run beside the load.
FLUSH = f"""{COMMON} --warm-up=0s --interval=5s --working-set=32M --scatter
    --host-metric=wakedisk_dirty_bytes --host-metric=wakedisk_log_bytes
    --host-metric=wakedisk_store_request_bytes_total"""
STORM = f"{FLUSH} --rate=50 --disk-skew=1"
NEIGHBOURS = f"""{FLUSH} --disks=90 --rate=11.11 --disk-skew=1 --compressibility=4
    --duration=30s --disturbance-at=10s --neighbours=3 --neighbour-compressibility=1"""
LARGE_FLUSHERS = f"{NEIGHBOURS} --large-flush-size=4M --neighbour-working-set=256M"
OVERLOAD = f"{STORM} --light-disks=10 --disturbance-at=20s --duration=80s"
IDLE = f"{FLUSH} --disks=1 --rate=0.001 --neighbour-working-set=256M"
LARGE_FLUSH_KIBS = [256, 1024, 2048, 4096, 6144, 8192, 12288, 16384, 20480, 32768]

COST_RESULTS = {"puts": "puts_per_second", "dollars": "request_cost_dollars_per_month"}
STORM_RESULTS = {
    "worst_5s_p99": "flush_worst_interval_p99_ms",
    "p50": "flush_latency_ms.p50",
    "p99": "flush_latency_ms.p99",
    "mean": "flush_latency_ms.mean",
    "flushes": "flushes_per_second",
    "cpu_us": "host_cpu_us_per_flush",
    "cores": "host_cores",
    "rss_mib": "host_peak_rss_mib",
    **COST_RESULTS,
}
NEIGHBOUR_RESULTS = {
    "p99": "flush_latency_during_ms.p99",
    "p50": "flush_latency_during_ms.p50",
    "worst_5s_p99": "flush_worst_interval_p99_ms",
    "alone_p99": "flush_latency_before_ms.p99",
    "dollars": "request_cost_dollars_per_month_during",
}
LARGE_FLUSHER_RESULTS = {
    **NEIGHBOUR_RESULTS,
    "zonal_dollars": "zonal_cost_dollars_per_month_during",
    "neighbour_p50": "large_flush_4096k_latency_ms.p50",
    "neighbour_p99": "large_flush_4096k_latency_ms.p99",
    "neighbour_mb_per_s": "large_flush_mb_per_second",
}
OVERLOAD_RESULTS = {
    "during_p50": "flush_latency_during_ms.p50",
    "during_p99": "flush_latency_during_ms.p99",
    "before_p50": "flush_latency_before_ms.p50",
    "before_p99": "flush_latency_before_ms.p99",
    "light_during_p99": "light_flush_latency_during_ms.p99",
    "light_before_p99": "light_flush_latency_before_ms.p99",
    "backlog_s": "backlog_seconds",
    "guest_queue_s": "guest_queue_seconds",
    "first_recovery_s": "first_recovery_seconds",
    "recovery_s": "recovery_seconds",
    "slow_s": "slow_seconds",
    "rss_mib": "host_peak_rss_mib",
}

SCENARIOS = {
    "storm": Scenario(
        "5,000 flushes/s of 16 KiB at 2:1 on 100 disks",
        f"{STORM} --duration=30s",
        STORM_RESULTS,
    ),
    "long-storm": Scenario(
        "The same for ten minutes", f"{STORM} --duration=10m", STORM_RESULTS
    ),
    "bulk-neighbours": Scenario(
        "1,000 small flushes/s beside three bulk writers of 100 MiB/s",
        f"{NEIGHBOURS} --bulk-rate=100M --bulk-queue-depth=8 --neighbour-working-set=512M",
        {**NEIGHBOUR_RESULTS, "neighbour_mb_per_s": "bulk_mb_per_second"},
    ),
    "flushing-neighbours": Scenario(
        "The same beside three guests that flush 4 MiB constantly",
        LARGE_FLUSHERS,
        LARGE_FLUSHER_RESULTS,
    ),
    "halved-link": Scenario(
        "The link halves for 20 s of a storm",
        f"{OVERLOAD} --disturbed-link-rate=500Mbit",
        OVERLOAD_RESULTS,
    ),
    "halved-link-zonal": Scenario(
        "The same at 3,000 flushes/s, on the zonal log",
        f"{OVERLOAD} --disturbed-link-rate=500Mbit --rate=30",
        OVERLOAD_RESULTS,
        log="zonal",
    ),
    "burst": Scenario(
        "Four times the rate for 20 s of a storm",
        f"{OVERLOAD} --burst-factor=4 --duration=140s",
        OVERLOAD_RESULTS,
    ),
    "throttling": Scenario(
        "Half of the requests get 503 for 20 s of a storm",
        f"{OVERLOAD} --slow-down-fraction=0.5",
        OVERLOAD_RESULTS,
    ),
    "silent-partition": Scenario(
        "One of the store's four partitions is silent for 20 s of a storm",
        f"{OVERLOAD} --silent-partition=0 --duration=60s",
        OVERLOAD_RESULTS,
        link="unlimited",
    ),
    "serial": Scenario(
        "100 disks that each have one flush in flight",
        f"{FLUSH} --duration=20s",
        STORM_RESULTS,
        link="unlimited",
    ),
    "unlimited-storm": Scenario(
        "A storm on an unlimited link",
        f"{STORM} --duration=30s",
        STORM_RESULTS,
        link="unlimited",
    ),
    "sqlite-jobs": Scenario(
        "100 sqlite-wal jobs of real blocks",
        f"{COMMON} --trace=real-sqlite-wal",
        {
            "job_mean": "real_sqlite_wal_job_ms.mean",
            "job_p99": "real_sqlite_wal_job_ms.p99",
            "wait_mean": "real_sqlite_wal_wait_ms.mean",
            **COST_RESULTS,
        },
        log="zonal",
        link="unlimited",
        benchmark="jobs",
        aged_disk_size="6G",
    ),
    "large-flush": Scenario(
        "An occasional flush of 16 MiB on an idle host",
        f"{IDLE} --large-flush-size=16M --large-flush-pause=1s --duration=30s",
        {
            statistic: f"large_flush_16384k_latency_ms.{statistic}"
            for statistic in ("mean", "p50", "max")
        },
        link="unlimited",
    ),
    "flush-sizes": Scenario(
        "Occasional flushes of 256 KiB to 32 MiB",
        f"{IDLE} --large-flush-pause=500ms --duration=60s --large-flush-size="
        + ",".join(f"{kib}K" for kib in LARGE_FLUSH_KIBS),
        {
            f"mean_{kib}k": f"large_flush_{kib}k_latency_ms.mean"
            for kib in LARGE_FLUSH_KIBS
        },
        link="unlimited",
    ),
    "large-flush-cost": Scenario(
        "The cost of flushing-neighbours on the zonal log and an unlimited link",
        LARGE_FLUSHERS,
        LARGE_FLUSHER_RESULTS,
        log="zonal",
        link="unlimited",
    ),
    "peak-rate": Scenario(
        "50,000 flushes/s on 1,000 disks, with --memory-limit=4G",
        f"""{STORM} --disks=1000 --disk-skew=0.5 --working-set=8M --duration=20s
            --host-arg=--memory-limit=4G""",
        STORM_RESULTS,
        link="unlimited",
    ),
    "many-disks": Scenario(
        "5,000 flushes/s on 3,000 disks",
        f"""{STORM} --disks=3000 --rate=1.667 --disk-skew=0.5 --working-set=8M
            --duration=60s""",
        STORM_RESULTS,
        link="unlimited",
    ),
}
