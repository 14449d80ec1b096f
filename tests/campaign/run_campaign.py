"""Runs one seeded fault campaign, checks its history, and prints a one-line summary last."""

import argparse
import asyncio
import collections
import contextlib
import json
import logging
import random
import signal
import sys
import traceback
from collections.abc import Awaitable, Callable
from pathlib import Path

import checker
import inventory
import log_servers
import self_test
import tenants
from backup import BackupClient
from cluster import SECRET_KEY, TOKEN, WALL_CLOCK_ORIGIN, Cluster, get_time
from faults import FaultInjector
from server_faults import ServerFaultInjector
from workload import DELETE_RETENTION, DiskClient, History, ScatteredDiskClient, Session
from zonal_faults import ZonalFaultInjector

COMPLETION_TIMEOUT = 200
GARBAGE_TIMEOUT = 60
COVERAGE_METRICS = [
    "gc_moved_bytes_total",
    "gc_deleted_objects_total",
    "gc_errors_total",
    "cache_corruptions_total",
    "repacked_shares_total",
    "flush_records_total",
    "dependent_flush_records_total",
    "flush_record_bytes_total",
    "flush_block_bytes_total",
    "log_store_fallback_records_total",
    "log_server_batches_total",
    "log_server_checks_total",
    "log_server_fallback_records_total",
    "log_server_failures_total",
    "interim_checkpoints_total",
    "reattachments_total",
    "resumptions_total",
    "refused_resumptions_total",
]
COVERAGE_MESSAGES = [
    "restored the cache",
    "a log store failed or a seal was lost during the takeover, which starts again",
    "the takeover waits for unreachable log stores",
    "the takeover does without one log store",
    "flushes go to the main bucket until this log store works",
    "opening a group of log servers",
    "the takeover waits for log servers",
    "a log server failed during the takeover, which starts again",
    "opening lanes in the log stores",
    "reading the log again for disks that did not fit",
    "a forced wake has taken the released disk",
    "copied the records of held disks to the main bucket",
]
BACKGROUND_MERGE_EXTENT_COUNT = 32768
AGGRESSIVE_FLAGS = [
    "--gc-interval",
    "1s",
    "--gc-rate",
    "2000",
    "--checkpoint-interval",
    "8s",
    "--log-size-target",
    "8M",
    "--cache-size",
    "64M",
    "--memory-limit",
    "192M",
]
PROFILE_FLAGS = {
    "default": ["--cache-size", "96M"],
    "aggressive": [*AGGRESSIVE_FLAGS, "--gc-grace-period", "15s", "--gc-reattach-timeout", "10m"],
    "interim": [
        "--gc-interval",
        "2s",
        "--checkpoint-interval",
        "500ms",
        "--put-budget",
        "8",
        "--memory-limit",
        "16M",
        "--log-size-target",
        "20M",
        "--cache-size",
        "16M",
        "--page-cache-size",
        "1M",
        "--gc-grace-period",
        "15s",
        "--gc-reattach-timeout",
        "10m",
    ],
    "small": [
        "--gc-interval",
        "1s",
        "--gc-rate",
        "2000",
        "--checkpoint-interval",
        "1s",
        "--cache-size",
        "8M",
        "--memory-limit",
        "32M",
        "--pack-size",
        "256K",
        "--inline-limit",
        "128K",
        "--lane-count",
        "4",
        "--page-cache-size",
        "1M",
        "--gc-grace-period",
        "15s",
        "--gc-reattach-timeout",
        "10m",
    ],
    "extreme": [
        *AGGRESSIVE_FLAGS,
        "--gc-grace-period",
        "1s",
        "--gc-reattach-timeout",
        "1s",
        "--pack-size",
        "1M",
        "--inline-limit",
        "1M",
        "--failure-timeout",
        "4s",
    ],
}


