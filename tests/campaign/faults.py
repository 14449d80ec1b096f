"""The fault schedule. Each fault is recorded with its start and end."""

import asyncio
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from typing import ClassVar

import tenants
from cluster import BUCKET, TOKEN, Host, get_time, send_http, wait_for_http
from s3_client import S3Client

COMMON_WEIGHTS = {
    "kill": 3,
    "crash": 6,
    "crash_repeatedly": 3,
    "crash_with_damaged_journals": 1.5,
    "pause_short": 2,
    "pause_long": 3,
    "restart": 3,
    "restart_in_outage": 1.5,
    "kill_recoverer": 2,
    "kill_repack_peer": 3,
    "store_cutoff": 3,
    "peer_partition": 2,
    "cache_delete": 1,
    "cache_corrupt": 1.5,
    "drain": 2.5,
    "store_outage": 1,
    "lost_responses": 2,
    "late_requests": 2,
    "manual_gc": 1.5,
    "seal": 1.5,
    "restart_cache_corrupted": 1,
    "restart_cache_swapped": 1,
    "restart_cache_rolled_back": 1.5,
    "upgrade": 3,
    "upgrade_faulted": 6,
    "pause_repeatedly": 2.5,
    "selective_cutoff": 3,
    "invalid_responses": 1.5,
    "busy_fsck": 2,
    "restart_interrupted": 2,
}
UPGRADE_VARIANTS = [
    "kill_old",
    "kill_new",
    "pause_old",
    "pause_new",
    "pause_both",
    "cutoff",
    "interrupt",
    "terminate_new",
    "lost_responses",
    "seal",
]
STORE_WEIGHTS = {
    "dev-store": {"throttle": 1.5, "store_errors": 1.5, "store_pause": 0.7, "store_kill": 1},
    "minio": {"store_pause": 1, "store_kill": 1},
}
TENANT_WEIGHTS = {"key_loss": 12, "key_rotation": 3}
NEGATIVE_CONTROLS = (
    "store_data_loss",
    "zone_records_lost",
    "server_records_lost",
    "servers_rolled_back",
    "journals_rolled_back",
)
MAX_FAULTED_HOSTS = 3
OLD_VERSION = "0.5.0"
# Part of the error of the previous release on a finalized bucket.
FORMAT_REFUSAL = "version 6"


