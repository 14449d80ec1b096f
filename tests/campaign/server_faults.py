"""Faults of the log servers, alone and together with faults of hosts.

A takeover has to wait for ever if a group has lost a stream and another member has restarted, so the schedule avoids that.
"""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable
from typing import Any

import log_servers
from cluster import Host, get_time
from faults import FaultInjector
from log_servers import LogServer

SERVER_WEIGHTS = {
    "server_restart": 3,
    "server_rolling_restart": 2,
    "server_data_lost": 5,
    "servers_paused": 3,
    "servers_cut_off": 3,
    "servers_misrouted": 2,
    "power_loss": 2,
}
HOST_WEIGHTS = {
    "server_partition": 4,
    "host_and_zone_lost": 6,
    "kill_with_one_copy_left": 8,
    "kill_with_two_zones_lagging": 3,
    "kill_with_quorum_unprovable": 3,
    "zombie_with_restarted_server": 6,
    "restart_without_servers": 2,
    "restart_reconfigured": 2,
}
NEGATIVE_CONTROLS = ("server_records_lost", "servers_rolled_back")
CUTTING_MODES = ["refuse", "hold_requests", "hold_responses"]
LOSS_VARIANTS = ["emptied", "rolled_back", "corrupted", "corrupted_while_running"]
SAFE_STATE_TIMEOUT = 8
HEARTBEAT_TRANSIT_TIME = 0.3