def record_host_logs(cluster, history):
    """Records takeovers, which explain an `unflushed_writes` error, refused resumptions and panics."""
    takeovers, message_counts = collections.defaultdict(dict), collections.Counter()
    for host in cluster.hosts:
        is_shutting_down, shutdown_time = False, -10
        for time, level, fields in host.read_log_entries():
            message = fields.get("message", "")
            message_counts[message] += 1
            shutdown_time = time if message.startswith("shutting down") else shutdown_time
            # In an upgrade, the successor logs "host is ready" while its predecessor shuts down.
            is_shutting_down = time < shutdown_time + 3 or is_shutting_down and message != "host is ready"
            # A terminating host retires its own log after it has slept its disks, which is no takeover.
            if message in ("recovering log", "recovered log") and not (
                is_shutting_down and fields["host"] == host.name
            ):
                takeover, key = takeovers[fields["log"]], "start" if message == "recovering log" else "end"
                takeover.update({"host": fields["host"], key: min(time, takeover.get(key, time))})
            elif "heartbeat is unchanged" in message or message.startswith("taking over a host without heartbeats"):
                history.record("missed_heartbeat", host=fields["host"], log=fields.get("log"), end=time)
            elif message == "handed over":
                history.record("hand_over", host=host.name, end=time)
            elif message == "disk was not resumed" and fields.get("will_retry") is False:
                history.record("refusal", attachment=fields["attachment_id"], end=time, message=fields["error"])
            elif TOKEN in str(fields) or SECRET_KEY in str(fields):
                history.record("secret_in_log", host=host.name, end=time, message=message)
            elif "panicked" in str(fields) or "the engine stopped" in str(fields):
                history.record("panic", host=host.name, end=time, message=str(fields)[:2000])
    for server in cluster.log_servers:
        text = server.log_path.read_text(errors="replace")
        if "panicked" in text or TOKEN in text:
            history.record("panic" if "panicked" in text else "secret_in_log", host=server.name, message=text[-2000:])
    history.record("metrics", totals={f"log: {message}": message_counts[message] for message in COVERAGE_MESSAGES})
    for log_id, takeover in takeovers.items():
        times = {"start": takeover.get("end"), "end": get_time()}
        history.record("takeover", log=log_id, is_end_logged="end" in takeover, **(times | takeover))


async def sample_metrics(cluster, samples):
    """Keeps the newest metrics of each host process. They show whether the faults took effect, and decide no verdict."""
    while True:
        for host in cluster.hosts:
            with contextlib.suppress(OSError, TimeoutError):
                pid = host.child.pid
                samples[pid] = await asyncio.wait_for(host.get_metrics(), 0.3)
        await asyncio.sleep(1)


async def sample_log_ids(cluster: Cluster, end_time: float) -> None:
    while get_time() < end_time:
        cluster.listed_log_ids.update(await inventory.list_log_ids(cluster))
        await asyncio.sleep(2)


async def record_recorder_stalls(history: History) -> None:
    """Records when this process did not run for over a second. That excuses nothing, but shows an overloaded machine."""
    while True:
        start = get_time()
        await asyncio.sleep(0.1)
        if get_time() > start + 1:
            history.record("recorder_stall", start=start)


async def sample_runs(cluster: Cluster, history: History, client: DiskClient, end_time: float) -> None:
    """Counts the published runs that are too large for an inline merge. They decide no verdict."""
    run_sizes: dict[bytes, int] = {}
    while get_time() < end_time:
        run_sizes |= await inventory.read_run_sizes(cluster, client.disk.name) if client.disk else {}
        await asyncio.sleep(1)
    history.record(
        "metrics", totals={"large_runs": sum(size > BACKGROUND_MERGE_EXTENT_COUNT for size in run_sizes.values())}
    )


async def sample_listings(cluster: Cluster, history: History, end_time: float) -> None:
    """Records complete paged listings from random hosts."""
    generator = random.Random(0)
    while get_time() < end_time:
        start, host, disks, query = get_time(), generator.choice(cluster.hosts), [], ""
        while (response := await host.call_api("GET", f"/v1/disks?limit={generator.choice([3, 7, 1000])}{query}"))[
            0
        ] == "ok":
            disks, query = disks + response[1]["disks"], f"&after={response[1]['next_after']}"
            if response[1]["next_after"] is None:
                history.record("listing", start=start, host=host.name, disks=disks)
                break
        if response[0] in checker.UNEXPECTED_OUTCOMES:
            history.record("incomplete", message=f"listing: {response}")
        await asyncio.sleep(1)


async def record_remainder(
    history: History, event_type: str, list_remaining: Callable[[], Awaitable[list[str]]], timeout: float
) -> None:
    """Polls list_remaining until it is empty or timeout seconds have passed, and records its last result."""
    start = get_time()
    while (remaining := await list_remaining()) and get_time() < start + timeout:
        await asyncio.sleep(1)
    history.record(event_type, start=start, remaining=remaining)


async def list_unusable_log_stores(cluster: Cluster) -> list[str]:
    return (
        [
            f"{host.name} {name}"
            for host in cluster.hosts
            for name, value in (await host.get_metrics()).items()
            if name.startswith("log_store_usable") and value != 1
        ]
        + [zone.bucket for zone in await inventory.find_degraded_zones(cluster)]
        + await inventory.list_incomplete_groups(cluster)
        + await log_servers.list_incomplete_groups(cluster)
    )


