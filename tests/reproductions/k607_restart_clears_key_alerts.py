"""K607: a restart of the daemon without a tenant's key resolves every alert, although the tenant's guest is stalled only from then on.

The tenant's record is deleted, and `WakediskTenantKeyUnavailable` becomes active while the guest still works. After a graceful
restart the guest waits for the key, and no metric or alert shows that. The control omits the restart.
With `--unreachable`, the key store's requests fail instead, which must activate `WakediskKeyStoreUnreachable`.
"""

# requires: seconds=110

import sys
import time

from deployment import Deployment
from harness import TOKEN, NbdClient, poll_until, run_reproduction
from prometheus_server import Prometheus

METRICS = "tenant_keys_unavailable|tenant_record_age_seconds|stalled_disks|awake_disks|refused_resumptions_total|store_failing"


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Deployment() as deployment:
        store, key_store = deployment.start_store("store"), deployment.start_store("key-store")
        flag = f"--key-store-endpoint={key_store.url}"
        host = deployment.start_host("host", store, flag, has_key_store=True)
        prometheus = Prometheus(deployment, deployment.directory, {"wakedisk": [host.url]}, TOKEN)
        host.run_command("tenant", "create", "acme")
        host.run_command("create", "disk", "--size=64M", "--tenant=acme")
        guest = NbdClient(host, "disk")
        guest.write_bytes(0, b"x" * 4096)
        guest.flush_writes()
        if "--unreachable" in sys.argv:
            key_store.kill_process()
        else:
            key_store.send_request("DELETE", "/_control/buckets/keys/objects", {"unless_key_contains": "master"})
        if not poll_until(prometheus.list_active_alerts, 90, 1):
            raise RuntimeError("no alert became active before the restart")
        alerts_before = prometheus.list_active_alerts()
        guest.flush_writes()
        if not is_control:
            host.process.terminate()
            host.process.wait()
            host = deployment.start_host("host", store, flag, has_key_store=True, port=host.port)
        time.sleep(75)
        try:
            if not is_control:
                guest.connect_socket()
            guest.flush_writes()
            guest_state = "works"
        except OSError as error:
            guest_state = f"cannot connect ({error})"
        alerts = prometheus.list_active_alerts()
        samples = prometheus.run_query(f'{{__name__=~"wakedisk_({METRICS})"}}')
        print({sample["metric"]["__name__"]: sample["value"][1] for sample in samples})
        print(host.run_command("hosts"), host.try_command("status", "disk").stdout, sep="")
        observation = f"alerts before: {alerts_before}; 75 s later: {alerts}; the guest {guest_state}"
        return guest_state != "works" and not alerts, observation


run_reproduction(find_bug)
