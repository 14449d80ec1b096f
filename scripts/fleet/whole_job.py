"""The scenario in which every host runs `bench fleet`."""

import argparse
import json
import signal
from threading import Thread

import links
from machine import HOST_NAMES, HOST_PORTS, LOG_SERVER_PORT, RELAY_PORT, Machine
from scenarios import HOST_START_SECONDS, Flush

ZONE_COUNT = 3
# The fixed time of `bench fleet` between the load and the sleeps.
DRAIN_SECONDS = 4
WAVE_SECONDS = 8
# Of each partition.
STANDARD_WRITE_RATE, STANDARD_READ_RATE = 3500, 5500
PHASES = ["preparation", "wake", "steady", "recovery", "sleep", "verification"]


class WholeJob(Flush):
    """Wakes, flushes and sandboxes with log servers, the loss of a zone, sleeps and a read-back. Needs no `prepare`."""

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument_group("whole-job").add_argument
        add(
            "--phase-seconds",
            type=int,
            nargs=len(PHASES),
            default=[20, 20, 50, 30, 20, 60],
            metavar=tuple(phase.upper() for phase in PHASES),
        )
        add(
            "--job",
            default="--disks 800 --rate 5 --disk-skew 1 --real-blocks",
            help="options of `bench fleet`",
        )
        add("--hosts-per-machine", type=int, default=1, choices=range(1, 11))
        add("--log-server-capacity", default="8G")
        add("--partitions", type=int, default=4, help="of the store")
        add(
            "--store-share",
            type=float,
            default=1,
            help="multiplies the store's rate limits, for a fleet of that fraction of the full size",
        )
        add(
            "--read-back-waves",
            type=int,
            default=1,
            help=f"groups of hosts that begin their read-back {WAVE_SECONDS} s apart, which 100 hosts need",
        )
        add(
            "--standby-count",
            type=int,
            default=1000,
            help="survivors that share the disks of each lost host; 0 loses no zone",
        )

    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.durations = dict(zip(PHASES, args.phase_seconds, strict=True))
        self.times = {}
        next_time = self.host_time + HOST_START_SECONDS
        for phase, duration in self.durations.items():
            self.times[phase] = next_time + DRAIN_SECONDS * (phase == "sleep")
            next_time = self.times[phase] + duration
        self.load_time, self.total_seconds = self.times["steady"], next_time + 2
        self.host_names = HOST_NAMES[: args.hosts_per_machine]

    def is_lost(self, index: int) -> bool:
        """`index` is that of a machine in --hosts or in --log-servers."""
        return self.args.standby_count > 0 and index % ZONE_COUNT == 0

    def run_shard(self, machine: Machine) -> None:
        """The store always has the standard latency, and has its rate limits from the wakes to the read-back."""
        machine.start_shard("--write-rate 0 --read-rate 0")
        machine.wait_until(self.times["wake"] - 1)
        machine.configure_shard(
            partition_count=self.args.partitions,
            write_rate=round(STANDARD_WRITE_RATE * self.args.store_share),
            read_rate=round(STANDARD_READ_RATE * self.args.store_share),
        )
        machine.wait_until(self.times["verification"] - HOST_START_SECONDS)
        machine.configure_shard(write_rate=0, read_rate=0)

    def stop_processes_if_lost(
        self, machine: Machine, index: int, names: list[str]
    ) -> None:
        if self.is_lost(index):
            machine.wait_until(self.times["recovery"])
            # Like a destroyed machine, and unlike a killed process, a stopped one refuses no connection.
            for name in names:
                machine.processes[name].send_signal(signal.SIGSTOP)

    def run_log_server(self, machine: Machine) -> None:
        index = self.args.log_servers.index(self.args.machine)
        machine.start_log_server(f"zone-{index % ZONE_COUNT}")
        arguments = [machine, self.times["sleep"]]
        Thread(target=links.serve_measurements, args=arguments, daemon=True).start()
        self.stop_processes_if_lost(machine, index, ["log-server"])

    def format_loss_options(self, host_index: int) -> str:
        """Only the first host of a machine has a relay, and so receives disks."""
        hosts, count = self.args.hosts, self.args.standby_count
        urls = [
            f"http://{host}:{HOST_PORTS['host']}"
            for index, host in enumerate(hosts)
            if not self.is_lost(index)
        ]
        if not self.is_lost(self.index):
            return f"--recovery-factor {len(hosts) / len(urls)}"
        first_index = host_index * (ZONE_COUNT - 1) // ZONE_COUNT % len(urls)
        standby_urls = (urls[first_index:] + urls[:first_index])[:count]
        return f"--standby-api {','.join(standby_urls)} --relay-port {RELAY_PORT}"

    def start_generator(self, machine: Machine, position: int) -> None:
        host_index = position * len(self.args.hosts) + self.index
        delay = self.index // ZONE_COUNT % self.args.read_back_waves * WAVE_SECONDS
        durations = self.durations.copy()
        durations["sleep"] += delay
        durations["verification"] -= delay
        machine.start_process(
            f"fleet{position or ''}",
            f"bench fleet --json {self.args.job} --api {machine.get_api_url(self.host_names[position])}"
            f" --reader-api {machine.get_api_url('reader')} --store-endpoint {machine.store_url}"
            f" --generator-index {host_index} --start-at {machine.start_time + self.times['wake']}"
            f" --wake-duration {durations['wake']}s --steady-duration {durations['steady']}s"
            f" --recovery-duration {durations['recovery']}s --sleep-duration {durations['sleep']}s"
            f" --verify-duration {durations['verification']}s {self.format_loss_options(host_index)}",
        )

    def run_host(self, machine: Machine) -> None:
        args, servers = self.args, self.args.log_servers
        schedule = {
            "load_time": machine.start_time + self.load_time,
            "is_lost": self.is_lost(self.index),
            "phases": {
                phase: [self.times[phase] - self.load_time, duration]
                for phase, duration in self.durations.items()
            },
        }
        (machine.output_directory / "schedule.json").write_text(json.dumps(schedule))
        machine.start_router()
        machine.wait_until(self.host_time)
        options = [f"--log-server tcp://{name}:{LOG_SERVER_PORT}" for name in servers]
        options += [f"--zone zone-{self.index % ZONE_COUNT}", *args.host_args]
        for name in self.host_names:
            machine.start_host(name, " ".join(options), args.host_binary)
        machine.wait_until(self.times["preparation"])
        machine.start_process(
            "relay",
            f"bench relay --listen {args.listen}:{RELAY_PORT} --socket-dir host-sockets",
        )
        for position in range(len(self.host_names)):
            self.start_generator(machine, position)
        if servers:
            peer = servers[self.index % len(servers)]
            arguments = [machine, peer, self.times["sleep"]]
            Thread(target=links.record_round_trips, args=arguments, daemon=True).start()
        self.stop_processes_if_lost(machine, self.index, self.host_names)
        machine.wait_until(self.times["verification"] - HOST_START_SECONDS)
        # The copies of all readers' requests would exceed the shards' descriptors.
        reader_options = "--gc-rate 0 --read-hedge-count 1 --write-hedge-count 1"
        machine.start_host("reader", reader_options, args.host_binary)