async def purge_and_list_garbage(cluster: Cluster) -> list[str]:
    """Purges every live disk and runs GC. Deleted disks must expire by themselves."""
    host = cluster.hosts[0]

    async def purge_disk(name: str) -> None:
        await host.call_api("POST", f"/v1/disks/{name}/sleep?discard_unflushed=true")
        await host.call_api("DELETE", f"/v1/disks/{name}?purge=true")

    await asyncio.gather(*(purge_disk(disk["name"]) for disk in (await host.call_api("GET", "/v1/disks"))[1]["disks"]))
    await cluster.run_cli(host, "gc", timeout=60)
    return (await inventory.list_garbage(cluster))[0] + await log_servers.list_leaked_streams(cluster)


async def run_workload(cluster, history, backup, arguments):
    await cluster.start_store()
    if arguments.log_store_share:
        await cluster.start_zones(arguments.log_store_share)
    if arguments.log_server_share:
        cluster.identified_host_names = [f"host-{index}" for index in range(arguments.host_count)]
        await log_servers.start_log_servers(cluster, arguments.log_server_count, arguments.log_server_share)
    cluster.no_lease_share, cluster.common_flags = (
        arguments.no_lease_share,
        ["--delete-retention", f"{DELETE_RETENTION}s"],
    )
    cluster.file_share = arguments.file_share
    if arguments.tenants:
        await tenants.start_key_store(cluster)
    if arguments.request_deadline:
        Session.request_deadline = arguments.request_deadline
        cluster.common_flags += ["--request-deadline", f"{int(arguments.request_deadline * 1000)}ms"]
    await asyncio.gather(
        *(
            cluster.add_host(
                f"host-{index}", PROFILE_FLAGS[arguments.profile], is_old_release=arguments.upgrade, seed=arguments.seed
            )
            for index in range(arguments.host_count)
        )
    )
    if arguments.tenants:
        await tenants.create_tenants(cluster)
    if backup:
        await backup.start_target(PROFILE_FLAGS[arguments.profile])
    DiskClient.max_operation_interval = arguments.max_operation_interval
    DiskClient.short_deadline_share = arguments.short_deadline_share
    clients = [
        DiskClient(
            cluster, history, arguments.seed, index, index < arguments.large_disk_count, arguments.max_session_duration
        )
        for index in range(arguments.disk_count)
    ]
    end_time = get_time() + arguments.duration
    scattered_clients = [
        ScatteredDiskClient(
            cluster, history, arguments.seed, len(clients) + index, False, arguments.max_session_duration
        )
        for index in range(arguments.scattered_disk_count)
    ]
    clients += scattered_clients
    injector = (ZonalFaultInjector if cluster.zones else ServerFaultInjector if cluster.log_servers else FaultInjector)(
        cluster, history, clients, arguments.seed, arguments.faults, arguments.evacuation_scale
    )
    tasks = [sample_runs(cluster, history, client, end_time) for client in scattered_clients] + [
        sample_listings(cluster, history, end_time),
        sample_log_ids(cluster, end_time),
    ]
    tasks += [injector.upgrade_hosts(get_time() + arguments.duration / 3)] if arguments.upgrade else []
    tasks += [backup.run(end_time)] if backup else []
    async with asyncio.timeout(arguments.duration + COMPLETION_TIMEOUT):
        await asyncio.gather(injector.run(end_time), *tasks, *(client.run(end_time) for client in clients))
        outcome, report = await cluster.run_cli(cluster.hosts[0], "gc", timeout=60)
        history.record("gc", outcome=outcome, report=report)
        await asyncio.gather(*(client.verify_disks() for client in clients))
        outcome, report = await cluster.run_cli(cluster.hosts[0], "fsck", "--verify-data", timeout=60)
        history.record("fsck", outcome=outcome, report=report)
        await asyncio.gather(*(task for client in clients for task in client.zombie_tasks))
    if backup:
        async with asyncio.timeout(COMPLETION_TIMEOUT):
            await backup.verify_target()
        backup.target.stop()
    history.record("metrics", totals={"replaced_caches": injector.replaced_cache_count})
    await record_remainder(
        history, "unusable_log_stores", lambda: list_unusable_log_stores(cluster), checker.LIVENESS_TIMEOUT
    )
    # The default --gc-grace-period keeps what abandoned imports and exports left for longer than a run takes.
    if arguments.profile != "default":
        await record_remainder(history, "garbage", lambda: purge_and_list_garbage(cluster), GARBAGE_TIMEOUT)
        history.record("metrics", totals={"recreated_commit_objects": len((await inventory.list_garbage(cluster))[1])})
    injector.restart_exited_hosts()


