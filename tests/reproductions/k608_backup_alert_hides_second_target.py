"""K608: `WakediskBackupBehind` takes the minimum over all targets, so a working target hides one whose backup has stopped.

One target made its last pass 20 minutes ago, which a clock offset during that pass stands for, and has lost its source.
A second target, of another source, is current. The control does not scrape the second target.
"""

import time

from deployment import Deployment
from harness import TOKEN, run_reproduction
from prometheus_server import Prometheus


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        sources = [
            deployment.start_host(f"source-{index}", deployment.start_store(f"store-{index}")) for index in range(2)
        ]
        current_target = deployment.start_target_host("current", deployment.start_store("current-store"), sources[:1])
        target_store = deployment.start_store("target-store")
        deployment.fake_wall_clock("-1200")
        target = deployment.start_target_host("target", target_store, sources[1:])
        target.run_command("backup", "run")
        sources[1].kill_process()
        deployment.set_clock_offset("+0")
        urls = [target.url] if is_control else [target.url, current_target.url]
        prometheus = Prometheus(deployment, deployment.directory, {"wakedisk": urls}, TOKEN)
        time.sleep(10)
        lags = sorted(float(sample["value"][1]) for sample in prometheus.run_query("wakedisk_backup_lag_seconds"))
        if lags[-1] <= 900:
            raise RuntimeError(f"no target has a lag above 900 s: {lags}")
        alerts = prometheus.list_active_alerts()
        return "WakediskBackupBehind" not in alerts, f"backup_lag_seconds of the targets: {lags}; alerts: {alerts}"


run_reproduction(find_bug)
