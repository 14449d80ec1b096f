"""What each machine does in each scenario. Machines coordinate only by their clocks."""

import argparse
import json
import signal
import subprocess
import time
from pathlib import Path

import links
from machine import HOST_PORTS, LOG_BUCKETS, RELAY_PORT, UNLIMITED_STORE, Machine

HOST_START_SECONDS = 3
READ_BACK_SECONDS = 25
SET_LINK_RATE = Path(__file__).parent.parent / "scenarios" / "set-link-rate.sh"


class Flush:
    """The open loop of real blocks on every host. The other scenarios with a load extend this one."""

    is_zonal = False
    duration = 46
    """Seconds of load."""
    preparation_seconds = 0
    wake_seconds = 9
    """From the start of a generator to that of its load."""
    read_back_seconds = READ_BACK_SECONDS

    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.index = args.hosts.index(args.machine) if args.machine in args.hosts else 0
        self.host_time = args.store_start_seconds + self.preparation_seconds
        self.load_time: int = self.host_time + HOST_START_SECONDS + self.wake_seconds
        self.duration = args.duration or self.get_default_duration()
        self.end_time: int = self.load_time + self.duration
        self.total_seconds = self.end_time + self.read_back_seconds
        self.host_options = " ".join(
            [f"--log-store s3://{name}/dev" for name in LOG_BUCKETS] * self.is_zonal
            + args.host_args
        )

    def get_default_duration(self) -> int:
        return self.duration

    def run_shard(self, machine: Machine) -> None:
        """The store is the standard one from the hosts' start to the end of the load."""
        options = f"--base-dir {self.args.store_directory.resolve()}"
        if self.preparation_seconds:
            machine.start_shard(f"{options} {UNLIMITED_STORE}")
            machine.wait_until(self.host_time)
            machine.configure_shard()
        else:
            machine.start_shard(options)
        self.disturb_shard(machine)
        machine.wait_until(self.end_time + 1)
        machine.configure_shard(write_rate=0, read_rate=0)

    def disturb_shard(self, machine: Machine) -> None:
        pass

    def run_log_server(self, machine: Machine) -> None:
        pass

    def run_host(self, machine: Machine) -> None:
        machine.start_router()
        image = {
            "disk_count": len(self.args.hosts) * self.args.aged_disks,
            "disk_size": self.args.aged_gib << 30,
            "compressibility": 128,
            "divergence_interval": 4 << 20,
        }
        (machine.work_directory / "image.json").write_text(json.dumps(image))
        self.prepare_disks(machine)
        machine.wait_until(self.host_time)
        self.start_host(machine)
        machine.wait_until(self.host_time + HOST_START_SECONDS)
        machine.start_process(
            "relay",
            f"bench relay --listen {self.args.listen}:{RELAY_PORT} --socket-dir host-sockets",
        )
        self.run_load(machine)
        machine.wait_until(self.end_time - 2)
        machine.start_host("reader", "--gc-rate 0")

    def prepare_disks(self, machine: Machine) -> None:
        pass

    def start_host(self, machine: Machine) -> None:
        machine.start_host("host", self.host_options, self.args.host_binary)

    def start_benchmark(self, machine: Machine, name: str, options: str) -> None:
        """Uses this host's aged disks, and reads them back on a new host with an empty cache."""
        machine.start_process(
            name,
            f"bench {name} --json --disks {self.args.disks} --aged . --first-aged-disk {self.index * self.args.aged_disks}"
            f" --reader-api {machine.get_api_url('reader')} {options}",
        )

    def run_load(self, machine: Machine, options: str = "") -> None:
        self.start_benchmark(
            machine,
            "flush",
            f"{self.args.load} --api {machine.get_api_url('host')} --warm-up 0s --interval 2s"
            f" --start-at {machine.start_time + self.load_time} --duration {self.duration}s {options}",
        )

    def get_host_url(self, index: int) -> str:
        return f"http://{self.args.hosts[index % len(self.args.hosts)]}:{HOST_PORTS['host']}"


class ZonalFlush(Flush):
    """The same with log stores."""

    is_zonal = True