class ServerFaultInjector(FaultInjector):
    extra_weights = SERVER_WEIGHTS | HOST_WEIGHTS

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.servers: list[LogServer] = self.cluster.log_servers
        self.host_names = [host.name for host in self.cluster.hosts]
        self.continuity_lock = asyncio.Lock()
        # The groups whose streams are in the latest images of the servers.
        self.saved_groups: set[tuple[str, int]] = set()
        self.crash_times: dict[Host, float] = {}

    def crash_host(self, host: Host) -> None:
        """Kills host without waiting for it. The next fault that is recorded for it starts now."""
        self.crash_times.setdefault(host, get_time())
        host.send_signal(signal.SIGKILL)

    def record_fault(self, kind: str, host: Host | None, start: float, **fields: Any) -> None:
        super().record_fault(kind, host, self.crash_times.pop(host, start), **fields)

    def choose_zones(self, generator: random.Random) -> list[list[LogServer]]:
        """Returns the servers of each zone, in a random order."""
        names = sorted({server.zone for server in self.servers})
        return [[server for server in self.servers if server.zone == name] for name in generator.sample(names, 3)]

    @contextlib.asynccontextmanager
    async def reserve_restarts(self, kind: str, is_data_lost: bool) -> AsyncIterator[bool]:
        """Yields whether every group tolerates the restart of its members, or with is_data_lost the loss of one."""
        if self.continuity_lock.locked():
            self.history.record("metrics", totals={f"skipped {kind}": 1})
            yield False
            return
        async with self.continuity_lock:
            deadline, is_safe = get_time() + SAFE_STATE_TIMEOUT, False
            while not is_safe and get_time() < deadline:
                members = await log_servers.list_members(self.cluster)
                is_safe = all(
                    stream and not stream.is_damaged and (stream.is_open or not is_data_lost) for _, stream in members
                )
                await asyncio.sleep(0 if is_safe else 0.3)
            self.history.record("metrics", totals={f"skipped {kind}": int(not is_safe)})
            yield is_safe

    async def cut_off_servers(
        self, servers: list[LogServer], host_names: list[str], mode: str, wait: Awaitable[Any]
    ) -> None:
        start = get_time()
        for server in servers:
            server.set_mode(host_names, mode)
        await wait
        for server in servers:
            server.set_mode(host_names, "open")
        self.record_fault(f"server_{mode}", None, start)

    async def restart_servers(self, servers: list[LogServer], is_graceful: bool, downtime: float) -> None:
        start = get_time()
        for server in servers if is_graceful else []:
            server.send_signal(signal.SIGTERM)
            server.send_signal(signal.SIGCONT)
            exit_status = await server.wait_for_exit(30)
            self.history.record("termination", host=server.name, start=start, exit_status=exit_status)
        for server in servers:
            server.kill()
        await asyncio.sleep(downtime)
        await asyncio.gather(*(server.start_server() for server in servers))
        self.record_fault("server_down", None, start)

    async def prepare_loss(self, servers: list[LogServer], variant: str, generator: random.Random) -> None:
        if variant == "rolled_back":
            self.saved_groups = await log_servers.list_groups(self.cluster)
            await asyncio.gather(*(server.save_data() for server in servers))
            await asyncio.sleep(generator.uniform(0.3, 2))

    async def roll_back_beside_restart(self, servers: list[LogServer]) -> None:
        """Rolls back servers, which are stopped, unless that would remove a whole stream outside a negative control."""
        await asyncio.sleep(HEARTBEAT_TRANSIT_TIME)
        is_negative_control = servers == self.servers
        if is_negative_control or servers and await log_servers.list_groups(self.cluster) <= self.saved_groups:
            for server in servers:
                server.backup_path.replace(server.data_path)
            self.history.record("metrics", totals={"rollbacks_beside_restarts": 1})

    async def lose_data(self, servers: list[LogServer], variant: str, generator: random.Random) -> None:
        """Returns once servers run again. It kills them before its first suspension, unless they must keep running."""
        start = get_time()
        for server in servers:
            if variant != "corrupted_while_running":
                server.kill()
            if variant == "emptied":
                shutil.rmtree(server.data_path.parent)
            elif variant == "rolled_back":
                server.backup_path.replace(server.data_path)
            else:
                server.corrupt_data(generator)
        await asyncio.sleep(generator.uniform(4, 9) if variant == "corrupted_while_running" else 0)
        await self.restart_servers(servers, False, generator.choice([0, 0, 0, 3, 8]))
        self.record_fault(f"server_{variant}", None, start)

    async def lose_host_and_zone(self, kind: str, host: Host, generator: random.Random) -> None:
        """With kill_with_one_copy_left, the last batches reach two zones: one loses them, and the other is silent. With
        kill_with_two_zones_lagging, they reach only the one that loses them."""
        (lost, silent, lagging), variant = self.choose_zones(generator), generator.choice(LOSS_VARIANTS)
        await self.prepare_loss(lost, variant, generator)
        tasks = []
        if kind == "kill_with_one_copy_left":
            await self.delay_last_batches(lagging, host, generator)
            wait = asyncio.sleep(generator.uniform(4, 9))
            tasks = [self.cut_off_servers(silent, self.host_names, generator.choice(CUTTING_MODES), wait)]
        elif kind == "kill_with_two_zones_lagging":
            await self.delay_last_batches(lagging + silent, host, generator)
        self.crash_host(host)
        self.request_evacuation(host, generator, 0.7)
        tasks += [self.kill_host("host_and_zone_lost", host, generator, generator.uniform(2, 8))]
        await asyncio.gather(*tasks, self.lose_data(lost, variant, generator))

    async def delay_last_batches(self, servers: list[LogServer], host: Host, generator: random.Random) -> None:
        """Kills host before it replaces servers, which never receive its last batches."""

        async def kill_host() -> None:
            sessions, deadline = self.start_commits(host, 1), get_time() + 0.9
            expected_counts = {session: session.commit_count + generator.randint(2, 4) for session in sessions}
            while get_time() < deadline and all(s.commit_count < count for s, count in expected_counts.items()):
                await asyncio.sleep(0.002)
            self.crash_host(host)
            for server in servers:
                server.set_mode([host.name], "refuse")
            await asyncio.sleep(0.02)

        await self.cut_off_servers(servers, [host.name], "hold_requests", kill_host())

    async def hide_quorum(self, host: Host, generator: random.Random) -> None:
        """Of the two zones that have the last flushes, one is rolled back. The other returns only after a takeover could."""
        absent, rolled_back, lagging = self.choose_zones(generator)
        await self.prepare_loss(rolled_back, "rolled_back", generator)
        await self.delay_last_batches(lagging, host, generator)
        for server in absent + rolled_back:
            server.kill()
        await self.roll_back_beside_restart(rolled_back)
        self.request_evacuation(host, generator, 0.7)
        await asyncio.gather(
            self.restart_servers(absent, False, generator.uniform(6, 10)),
            self.restart_servers(rolled_back, False, 0),
            self.kill_host("kill", host, generator, generator.uniform(2, 6)),
        )

    async def create_zombie(self, host: Host, generator: random.Random) -> None:
        """Lets peers fence only two zones of host's log and restarts one of those, so that two servers have no fence."""
        (restarted, unfenced, _), variant = self.choose_zones(generator), generator.choice([None, *LOSS_VARIANTS[:2]])

        async def restart_fenced_zone() -> None:
            self.request_evacuation(host, generator, 0.8)
            await asyncio.sleep(generator.uniform(4, 7))
            await (
                self.lose_data(restarted, variant, generator) if variant else self.restart_servers(restarted, False, 0)
            )
            host.send_signal(signal.SIGCONT)
            await asyncio.sleep(generator.uniform(1, 3))

        await self.prepare_loss(restarted, variant, generator)
        start, peer_names = get_time(), [name for name in self.host_names if name != host.name]
        host.relay.mode = "refuse"
        self.start_commits(host, 10)
        if generator.random() < 0.5:
            host.send_signal(signal.SIGSTOP)
        wait = self.cut_off_servers(unfenced, peer_names, "refuse", restart_fenced_zone())
        if generator.random() < 0.4:
            # Only its lease then keeps host from answering reads.
            wait = self.cut_off_servers(self.servers, [host.name], generator.choice(CUTTING_MODES), wait)
        await self.cut_off_hosts([host], generator, wait)
        host.relay.mode = "open"
        self.record_fault("zombie_with_restarted_server", host, start)

    async def crash_all(self, hosts: list[Host], rolled_back: list[LogServer], generator: random.Random) -> None:
        """Kills hosts and every server at the same moment."""
        for host in hosts:
            self.start_commits(host, 3)
        await self.prepare_loss(rolled_back, "rolled_back", generator)
        for host in hosts:
            self.crash_host(host)
        for server in self.servers:
            server.send_signal(signal.SIGKILL)
        await self.roll_back_beside_restart(rolled_back)

    async def start_all(self, hosts: list[Host], generator: random.Random) -> None:
        await asyncio.gather(
            *(self.kill_host("kill", host, generator, generator.uniform(0, 4)) for host in hosts),
            *(self.restart_servers([server], False, generator.uniform(0, 6)) for server in self.servers),
        )

    async def cut_power(self, generator: random.Random) -> None:
        hosts, self.is_paused = self.cluster.hosts, True
        while any(host.is_faulted for host in hosts):
            await asyncio.sleep(0.05)
        for host in hosts:
            host.is_faulted = True
        async with self.reserve_restarts("power_loss", True) as is_safe:
            if is_safe:
                start = get_time()
                await self.crash_all(hosts, generator.choice([[], self.choose_zones(generator)[0]]), generator)
                await self.start_all(hosts, generator)
                self.record_fault("server_power_loss", None, start)
        for host in hosts:
            host.is_faulted = self.is_paused = False

    async def run_negative_control(self, kind: str, host: Host, generator: random.Random) -> None:
        """Breaks a documented assumption: every server loses host's last flushes."""
        if kind == "servers_rolled_back":
            # No heartbeat may publish the batches that the images lack.
            await self.cut_off_hosts([host], generator, self.crash_all([host], self.servers, generator))
            await self.start_all([host], generator)
        else:
            self.crash_host(host)
            await asyncio.gather(
                self.lose_data(self.servers, "emptied", generator), self.kill_host(kind, host, generator, 0)
            )
            await asyncio.gather(*map(self.discard_lost_flushes, self.cluster.hosts))

    async def inject_host_fault(self, kind: str, host: Host, generator: random.Random) -> None:
        start = get_time()
        if kind == "server_partition":
            zones = self.choose_zones(generator)[: generator.randint(1, 3)]
            wait = self.sleep_with_evacuation(host, generator, generator.uniform(0.3, 12))
            servers = [server for zone in zones for server in zone]
            await self.cut_off_servers(servers, [host.name], generator.choice([*CUTTING_MODES, "slow"]), wait)
        elif kind == "restart_without_servers":
            restart = asyncio.create_task(self.restart_host(host))
            wait = asyncio.wait([restart], timeout=20)
            await self.cut_off_servers(self.servers, [host.name], generator.choice(CUTTING_MODES), wait)
            await restart
            self.record_fault(kind, host, start, is_disconnecting=True)
        elif kind == "restart_reconfigured":
            self.cluster.choose_log_flags(host, generator)
            await self.restart_host(host)
            self.record_fault(kind, host, start, is_disconnecting=True)
        elif kind in HOST_WEIGHTS or kind in NEGATIVE_CONTROLS:
            async with self.reserve_restarts(kind, True) as is_safe:
                if is_safe:
                    self.history.record("metrics", totals={kind: 1})
                    await self.inject_combined_fault(kind, host, generator)
        else:
            await super().inject_host_fault(kind, host, generator)

    def inject_combined_fault(self, kind: str, host: Host, generator: random.Random) -> Awaitable[None]:
        if kind in NEGATIVE_CONTROLS:
            return self.run_negative_control(kind, host, generator)
        if kind == "kill_with_quorum_unprovable":
            return self.hide_quorum(host, generator)
        if kind == "zombie_with_restarted_server":
            return self.create_zombie(host, generator)
        return self.lose_host_and_zone(kind, host, generator)

    async def misroute_servers(self, generator: random.Random) -> None:
        """Makes one address reach the server of another zone."""
        (server, *_), (other, *_), _ = self.choose_zones(generator)
        start, server.upstream_port = get_time(), other.port
        server.configure_relay()
        await asyncio.sleep(generator.uniform(0.3, 8))
        server.upstream_port = server.port
        server.configure_relay()
        self.record_fault("server_misrouted", None, start)

    async def interrupt_servers(self, kind: str, generator: random.Random) -> None:
        zones, start = self.choose_zones(generator), get_time()
        servers = [server for zone in zones[: generator.choice([1, 1, 2, 3])] for server in zone]
        if kind == "servers_cut_off":
            wait = asyncio.sleep(generator.uniform(0.3, 12))
            return await self.cut_off_servers(
                servers, self.host_names, generator.choice([*CUTTING_MODES, "slow"]), wait
            )
        async with self.reserve_restarts(kind, kind in ("server_data_lost", "servers_misrouted")) as is_safe:
            if not is_safe:
                return
            if kind == "servers_paused":
                duration = generator.uniform(0.1, 8)
                await asyncio.gather(*(self.pause_process(server, asyncio.sleep(duration)) for server in servers))
                self.record_fault("server_paused", None, start)
            elif kind == "server_restart":
                await self.restart_servers(servers, generator.random() < 0.3, generator.choice([0, 0, 2, 6]))
            elif kind == "server_rolling_restart":
                for server in self.servers:
                    await self.restart_servers([server], True, 0)
                    await asyncio.sleep(generator.uniform(0, 1))
            elif kind == "servers_misrouted":
                await self.misroute_servers(generator)
            else:
                variant = generator.choice(LOSS_VARIANTS)
                await self.prepare_loss(zones[0], variant, generator)
                await self.lose_data(zones[0], variant, generator)

    async def inject_fault(self, kind: str, generator: random.Random) -> None:
        if kind == "power_loss":
            await self.cut_power(generator)
        elif kind in SERVER_WEIGHTS:
            await self.interrupt_servers(kind, generator)
        else:
            await super().inject_fault(kind, generator)
