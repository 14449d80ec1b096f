"""K608: `WakediskResumptionRefused` does not fire if the previous process of that host has refused as many guests.

The rule compares the new process's counter with its predecessor's value of 15 minutes ago. Each of two starts refuses one
guest, whose journal is damaged. The first process's value is imported into Prometheus with an age of 16 minutes by
promtool; `--real-time` scrapes it for that long instead. In the control the first start refuses no guest.
"""

import subprocess
import sys
import time

from deployment import Deployment
from harness import TOKEN, NbdClient, Server, find_program, poll_until, run_reproduction
from prometheus_server import Prometheus

METRIC = "wakedisk_refused_resumptions_total"
AGE_SECONDS = 16 * 60


def get_refusal_count(host: Server) -> float:
    lines = host.send_request("GET", "/metrics").splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(METRIC))


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store = deployment.start_store("store")

        def crash_with_damaged_journal(host: Server, disk_name: str) -> Server:
            host.run_command("create", disk_name, "--size=4M")
            NbdClient(host, disk_name).write_bytes(0, b"x" * 4096)
            host.kill_process()
            for path in (deployment.socket_directory / "host/journals").glob("*.journal"):
                with path.open("r+b") as journal:
                    journal.write(b"\xff" * 4096)
            host = deployment.start_host("host", store, port=host.port)
            if not poll_until(lambda: get_refusal_count(host) == 1, 20):
                raise RuntimeError(f"{METRIC} is {get_refusal_count(host)}, expected 1")
            return host

        host = deployment.start_host("host", store)
        if not is_control:
            host = crash_with_damaged_journal(host, "first")
        previous_count = get_refusal_count(host)
        if "--real-time" not in sys.argv:
            labels = f'instance="127.0.0.1:{host.port}",job="wakedisk"'
            history_path = deployment.directory / "history"
            history_path.write_text(f"{METRIC}{{{labels}}} {previous_count} {time.time() - AGE_SECONDS:.0f}\n# EOF\n")
            command = [find_program("promtool"), "tsdb", "create-blocks-from", "openmetrics", history_path]
            subprocess.run([*command, deployment.directory / "tsdb"], check=True, stdout=subprocess.DEVNULL)
        prometheus = Prometheus(deployment, deployment.directory, {"wakedisk": [host.url]}, TOKEN)
        time.sleep(AGE_SECONDS if "--real-time" in sys.argv else 3)
        if alerts := prometheus.list_active_alerts():
            raise RuntimeError(f"alerts are active before the second crash: {alerts}")
        crash_with_damaged_journal(host, "second")
        has_fired = poll_until(lambda: "WakediskResumptionRefused" in prometheus.list_active_alerts(), 20, 1)
        return (
            not has_fired,
            f"the previous process refused {previous_count:.0f} guests, this one 1; alert fired: {has_fired}",
        )


run_reproduction(find_bug)