async def record_campaign(arguments):
    cluster = Cluster(arguments.store, arguments.output_directory, arguments.persistent_store)
    cluster.store_settings = {"latency": arguments.latency} if arguments.latency else {}
    history = History(cluster.output_directory / "history.jsonl")
    history.record("configuration", **vars(arguments), wall_clock_origin=WALL_CLOCK_ORIGIN)
    backup = BackupClient(cluster, history, arguments.seed) if arguments.backup else None
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    samples = {}
    samplers = [
        asyncio.create_task(sample_metrics(cluster, samples)),
        asyncio.create_task(record_recorder_stalls(history)),
    ]
    try:
        await run_workload(cluster, history, backup, arguments)
    except Exception:
        history.record("incomplete", message=traceback.format_exc())
    finally:
        for sampler in samplers:
            sampler.cancel()
        cluster.stop()
        if backup:
            backup.target.stop()
            record_host_logs(backup.target, backup.target_history)
            backup.target_history.file.flush()
            for event in checker.load_history(backup.target_history.file.name):
                if event["type"] in ("panic", "unexpected_exit", "secret_in_log"):
                    history.record(event["type"], message=f"backup target: {event}")
                elif event["type"] == "fault":
                    history.record("metrics", totals={"backup_target_faults": 1})
        history.record(
            "metrics",
            totals={name: int(sum(sample.get(name, 0) for sample in samples.values())) for name in COVERAGE_METRICS},
        )
        record_host_logs(cluster, history)
        history.record("relay", repack_count=sum(host.relay.repack_count for host in cluster.hosts))
        history.file.flush()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=180, help="seconds of load")
    parser.add_argument("--store", choices=["dev-store", "minio"], default="dev-store")
    parser.add_argument("--profile", choices=PROFILE_FLAGS, default="aggressive")
    parser.add_argument("--faults", nargs="*", help="fault kinds to draw from (default: all)")
    parser.add_argument("--host-count", type=int, default=5)
    parser.add_argument(
        "--max-operation-interval", type=float, default=5, help="seconds between lifecycle operations on an awake disk"
    )
    parser.add_argument(
        "--short-deadline-share", type=float, default=0, help="probability that a request has a deadline under 0.7 s"
    )
    parser.add_argument(
        "--request-deadline", type=float, help="the hosts' --request-deadline in seconds; guests retry after it"
    )
    parser.add_argument("--disk-count", type=int, default=15)
    parser.add_argument(
        "--large-disk-count", type=int, default=5, help="disks of 66 MiB, which get writes of up to 32 MiB"
    )
    parser.add_argument("--scattered-disk-count", type=int, default=0, help="further disks with up to 98,304 extents")
    parser.add_argument(
        "--log-store-share",
        type=float,
        default=0,
        help="probability that a host starts with log stores; above 0 adds zone faults",
    )
    parser.add_argument(
        "--log-server-share",
        type=float,
        default=0,
        help="probability that a host starts with log servers; above 0 adds their faults",
    )
    parser.add_argument("--log-server-count", type=int, default=3, help="log servers, in three zones")
    parser.add_argument(
        "--no-lease-share", type=float, default=0, help="probability that a host starts with --no-lease"
    )
    parser.add_argument(
        "--upgrade",
        action="store_true",
        help="start with WAKEDISK_OLD_BINARY, and upgrade and finalize after a third of --duration",
    )
    parser.add_argument(
        "--file-share",
        type=float,
        default=0,
        help="probability that a wake uses --protocol file, which needs FUSE and CAP_SYS_ADMIN",
    )
    parser.add_argument(
        "--backup", action="store_true", help="run a backup target with faults of its own, and check its restore points"
    )
    parser.add_argument(
        "--tenants", action="store_true", help="encrypt most disks, which adds the faults key_loss and key_rotation"
    )
    parser.add_argument("--max-session-duration", type=float, default=45, help="seconds until a guest's disk is moved")
    parser.add_argument(
        "--evacuation-scale", type=float, default=1, help="scales the share of disks moved off a faulted host"
    )
    parser.add_argument(
        "--persistent-store",
        action="store_true",
        help="keep dev-store's objects in TMPDIR, which adds the fault store_kill",
    )
    parser.add_argument("--latency", help="dev-store's latency, such as 1ms..20ms (default: the standard profile)")
    parser.add_argument("--output-directory", help="default: results/STORE-PROFILE-SEED")
    arguments = parser.parse_args()
    if arguments.log_server_share and arguments.log_store_share:
        parser.error("--log-server-share excludes --log-store-share")
    if arguments.tenants and (arguments.upgrade or arguments.backup or arguments.store != "dev-store"):
        parser.error("--tenants excludes --upgrade, --backup and --store minio")
    arguments.output_directory = (
        arguments.output_directory or f"results/{arguments.store}-{arguments.profile}-{arguments.seed}"
    )
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    asyncio.run(record_campaign(arguments))
    events = checker.load_history(Path(arguments.output_directory) / "history.jsonl")
    report = checker.check_history(events)
    report["doctored_histories"] = self_test.check_doctored_histories(events, report)
    (Path(arguments.output_directory) / "report.json").write_text(json.dumps(report, indent=1))
    return checker.print_report(report)


if __name__ == "__main__":
    sys.exit(main())
