"""K608: an invalid master key file of a host, or token file of a log server, activates no alert, although each prevents the next start.

The host has no metric for its master key file. The log server's metric has another name than the one in the rule.
The control damages the host's token file instead, which activates `WakediskCredentialsNotReloaded`.
"""

import shutil
import time

from deployment import Deployment
from harness import TOKEN, run_reproduction
from log_cluster import LogServer
from prometheus_server import Prometheus


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        server_token_path = shutil.copy(
            deployment.directory / "tokens.json", deployment.directory / "server-tokens.json"
        )
        server = LogServer(
            deployment, "server", "a", "--capacity=64M", f"--token-file={server_token_path}"
        ).start_process()
        host = deployment.start_host("host", deployment.start_store("store"), has_key_store=True)
        jobs = {"wakedisk": [host.url], "wakedisk-log-server": [server.metrics_url]}
        prometheus = Prometheus(deployment, deployment.directory, jobs, TOKEN)
        for name in ["tokens.json"] if is_control else ["master-key", "server-tokens.json"]:
            (deployment.directory / name).write_text("")
        time.sleep(15)
        samples = prometheus.run_query('{__name__=~".*reload_failing"}')
        values = {sample["metric"]["__name__"]: sample["value"][1] for sample in samples}
        alerts = prometheus.list_active_alerts()
        print(host.run_command("hosts"))
        return not alerts, f"metrics: {values}; alerts: {alerts}"


run_reproduction(find_bug)
