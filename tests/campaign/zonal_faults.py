"""Faults of the log stores, alone and together with faults of hosts."""

import asyncio
import random
import signal
from collections.abc import Awaitable
from typing import Any

import inventory
from cluster import Host, Zone, get_time
from faults import FaultInjector

ZONE_WEIGHTS = {"zone_slow": 2, "zone_down": 3, "zones_down": 2, "zone_errors": 2, "zone_emptied": 4}
HOST_WEIGHTS = {
    "zone_partition": 4,
    "host_and_zone_lost": 6,
    "zombie_with_emptied_zone": 6,
    "zone_emptied_in_takeover": 3,
    "restart_reconfigured": 3,
    "kill_with_slots_lost_and_zone_silent": 6,
}
NEGATIVE_CONTROL = "zone_records_lost"


class ZonalFaultInjector(FaultInjector):
    extra_weights = ZONE_WEIGHTS | HOST_WEIGHTS

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.erasure_lock = asyncio.Lock()

    async def apply_zone_faults(self, zones: list[Zone], faults: list[dict[str, Any]], wait: Awaitable[Any]) -> None:
        paths = {f"faults/{next(self.fault_numbers)}": fault for fault in faults}
        await asyncio.gather(*(zone.set_control(path, fault) for zone in zones for path, fault in paths.items()))
        await wait
        await asyncio.gather(*(zone.set_control(path, None) for zone in zones for path in paths))

    async def cut_off_zones(
        self, zones: list[Zone], hosts: list[Host], generator: random.Random, wait: Awaitable[Any]
    ) -> None:
        kind = generator.choice(["disconnect", "drop_request", "drop_response", "internal_error"])
        await self.apply_zone_faults(zones, [{"kind": kind, "client": host.name} for host in hosts], wait)

    async def choose_erasable_zone(self, generator: random.Random) -> Zone:
        """Returns a zone whose loss keeps the assumption that at most one log store of each log has lost data."""
        degraded_zones = await inventory.find_degraded_zones(self.cluster)
        return generator.choice([zone for zone in self.cluster.zones if zone in degraded_zones] or self.cluster.zones)

    async def empty_zone(self, zone: Zone) -> None:
        start = get_time()
        await zone.erase_objects()
        self.history.record("zone_erasure", zone=zone.bucket, start=start)

    async def lose_host_and_zone(self, kind: str, host: Host, generator: random.Random) -> None:
        async with self.erasure_lock:
            zone = await self.choose_erasable_zone(generator)
            tasks = [asyncio.create_task(self.kill_host(kind, host, generator, generator.uniform(2, 14)))]
            self.request_evacuation(host, generator, 0.7)
            await asyncio.sleep(generator.uniform(0.3, 3.5) if kind == "zone_emptied_in_takeover" else 0)
            await self.empty_zone(zone)
        if generator.random() < 0.5:
            tasks.append(asyncio.create_task(self.inject_zone_fault("zone_down", generator, zone)))
        await asyncio.gather(*tasks)

    async def create_zombie(self, host: Host, generator: random.Random) -> None:
        """Lets peers seal only two zones of host's log and empties one of those, so that host has a quorum without seals."""

        async def empty_sealed_zone() -> None:
            await asyncio.sleep(generator.uniform(0, 1))
            self.request_evacuation(host, generator, 0.8)
            await asyncio.sleep(generator.uniform(1, 8))
            await self.empty_zone(zone)
            await asyncio.sleep(generator.uniform(0, 2))
            host.send_signal(signal.SIGCONT)
            await asyncio.sleep(generator.uniform(1, 4))

        async with self.erasure_lock:
            zone = await self.choose_erasable_zone(generator)
            unsealed_zone = generator.choice([other for other in self.cluster.zones if other is not zone])
            peers = [peer for peer in self.cluster.hosts if peer is not host]
            host.relay.mode = "refuse"
            if generator.random() < 0.7:
                host.send_signal(signal.SIGSTOP)
            await self.cut_off_hosts(
                [host], generator, self.cut_off_zones([unsealed_zone], peers, generator, empty_sealed_zone())
            )
            host.relay.mode = "open"

    async def lose_slots_beside_silent_zone(self, kind: str, host: Host, generator: random.Random) -> None:
        """Kills host, deletes its log's slots in one zone and cuts off a second. Only the third copy then has the flushes."""

        async def delete_slots() -> None:
            s3 = inventory.connect_zone(zone)
            await s3.delete_keys(
                [
                    key
                    for key in await s3.list_keys("")
                    if "/group-" not in key and any(log_id in key for log_id in log_ids)
                ]
            )
            await asyncio.sleep(generator.uniform(7, 12))

        async def list_unrecovered_logs() -> set[str]:
            return {
                log_id
                for log_id, descriptor in (await inventory.read_descriptors(self.cluster)).items()
                if descriptor.host_name == host.name and not descriptor.is_recovered
            }

        async with self.erasure_lock:
            zone, log_ids = await self.choose_erasable_zone(generator), await list_unrecovered_logs()
            silent_zone = generator.choice([other for other in self.cluster.zones if other is not zone])
            kill_task = asyncio.create_task(self.kill_host(kind, host, generator, generator.uniform(2, 14)))
            self.request_evacuation(host, generator, 0.7)
            start = get_time()
            await self.cut_off_zones([silent_zone], self.cluster.hosts, generator, delete_slots())
            self.record_fault("zone_down", None, start)
            await kill_task
            while log_ids & await list_unrecovered_logs() and get_time() < start + 90:
                await asyncio.sleep(0.5)

    async def delete_zone_records(self) -> None:
        """Breaks a documented assumption, as a negative control: deletes all slots, and keeps the markers."""
        for s3 in map(inventory.connect_zone, self.cluster.zones):
            await s3.delete_keys([key for key in await s3.list_keys("") if "/group-" not in key])

    async def inject_host_fault(self, kind: str, host: Host, generator: random.Random) -> None:
        start = get_time()
        if kind in ("host_and_zone_lost", "zone_emptied_in_takeover"):
            return await self.lose_host_and_zone(kind, host, generator)
        if kind == "kill_with_slots_lost_and_zone_silent":
            return await self.lose_slots_beside_silent_zone(kind, host, generator)
        if kind == NEGATIVE_CONTROL:
            await self.pause_process(
                host, self.cut_off_hosts(self.cluster.hosts, generator, self.delete_zone_records())
            )
            await self.kill_host(kind, host, generator, 0)
            return await asyncio.gather(*map(self.discard_lost_flushes, self.cluster.hosts))
        if kind == "zone_partition":
            zones = generator.sample(self.cluster.zones, generator.randint(1, 3))
            await self.cut_off_zones(
                zones, [host], generator, self.sleep_with_evacuation(host, generator, generator.uniform(1, 15))
            )
        elif kind == "zombie_with_emptied_zone":
            await self.create_zombie(host, generator)
        elif kind == "restart_reconfigured":
            self.cluster.choose_log_flags(host, generator)
            await self.restart_host(host)
        else:
            return await super().inject_host_fault(kind, host, generator)
        self.record_fault(kind, host, start, is_disconnecting=kind == "restart_reconfigured")

    async def inject_zone_fault(self, kind: str, generator: random.Random, zone: Zone) -> None:
        start, hosts, duration = get_time(), self.cluster.hosts, generator.uniform(0.5, 15)
        if kind == "zone_emptied":
            async with self.erasure_lock:
                await self.empty_zone(await self.choose_erasable_zone(generator))
        elif kind == "zone_slow":
            await zone.set_control(
                "settings", {"latency": generator.choice(["10ms..60ms", "50ms..300ms", "500ms..2500ms"])}
            )
            await asyncio.sleep(duration)
            await zone.set_control("settings", {"profile": "zonal"})
        elif kind == "zone_errors":
            kinds = [
                "lost_response",
                "error_after_apply",
                "slow_down",
                "conflict",
                {"delayed_apply": {"delay_ms": generator.choice([500, 4000, 15000])}},
            ]
            faults = [{"kind": name, "client": host.name, "probability": 0.05} for name in kinds for host in hosts]
            zones = generator.sample(self.cluster.zones, generator.randint(1, 3))
            await self.cluster.track_write_delays(
                faults, self.apply_zone_faults(zones, faults, asyncio.sleep(duration))
            )
        else:
            zones = [zone] if kind == "zone_down" else generator.sample(self.cluster.zones, generator.randint(2, 3))
            await self.cut_off_zones(zones, hosts, generator, asyncio.sleep(duration))
        self.record_fault(kind, None, start)

    async def inject_fault(self, kind: str, generator: random.Random) -> None:
        if kind in ZONE_WEIGHTS:
            return await self.inject_zone_fault(kind, generator, generator.choice(self.cluster.zones))
        await super().inject_fault(kind, generator)
