"""K591: a disk whose client has flushed and disconnected gives `unflushed_writes` if its host was upgraded or restarted since.

Three hosts each hold a disk whose client has flushed and left. They are upgraded in place, restarted with SIGTERM, and
restarted after SIGKILL. Three seconds later all are killed for good. A peer should then sleep, snapshot and fork those disks.
`--control` leaves out the upgrade and the restarts.
"""

import signal
import time

from harness import Cluster, NbdClient, run_reproduction, wait_until
from restartable_host import RestartableHost


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store", "--latency=5ms")
        peer = RestartableHost(cluster, "peer", store).start_process()
        hosts = {
            event: RestartableHost(cluster, event, store).start_process() for event in ["upgrade", "sigterm", "sigkill"]
        }
        for name, host in hosts.items():
            host.run_command("create", name, "--size=64M")
            client = NbdClient(host, name, timeout=60)
            client.write_bytes(0, b"x" * 4096)
            client.flush_writes()
            client.send_disconnect()
        time.sleep(3)
        if not is_control:
            cluster.upgrade_host(hosts["upgrade"], "upgrade")
            for name, signal_number in [("sigterm", signal.SIGTERM), ("sigkill", signal.SIGKILL)]:
                hosts[name].stop_processes(signal_number)
                hosts[name].start_process()
        time.sleep(3)
        for host in hosts.values():
            host.stop_processes()
        failures = []
        for name in hosts:
            wait_until(
                lambda name=name: peer.run_json_command("status", name).get("state") == "asleep",
                f"takeover of {name}",
                60,
            )
            for arguments in [
                ("snapshot", "create", f"{name}@s"),
                ("create", f"{name}-fork", f"--from={name}"),
                ("sleep", name),
            ]:
                result = peer.try_command(*arguments, "--json")
                exit_status, output = result.returncode, result.stdout
                print(" ".join(arguments), "->", exit_status, " ".join(output.split())[:150] if exit_status else "")
                if "unflushed_writes" in output:
                    failures.append(f"{arguments[0]} after {name}")
        return bool(failures), f"{len(failures)} of 9 requests gave unflushed_writes: {failures}"


run_reproduction(find_bug)