class Jobs(Flush):
    """Skewed recorded jobs, with sleeps, wakes, snapshots, and forks that wake on the next host."""

    duration = 3600
    wake_seconds = 60
    read_back_seconds = 300

    def run_load(self, machine: Machine, options: str = "") -> None:
        self.start_benchmark(
            machine,
            "jobs",
            "--trace real-sqlite-wal,real-sqlite-rollback,real-git-fsync,real-dpkg,git,pip"
            f" --disk-skew 0.5 --lifecycle-fraction 0.1 --api {machine.get_api_url('host')}"
            f" --standby-api {self.get_host_url(self.index + 1)} --relay-port {RELAY_PORT}"
            f" --start-at {machine.start_time + self.load_time}"
            f" --duration {self.duration}s --interval 300",
        )


class Takeover(Flush):
    """Up to six hosts fall silent in turn. Their disks wake anywhere, alternately with and without force."""

    first_failure_seconds = 20
    failure_interval = 12

    def count_lost_hosts(self) -> int:
        return min(6, len(self.args.hosts) // 2)

    def get_default_duration(self) -> int:
        failure_seconds = self.failure_interval * self.count_lost_hosts()
        return self.first_failure_seconds + (failure_seconds or 26)

    def is_forced(self) -> bool:
        return self.index % 2 == 0

    def start_takeover(self, machine: Machine, options: str) -> None:
        survivor_count = len(self.args.hosts) - self.count_lost_hosts()
        standby_url = self.get_host_url(-1 - self.index % survivor_count)
        self.start_benchmark(
            machine,
            "takeover",
            f"{self.args.load} --standby-api {standby_url} --standby-on auto --relay-port {RELAY_PORT} {options}",
        )

    def run_load(self, machine: Machine, options: str = "") -> None:
        if self.index >= self.count_lost_hosts():
            return super().run_load(machine)
        api_url = machine.get_api_url("host")
        failure_time = self.load_time + self.first_failure_seconds
        failure_time += self.failure_interval * self.index
        self.start_takeover(
            machine,
            f"--api {api_url} --scenario {'kill' if self.is_forced() else 'detect'}"
            f" --failure-at {machine.start_time + failure_time} --verify-after {self.end_time - failure_time}s",
        )
        # The disks of another lost host must not wake here.
        machine.wait_until(self.load_time + 5)
        machine.run_command(
            "cordon", f"cordon {self.args.machine}-host --api {api_url}"
        )
        machine.wait_until(failure_time - 0.01)
        # Like a destroyed machine, and unlike a killed process, a stopped one refuses no connection.
        machine.processes["host"].send_signal(signal.SIGSTOP)


class ZonalTakeover(Takeover):
    """The same with log stores."""

    is_zonal = True


class DestroyedHost(Takeover):
    """You destroy the first host's machine 15 to 35 s into the load. Its guests run on the second."""

    def count_lost_hosts(self) -> int:
        return 2

    def run_load(self, machine: Machine, options: str = "") -> None:
        if self.index == 1:
            self.start_takeover(
                machine, f"--api {self.get_host_url(0)} --verify-after 25s"
            )
        elif self.index > 1:
            Flush.run_load(self, machine)


class ZoneLoss(ZonalTakeover):
    """A third of the hosts fall silent together with their zone's log store, which also loses its objects."""

    failure_interval = 0

    def count_lost_hosts(self) -> int:
        return len(self.args.hosts) // 3

    def is_forced(self) -> bool:
        return True

    def disturb_shard(self, machine: Machine) -> None:
        machine.wait_until(self.load_time + self.first_failure_seconds)
        bucket = LOG_BUCKETS[0]
        machine.control_shard("PUT", "faults/1", kind="drop_request", bucket=bucket)
        machine.control_shard("DELETE", f"buckets/{bucket}/objects")


class Wake(Flush):
    """Beside the open loop, each host starts node-build on its other aged disks, none of which it has cached."""

    duration = 60
    preparation_seconds = 50
    cold_start_seconds = 24

    def count_starts(self) -> int:
        return int(self.args.aged_disks - self.args.disks)

    def prepare_disks(self, machine: Machine) -> None:
        args, count = self.args, self.count_starts()
        if count == 0:
            return
        machine.wait_until(args.store_start_seconds)
        machine.start_host("spare", "--gc-rate 0")
        machine.wait_until(args.store_start_seconds + 2)
        machine.start_process(
            "wake",
            "bench wake --json --case cold-start --condition clean --previous same --trace node-build --fill reads"
            f" --disks {count} --aged . --first-aged-disk {(self.index + 1) * args.aged_disks - count}"
            f" --api {machine.get_api_url('spare')} --standby-api {machine.get_api_url('host')}"
            f" --start-at {machine.start_time + self.load_time + self.cold_start_seconds}",
        )


class IdleWake(Wake):
    """A third of the hosts have only the open loop, and the others only start node-build on as many disks."""

    def count_starts(self) -> int:
        return int(self.args.disks) if self.index >= len(self.args.hosts) // 3 else 0

    def run_load(self, machine: Machine, options: str = "") -> None:
        if self.count_starts() == 0:
            super().run_load(machine)


class Upgrade(Flush):
    """Each host of --host-binary restarts as --binary in turn, while its guests reconnect."""

    first_restart_seconds = 14
    restart_interval = 2

    def get_default_duration(self) -> int:
        restart_seconds = self.restart_interval * len(self.args.hosts)
        return self.first_restart_seconds + restart_seconds + 20

    def run_load(self, machine: Machine, options: str = "") -> None:
        super().run_load(machine, "--reconnect")
        restart_time = self.load_time + self.first_restart_seconds
        # No old host can recover a new one, so two new hosts start first.
        if self.index < 2:
            machine.wait_until(restart_time - 4)
            machine.start_host("spare", self.host_options)
        machine.wait_until(restart_time + self.restart_interval * self.index)
        machine.processes["host"].terminate()
        machine.processes["host"].wait(self.duration)
        machine.start_host("host", self.host_options)


class Overload(Flush):
    """Each of --triggers lasts 20 s, and is followed by 40 s without one."""

    first_trigger_seconds = 20
    trigger_seconds = 20
    trigger_interval = 60

    def get_default_duration(self) -> int:
        return self.first_trigger_seconds + self.trigger_interval * len(
            self.args.triggers
        )

    def list_triggers(self) -> list[tuple[list[str], int]]:
        """Returns each trigger's parts and start time."""
        first_time = self.load_time + self.first_trigger_seconds
        return [
            (trigger.split("+"), first_time + self.trigger_interval * index)
            for index, trigger in enumerate(self.args.triggers)
        ]

    def disturb_shard(self, machine: Machine) -> None:
        is_first = self.args.machine == self.args.shards[0]
        for parts, start_time in self.list_triggers():
            machine.wait_until(start_time)
            changes: dict[str, str | int] = {}
            if "throttling" in parts:
                # Four partitions then allow half of the hosts' PUT budgets, without their deletions.
                changes["write_rate"] = 14 * len(self.args.hosts)
            if "slow-shard" in parts and is_first:
                changes["link_rate"] = self.args.slow_rate
            machine.configure_shard(**changes)
            if "starved-shard" in parts and is_first:
                for _ in range(self.trigger_seconds):
                    machine.processes["shard"].send_signal(signal.SIGSTOP)
                    time.sleep(0.9)
                    machine.processes["shard"].send_signal(signal.SIGCONT)
                    time.sleep(0.1)
            machine.wait_until(start_time + self.trigger_seconds)
            machine.configure_shard()

    def run_load(self, machine: Machine, options: str = "") -> None:
        super().run_load(machine)
        command = ["env", f"LINK_DEVICE={self.args.link_device}", str(SET_LINK_RATE)]
        for parts, start_time in self.list_triggers():
            if "slow-links" in parts:
                machine.wait_until(start_time)
                try:
                    subprocess.run([*command, self.args.slow_rate], check=True)
                    machine.wait_until(start_time + self.trigger_seconds)
                finally:
                    subprocess.run([*command, "unlimited"], check=True)


class Links(Flush):
    """No load: the round trips and the throughput between the hosts and the shards."""

    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.load_time, self.total_seconds = 0, links.DURATION + 1

    def run_shard(self, machine: Machine) -> None:
        links.serve_measurements(machine)

    def run_host(self, machine: Machine) -> None:
        links.measure_links(machine)


SCENARIOS = {
    "links": Links,
    "flush": Flush,
    "flush-zonal": ZonalFlush,
    "jobs": Jobs,
    "takeover": Takeover,
    "takeover-zonal": ZonalTakeover,
    "destroyed-host": DestroyedHost,
    "zone-loss": ZoneLoss,
    "wake": Wake,
    "wake-idle": IdleWake,
    "upgrade": Upgrade,
    "overload": Overload,
}
TRIGGERS = ["slow-links", "slow-shard", "starved-shard", "throttling"]