class FaultInjector:
    extra_weights: ClassVar[dict[str, int]] = {}

    def __init__(self, cluster, history, clients, seed, selected_kinds=None, evacuation_scale=1):
        self.cluster, self.history, self.clients = cluster, history, clients
        self.generator, self.fault_numbers = random.Random(f"{seed}-faults"), itertools.count(1)
        weights = COMMON_WEIGHTS | STORE_WEIGHTS[cluster.store_kind] | self.extra_weights
        weights |= TENANT_WEIGHTS if cluster.key_store else {}
        self.weights = {
            kind: weight for kind, weight in weights.items() if not selected_kinds or kind in selected_kinds
        }
        if cluster.store_kind == "dev-store" and not cluster.is_store_persistent:
            self.weights.pop("store_kill", None)
        self.weights |= {kind: 1 for kind in selected_kinds or [] if kind in NEGATIVE_CONTROLS}
        assert set(selected_kinds or []) <= set(self.weights), f"unknown kinds in selected_kinds={selected_kinds}"
        self.is_store_faulted, self.evacuation_scale = False, evacuation_scale
        # No further fault begins while is_paused is set.
        self.is_paused = self.is_key_lost = False
        self.cache_archive_lock, self.replaced_cache_count = threading.Lock(), 0

    def record_fault(self, kind, host, start, **fields):
        self.history.record("fault", kind=kind, host=host and host.name, start=start, **fields)

    def list_sessions(self, host: Host) -> list:
        return [client.session for client in self.clients if client.session and client.session.host is host]

    def start_commits(self, host: Host, duration: float) -> list:
        """Makes the guests of host write and flush without a pause, and returns their sessions."""
        sessions = self.list_sessions(host)
        for session in sessions:
            session.commit_end_time = get_time() + duration
        return sessions

    async def wait_for_unflushed_writes(self, host: Host, generator: random.Random, share: float) -> None:
        """Makes share of the guests of host write without a flush, until a second after this returns."""
        duration = generator.uniform(0.5, 3)
        for session in self.list_sessions(host):
            if generator.random() < share:
                session.unflushed_end_time = get_time() + duration + 1
        await asyncio.sleep(duration)

    def request_evacuation(self, host, generator, probability=0.5):
        for client in self.clients:
            if (
                client.session
                and client.session.host is host
                and generator.random() < probability * self.evacuation_scale
            ):
                client.is_evacuation_requested = True

    async def sleep_with_evacuation(self, host, generator, duration):
        delay = generator.uniform(0, duration * 0.8)
        await asyncio.sleep(delay)
        self.request_evacuation(host, generator, generator.choice([0, 0.4, 0.7]))
        await asyncio.sleep(duration - delay)

    async def start_host(self, host):
        """Starts host, and again whenever it exits at start because the store is unreachable."""
        while True:
            if not host.is_running():
                host.start()
            try:
                return await wait_for_http(host.port, "/healthz", 1)
            except TimeoutError:
                pass

    async def kill_host(self, kind, host, generator, downtime, keeps_journals=False):
        """Destroys the machine of host, or with keeps_journals kills only its daemon. Starts it after downtime."""
        start = get_time()
        if keeps_journals:
            host.kill()
            for session in self.list_sessions(host):
                session.is_verification_due = True
        elif kind == "crash_with_damaged_journals":
            host.kill()
            self.damage_journals(host, generator)
        else:
            host.destroy()
        if generator.random() < (0.3 if keeps_journals else 0.7):
            shutil.rmtree(host.cache_directory, ignore_errors=True)
        await asyncio.sleep(downtime)
        for _ in range(generator.randint(1, 3) if kind == "crash_repeatedly" else 0):
            host.start()
            await asyncio.sleep(generator.uniform(0.2, 2.5))
            host.kill()
        await self.start_host(host)
        self.record_fault(kind, host, start, is_disconnecting=True, keeps_journals=keeps_journals)

    def damage_journals(self, host: Host, generator: random.Random) -> None:
        """Changes each journal in a way for which the documents promise a refusal."""
        for path in host.socket_directory.glob("*.resume"):
            path.unlink()
        for path in host.list_journals():
            variant = generator.choice(["copied", "truncated", "corrupted"])
            if variant == "copied":
                shutil.copyfile(path, path.with_suffix(".copy")).replace(path)
            elif variant == "truncated":
                os.truncate(path, generator.randrange(128))
            else:
                with open(path, "r+b") as journal_file:
                    journal_file.seek(generator.randrange(16, 64))
                    journal_file.write(generator.randbytes(64))

    async def roll_back_journals(self, host: Host, generator: random.Random) -> None:
        """A negative control: overwrites each journal with its earlier content, which no process can detect."""
        for session in self.list_sessions(host):
            session.commit_end_time = 0
        await self.wait_for_unflushed_writes(host, generator, 1)
        host.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        contents = {path: path.read_bytes() for path in host.list_journals()}
        host.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.4)
        host.kill()
        for path, content in contents.items():
            path.write_bytes(content)
        await self.kill_host("journals_rolled_back", host, generator, 0, True)

    async def pause_process(self, process, wait):
        process.send_signal(signal.SIGSTOP)
        await wait
        process.send_signal(signal.SIGCONT)

    async def apply_store_faults(self, faults, wait):
        numbers = [next(self.fault_numbers) for _ in faults]
        for number, fault in zip(numbers, faults):
            await self.cluster.control_store("PUT", f"faults/{number}", fault)
        await wait
        for number in numbers:
            await self.cluster.control_store("DELETE", f"faults/{number}")

    async def cut_off_hosts(self, hosts, generator, wait):
        if self.cluster.store_kind == "dev-store":
            kind = generator.choice(["disconnect", "drop_request", "drop_response"])
            return await self.apply_store_faults([{"kind": kind, "client": host.name} for host in hosts], wait)
        if len(hosts) == 1 and generator.random() < 0.5:
            return await self.pause_process(hosts[0].proxy, wait)
        await self.set_proxy_outage(hosts, "true")
        await wait
        await self.set_proxy_outage(hosts, "false")

    async def set_proxy_outage(self, hosts, value):
        async def set_outage(host):
            while True:
                try:
                    return await send_http(host.store_port, "POST", f"/_proxy/outage?on={value}")
                except OSError:
                    await asyncio.sleep(0.1)

        await asyncio.gather(*map(set_outage, hosts))

    async def restart_host(self, host, while_stopped=None):
        start = get_time()
        host.send_signal(signal.SIGTERM)
        exit_status = await host.wait_for_exit(90)
        self.history.record("termination", host=host.name, start=start, exit_status=exit_status)
        host.kill()
        if while_stopped:
            await asyncio.to_thread(while_stopped)
        await self.start_host(host)

    def replace_saved_cache(self, kind: str, host: Host, generator: random.Random) -> None:
        """Archives the stopped host's cache, then corrupts it or replaces all or some of its files with archived ones."""
        with self.cache_archive_lock:
            archive_root = self.cluster.temporary_directory / "archives"
            own_archive, new_archive = archive_root / host.name, archive_root / "new"
            sources = [
                path
                for path in sorted(archive_root.glob("*"))
                if (path == own_archive) == (kind == "restart_cache_rolled_back")
            ]
            host.cache_directory.mkdir(exist_ok=True)
            shutil.copytree(host.cache_directory, new_archive)
            if kind == "restart_cache_corrupted" or not sources:
                self.corrupt_cache(host, generator)
            else:
                share = generator.choice([1, 1, 0.5])
                shutil.copytree(
                    generator.choice(sources),
                    host.cache_directory,
                    dirs_exist_ok=True,
                    ignore=lambda _, names: [name for name in names if generator.random() > share],
                )
                self.replaced_cache_count += 1
            shutil.rmtree(own_archive, ignore_errors=True)
            new_archive.rename(own_archive)

    async def upgrade_hosts(self, start_time: float) -> None:
        """From start_time on, upgrades the hosts in turn in place and by a restart, and finalizes. Other faults continue."""
        await asyncio.sleep(start_time - get_time())
        for index, host in enumerate(self.cluster.hosts):
            while host.is_faulted:
                await asyncio.sleep(0.05)
            start, host.is_faulted, host.starts_old_release = get_time(), True, False
            if index % 2 == 0:
                await self.upgrade_in_place(host, random.Random(self.generator.random()), "plain")
                host.is_old_release = ((await host.call_api("GET", "/v1/host"))[1] or {}).get(
                    "version", OLD_VERSION
                ) == OLD_VERSION
            if host.is_old_release:
                await self.restart_host(host)
                self.record_fault("restart_upgraded", host, start, is_disconnecting=True)
            self.history.record("release_change", host=host.name, start=start)
            host.is_faulted = False
            await self.finalize_bucket(host)
            await asyncio.sleep(5)
        while await self.finalize_bucket(self.generator.choice(self.cluster.hosts)) != "ok":
            await asyncio.sleep(1)
        await self.probe_old_release()

    async def finalize_bucket(self, host: Host) -> str:
        """Sends `finalize`, unless it could succeed because each host of the previous release is down."""

        def list_healthy_old_hosts() -> set[tuple[str, int]]:
            return {
                (other.name, other.child.pid)
                for other in self.cluster.hosts
                if other.is_old_release and not other.is_faulted
            }

        start, old_hosts = get_time(), list_healthy_old_hosts()
        if self.cluster.has_old_release() and len(old_hosts) < 2:
            return "not_sent"
        outcome, body = await self.cluster.run_cli(host, "finalize")
        self.history.record(
            "finalize", start=start, outcome=outcome, body=body, old_hosts=sorted(old_hosts & list_healthy_old_hosts())
        )
        return outcome

    async def probe_old_release(self) -> None:
        """Starts a host of the previous release on the finalized bucket, which it must refuse."""
        host = Host(self.cluster, "late-old-host", f"s3://{BUCKET}/cluster", ["--cache-size", "16M"], TOKEN)
        host.starts_old_release = True
        try:
            # A fault of the store can end a start for another cause.
            for _ in range(10):
                host.start()
                deadline = get_time() + 60
                while host.child.poll() is None and get_time() < deadline:
                    await asyncio.sleep(0.1)
                log_text = host.log_path.read_text()
                if host.child.poll() is None or FORMAT_REFUSAL in log_text:
                    break
            self.history.record(
                "old_release_start",
                exit_status=host.child.poll(),
                was_ready="host is ready" in log_text,
                names_format=FORMAT_REFUSAL in log_text,
            )
        finally:
            host.kill()

    async def upgrade_in_place(self, host: Host, generator: random.Random, variant: str) -> None:
        """Runs `wakedisk upgrade`, and applies the fault that variant names while the disks move."""
        start, old, log_offset = get_time(), host.child, host.log_path.stat().st_size
        earlier_log_ids = sorted(self.cluster.listed_log_ids)
        command = await asyncio.create_subprocess_exec(
            self.cluster.binary,
            "upgrade",
            "--json",
            "--socket-dir",
            str(host.socket_directory),
            env={},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output_task = asyncio.create_task(command.communicate())
        marker = generator.choice(
            [b"preparing a hand-over", b"drain state changed", b"drain state changed", b"disk is awake"]
        )
        while not output_task.done() and get_time() < start + 30:
            with open(host.log_path, "rb") as log_file:
                log_file.seek(log_offset)
                if marker in log_file.read():
                    break
            await asyncio.sleep(0.01)
        await asyncio.sleep(
            generator.uniform(0, {b"preparing a hand-over": 2.5, b"drain state changed": 0.5}.get(marker, 0.05))
        )
        new = next((child for child in host.list_running_children() if child is not old), None)
        targets = [child for child, side in ((old, "old"), (new, "new")) if child and variant.endswith((side, "both"))]
        if variant.startswith(("kill", "terminate")):
            for child in targets:
                child.send_signal(signal.SIGKILL if variant.startswith("kill") else signal.SIGTERM)
        elif variant.startswith("pause"):
            duration = generator.uniform(1, 14)
            await asyncio.gather(*(self.pause_process(child, asyncio.sleep(duration)) for child in targets))
        elif variant == "cutoff":
            await self.cut_off_hosts([host], generator, asyncio.sleep(generator.uniform(1, 16)))
        elif variant == "interrupt" and command.returncode is None:
            command.send_signal(signal.SIGINT)
        elif variant in ("lost_responses", "seal"):
            await self.inject_host_fault(variant, host, generator)
        await asyncio.wait([output_task], timeout=90)
        if is_hung := not output_task.done():
            command.kill()
        output = (await output_task)[0].decode()
        if variant == "terminate_new" and new:
            for _ in range(900):
                await asyncio.sleep(0.1 * (new.poll() is None))
        deadline = get_time() + 90
        while get_time() < deadline and (
            len(host.list_running_children()) > 1 or '"pid"' in output and old.poll() is None
        ):
            await asyncio.sleep(0.05)
        # A successor whose predecessor died may still exit during its start.
        while (
            get_time() < deadline
            and host.list_running_children()
            and (await host.call_api("GET", "/v1/host"))[0] != "ok"
        ):
            await asyncio.sleep(0.1)
        running = host.list_running_children()
        self.history.record(
            "upgrade",
            host=host.name,
            start=start,
            variant=variant,
            marker=marker.decode(),
            earlier_log_ids=earlier_log_ids,
            output=output,
            exit_status=command.returncode,
            is_hung=is_hung or get_time() >= deadline,
            old_exit_status=old.poll(),
            new_exit_status=new and new.poll(),
            running_count=len(running),
        )
        if len(running) == 1:
            host.child = running[0]
        else:
            host.kill()
        await self.start_host(host)
        is_disconnecting = variant.startswith(("kill", "terminate"))
        fields = {"keeps_journals": True} if is_disconnecting else {}
        self.record_fault(f"upgrade_{variant}", host, start, is_disconnecting=is_disconnecting, **fields)

    async def interrupt_restart(self, host: Host, generator: random.Random) -> None:
        """Pauses or kills a daemon while it suspends its disks, or while the next one resumes them."""
        start, is_kill, is_during_stop = get_time(), generator.random() < 0.35, generator.random() < 0.5
        restart = asyncio.create_task(self.restart_host(host))
        old = host.child
        while not is_during_stop and host.child is old:
            await asyncio.sleep(0.02)
        await asyncio.sleep(generator.uniform(0.01, 0.4) if is_during_stop else generator.uniform(0.5, 2.5))
        child = host.child
        if is_kill:
            child.send_signal(signal.SIGKILL)
            child.wait()
        else:
            await self.pause_process(child, asyncio.sleep(generator.uniform(2, 13)))
        await restart
        await self.start_host(host)
        self.record_fault("kill_in_restart" if is_kill else "restart_paused", host, start, is_disconnecting=True)

    async def kill_secondary_host(self, kind, victim, generator):
        """Kills victim, forces its disks elsewhere, and kills or pauses a host that takes part in the takeover."""
        trigger = asyncio.get_running_loop().create_future()
        others = [host for host in self.cluster.hosts if host is not victim]
        log_offsets = {host: host.log_path.stat().st_size for host in others}
        if kind == "kill_repack_peer":
            for host in others:
                host.relay.on_repack = lambda host=host: trigger.done() or host.is_faulted or trigger.set_result(host)
        victim_task = asyncio.create_task(self.kill_host("kill", victim, generator, 6))
        self.request_evacuation(victim, generator, 0.6)
        deadline = get_time() + 16
        while not trigger.done() and get_time() < deadline:
            await asyncio.wait([trigger], timeout=0.05)
            for host in others if kind == "kill_recoverer" else []:
                with open(host.log_path, "rb") as log_file:
                    log_file.seek(log_offsets[host])
                    if b"recovering log" in log_file.read() and not host.is_faulted and not trigger.done():
                        trigger.set_result(host)
        if trigger.done() and not trigger.result().is_faulted:
            host = trigger.result()
            host.is_faulted = True
            await asyncio.sleep(generator.uniform(0, 0.3 if kind == "kill_repack_peer" else 1.5))
            if generator.random() < 0.6:
                await self.kill_host(kind, host, generator, 2, generator.random() < 0.5)
            else:
                start = get_time()
                await self.pause_process(host, asyncio.sleep(generator.uniform(3, 16)))
                self.record_fault(kind.replace("kill", "pause"), host, start)
            host.is_faulted = False
        trigger.cancel()
        await victim_task

    async def delete_commit_objects(self, host):
        """Breaks a documented assumption, as a negative control: the campaign must then report lost flushes."""
        s3 = S3Client(self.cluster.store_port)
        keys = await s3.list_keys("cluster/logs/")
        for descriptor_key in filter(lambda key: key.endswith("descriptor"), keys):
            if f"127.0.0.1:{host.relay.port}".encode() in await s3.send_request("GET", descriptor_key):
                slot_keys = [
                    key
                    for key in keys
                    if key.startswith(descriptor_key.removesuffix("descriptor")) and key != descriptor_key
                ]
                await asyncio.gather(*(s3.send_request("DELETE", key) for key in slot_keys))

    async def discard_lost_flushes(self, host: Host) -> None:
        """Ends a negative control. A host reports the deleted log as `damaged`, so only a discard shows a lost flush."""

        async def accept_checkpoint(name: str) -> None:
            for _ in range(20):
                if (await host.call_api("POST", f"/v1/disks/{name}/accept-checkpoint", {"discard_flushes": True}, 30))[
                    0
                ] in ("ok", "not_found"):
                    return
                await asyncio.sleep(1)

        await asyncio.sleep(4)
        outcome, page = await host.call_api("GET", f"/v1/disks?host={host.name}")
        await asyncio.gather(*(accept_checkpoint(disk["name"]) for disk in (page["disks"] if outcome == "ok" else [])))

    def corrupt_cache(self, host, generator):
        for path in filter(lambda path: path.is_file(), host.cache_directory.rglob("*")):
            with open(path, "r+b") as cache_file:
                size, mode = path.stat().st_size, generator.choice(["overwrite", "overwrite", "shift", "truncate"])
                if mode == "truncate":
                    cache_file.truncate(size // 3)
                elif mode == "shift":
                    cache_file.seek(65536)
                    data = cache_file.read(32 << 20)
                    cache_file.seek(0)
                    cache_file.write(data)
                else:
                    for _ in range(min(size // 8192, 3000)):
                        cache_file.seek(generator.randrange(min(size, 128 << 20)))
                        cache_file.write(generator.randbytes(3))

    async def inject_host_fault(self, kind, host, generator):
        start, is_dev_store = get_time(), self.cluster.store_kind == "dev-store"
        if kind == "kill":
            self.request_evacuation(host, generator)
            return await self.kill_host(kind, host, generator, generator.uniform(0, 12))
        if kind.startswith("crash"):
            await self.wait_for_unflushed_writes(host, generator, 0.5)
            self.request_evacuation(host, generator, generator.choice([0, 0, 0.4]))
            downtime = generator.choice([0, 0, generator.uniform(0, 8)])
            return await self.kill_host(kind, host, generator, downtime, kind != "crash_with_damaged_journals")
        if kind == "journals_rolled_back":
            return await self.roll_back_journals(host, generator)
        if kind == "store_data_loss":
            host.kill()
            await self.delete_commit_objects(host)
            await self.kill_host(kind, host, generator, 0)
            return await self.discard_lost_flushes(host)
        if kind in ("kill_recoverer", "kill_repack_peer"):
            return await self.kill_secondary_host(kind, host, generator)
        if kind in ("upgrade", "upgrade_faulted"):
            variant = "plain" if kind == "upgrade" else generator.choice(UPGRADE_VARIANTS)
            return None if host.is_old_release else await self.upgrade_in_place(host, generator, variant)
        if kind == "restart_interrupted":
            return await self.interrupt_restart(host, generator)
        if kind == "pause_repeatedly":
            for _ in range(generator.randint(2, 4)):
                await self.pause_process(host, asyncio.sleep(generator.uniform(2.2, 5)))
                await asyncio.sleep(generator.uniform(0.02, 1.5))
        elif kind == "selective_cutoff" and is_dev_store:
            selector = generator.choice(
                [{"request_kind": name} for name in ("put", "get", "list", "delete")]
                + [{"key_contains": text} for text in ("heads/", "packs/", "descriptor", "logs/")]
                + [
                    {"request_kind": "put", "key_contains": text}
                    for text in ("heads/", "packs/", "descriptor", "checkpoints/")
                ]
            )
            fault = {
                "kind": generator.choice(["drop_request", "drop_response", "slow_down", "error_after_apply"]),
                "client": host.name,
                **selector,
            }
            await self.apply_store_faults(
                [fault], self.sleep_with_evacuation(host, generator, generator.uniform(3, 20))
            )
            return self.record_fault(kind, host, start, detail=fault)
        elif kind == "invalid_responses" and is_dev_store:
            names = ("web_page", "empty_success", "redirect", "foreign_not_found", "corrupt_body", "conflict")
            await self.apply_store_faults(
                [{"kind": name, "client": host.name, "probability": 0.04} for name in names],
                asyncio.sleep(generator.uniform(4, 14)),
            )
        elif kind == "busy_fsck":
            outcome, body = await self.cluster.run_cli(
                host, "fsck", *generator.choice([[], ["--verify-data"]]), timeout=60
            )
            self.history.record("fsck", start=start, outcome=outcome, report=body, is_busy=True, host=host.name)
        elif kind in ("pause_short", "pause_long"):
            duration = generator.uniform(0.5, 6) if kind == "pause_short" else generator.choice([14, 18, 24, 24, 65])
            await self.pause_process(host, self.sleep_with_evacuation(host, generator, duration))
        elif kind == "restart":
            await self.restart_host(host, lambda: time.sleep(generator.choice([0, 0, 4, 8])))
        elif kind.startswith("restart_cache_"):
            await self.restart_host(host, lambda: self.replace_saved_cache(kind, host, generator))
        elif kind == "restart_in_outage":
            outage = asyncio.create_task(self.cut_off_hosts([host], generator, asyncio.sleep(generator.uniform(3, 20))))
            await asyncio.sleep(1)
            await asyncio.gather(outage, self.restart_host(host))
        elif kind == "store_cutoff":
            host.relay.mode = generator.choice(["open", "refuse", "delay"])
            await self.cut_off_hosts(
                [host], generator, self.sleep_with_evacuation(host, generator, generator.uniform(3, 24))
            )
            is_partitioned, host.relay.mode = host.relay.mode != "open", "open"
            return self.record_fault(kind, host, start, is_partitioned=is_partitioned)
        elif kind == "peer_partition":
            host.relay.mode = generator.choice(["refuse", "delay"])
            await self.sleep_with_evacuation(host, generator, generator.uniform(4, 15))
            host.relay.mode = "open"
        elif kind == "seal":
            await self.seal_host(host, generator)
        elif kind == "cache_delete":
            shutil.rmtree(host.cache_directory, ignore_errors=True)
        elif kind == "cache_corrupt":
            self.corrupt_cache(host, generator)
        elif kind == "drain":
            await self.drain_host(host, generator)
        elif kind == "lost_responses" and is_dev_store:
            faults = [
                {"kind": name, "client": host.name, "probability": 0.2}
                for name in ("lost_response", "error_after_apply")
            ]
            await self.apply_store_faults(faults, asyncio.sleep(generator.uniform(4, 14)))
        elif kind == "lost_responses":
            for _ in range(generator.randint(4, 14)):
                host.proxy.kill()
                host.proxy.start()
                await asyncio.sleep(generator.uniform(0.2, 1))
        elif kind == "late_requests" and is_dev_store:
            fault = {
                "kind": {"delayed_apply": {"delay_ms": generator.choice([1500, 6000, 20000, 35000])}},
                "client": host.name,
                "probability": 0.25,
            }
            await self.cluster.track_write_delays(
                [fault],
                self.apply_store_faults([fault], self.sleep_with_evacuation(host, generator, generator.uniform(4, 12))),
            )
        elif kind == "late_requests":
            for _ in range(generator.randint(2, 5)):
                await self.pause_process(host.proxy, asyncio.sleep(generator.uniform(0.5, 4)))
                await asyncio.sleep(0.4)
        elif kind == "key_rotation":
            outcome, _ = await self.cluster.run_cli(host, "tenant", "rotate", tenants.ROTATED_KEY_TENANT)
            self.history.record("metrics", totals={f"tenant rotate: {outcome}": 1})
        elif kind == "manual_gc":
            outcome, body = await self.cluster.run_cli(host, "gc")
            self.history.record("gc", outcome=outcome, report=body)
        self.record_fault(kind, host, start, is_disconnecting=kind.startswith("restart") or kind == "drain")

    async def seal_host(self, host, generator):
        """Seals host's log by forcing a scratch disk off it, so that its other disks must be re-attached."""
        path = f"/v1/disks/scratch-{next(self.fault_numbers)}"
        await host.call_api("PUT", path, {"size": 4096})
        if (await host.call_api("POST", f"{path}/wake"))[0] != "ok":
            return
        host.relay.mode = "refuse"
        other_host = generator.choice(
            [other for other in self.cluster.hosts if other is not host and not other.is_faulted] or [host]
        )
        wake = other_host.call_api("POST", f"{path}/wake", {"force": True})
        variant = generator.choice(["running", "paused", "cutoff"])
        await (
            wake
            if variant == "running"
            else self.pause_process(host, wake)
            if variant == "paused"
            else self.cut_off_hosts([host], generator, wake)
        )
        host.relay.mode = "open"
        await other_host.call_api("POST", f"{path}/sleep")

    async def drain_host(self, host, generator):
        """Drains host, in half of the cases while it is cut off or before it is killed."""
        start, variant = get_time(), generator.choice(["plain", "plain", "cutoff", "kill"])
        if variant == "cutoff":
            outage = asyncio.create_task(self.cut_off_hosts([host], generator, asyncio.sleep(generator.uniform(2, 17))))
        is_discarding = generator.random() < 0.3
        path = f"/v1/hosts/{host.name}/drain?discard_unflushed=true" if is_discarding else "/v1/host/drain"
        drain_task = asyncio.create_task(host.call_api("POST", path, timeout=30))
        if variant == "kill":
            await asyncio.wait([drain_task], timeout=generator.uniform(0.05, 1))
            kill_task = asyncio.create_task(self.kill_host("kill", host, generator, 1, generator.random() < 0.5))
        outcome, body = await drain_task
        self.history.record(
            "drain",
            host=host.name,
            start=start,
            outcome=outcome,
            variant=variant,
            is_discarding=is_discarding,
            names=body["slept_disks"] if outcome == "ok" else [],
            message=None if outcome == "ok" else body,
        )
        if variant != "plain":
            await (outage if variant == "cutoff" else kill_task)
        await asyncio.sleep(1)
        while (await host.call_api("DELETE", "/v1/host/drain"))[0] != "ok":
            await asyncio.sleep(0.3)

    async def inject_store_fault(self, kind, generator):
        start, cluster, duration = get_time(), self.cluster, generator.uniform(3, 16)
        if kind == "store_outage":
            await self.cut_off_hosts(cluster.hosts, generator, asyncio.sleep(duration))
        elif kind == "store_pause":
            await self.pause_process(cluster.store, asyncio.sleep(duration))
        elif kind == "store_kill":
            cluster.store.kill()
            await asyncio.sleep(duration / 4)
            await cluster.start_store()
        else:
            settings = (
                {"write_rate": generator.choice([10, 25]), "read_rate": 60}
                if kind == "throttle"
                else {"error_rate": 0.25}
            )
            await cluster.control_store("PUT", "settings", cluster.store_settings | settings)
            await asyncio.sleep(duration)
            await cluster.control_store("PUT", "settings", cluster.store_settings)
        self.record_fault(kind, None, start)

    async def inject_key_loss(self, generator: random.Random) -> None:
        """Removes a tenant's key, and kills the machine or the daemon of a host with a guest of that tenant."""
        sessions = [client.session for client in self.clients if client.tenant == tenants.LOST_KEY_TENANT]
        hosts = [session.host for session in sessions if session and not session.host.is_faulted]
        if self.is_key_lost or not hosts or not self.may_fault_host():
            return
        start, host = get_time(), generator.choice(hosts)
        self.is_key_lost = host.is_faulted = True
        self.start_commits(host, 3)
        await asyncio.sleep(1)
        host_fault = self.inject_host_fault(generator.choice(["kill", "kill", "crash"]), host, generator)
        await tenants.remove_key(self.cluster, generator, host_fault)
        self.is_key_lost = host.is_faulted = False
        self.record_fault("key_loss", None, start, tenant=tenants.LOST_KEY_TENANT)

    def may_fault_host(self) -> bool:
        hosts = self.cluster.hosts
        return sum(host.is_faulted for host in hosts) < min(MAX_FAULTED_HOSTS, len(hosts) - 1)

    async def inject_fault(self, kind, generator):
        if kind == "key_loss":
            return await self.inject_key_loss(generator)
        if kind in ("store_outage", "store_pause", "store_kill", "throttle", "store_errors"):
            if not self.is_store_faulted:
                self.is_store_faulted = True
                await self.inject_store_fault(kind, generator)
                self.is_store_faulted = False
            return
        hosts = [host for host in self.cluster.hosts if not host.is_faulted]
        if self.may_fault_host():
            disk_counts = [
                0.3 + sum(bool(client.session) and client.session.host is host for client in self.clients)
                for host in hosts
            ]
            host = generator.choices(hosts, disk_counts)[0]
            # A negative control shows nothing unless the host has guests with recent flushes.
            host = hosts[disk_counts.index(max(disk_counts))] if kind in NEGATIVE_CONTROLS else host
            host.is_faulted = True
            if kind in NEGATIVE_CONTROLS:
                self.start_commits(host, 3)
                await asyncio.sleep(1)
            await self.inject_host_fault(kind, host, generator)
            host.is_faulted = False

    def restart_exited_hosts(self):
        for host in self.cluster.hosts:
            if not host.is_faulted and not host.is_running():
                self.history.record("unexpected_exit", host=host.name, exit_status=host.child.returncode)
                host.start()

    async def run(self, end_time):
        tasks = []
        await asyncio.sleep(5)
        while get_time() < end_time - 15:
            kind = self.generator.choices(list(self.weights), list(self.weights.values()))[0]
            generator = random.Random(self.generator.random())
            tasks += [] if self.is_paused else [asyncio.create_task(self.inject_fault(kind, generator))]
            await asyncio.sleep(self.generator.uniform(1, 6))
            self.restart_exited_hosts()
        await asyncio.gather(*tasks)
