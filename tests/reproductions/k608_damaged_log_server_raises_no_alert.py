"""K608: `WakediskLogServerDamaged` does not fire for a server that has lost synced data, at a scrape interval of 15 s.

The server finds the damage at its start and sets the gauge `damaged_streams`. Hosts delete every stream of a restarted server
within about 2 s, which resets the gauge, and no counter records the damage. The server starts just after a scrape.
The control kills the host first, so that the stream remains.
"""

# requires: seconds=90

import time

from harness import TOKEN, Cluster, NbdClient, run_reproduction, skip_reproduction, wait_until
from log_cluster import FlushingGuest, format_server_flags, start_log_servers, wait_for_members
from prometheus_server import Prometheus

SEGMENT_SIZE, SEGMENT_COUNT = 4 << 20, 16


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store, servers = cluster.start_store("store"), start_log_servers(cluster, "--capacity=64M")
        server = servers[2]
        host = cluster.start_host("host", store, *format_server_flags(servers))
        wait_for_members(host)
        host.run_command("create", "disk", "--size=64M")
        prometheus = Prometheus(cluster, cluster.directory, {"wakedisk-log-server": [server.metrics_url]}, TOKEN, "15s")
        FlushingGuest(NbdClient(host, "disk"), 4096, 0.005)

        def get_scrape_time() -> str:
            return prometheus.run_query("timestamp(up)")[0]["value"][1]

        previous_scrape_time = get_scrape_time()
        wait_until(lambda: get_scrape_time() != previous_scrape_time, "the next scrape")
        if is_control:
            host.process.kill()
        server.stop_process()
        with (server.data_directory / "segments").open("r+b") as pool:
            for segment_index in range(2, SEGMENT_COUNT):
                pool.seek(segment_index * SEGMENT_SIZE + 8192)
                pool.write(b"\xff" * 4096)
        server.start_process()
        start_time, last_damage_time, alerts = time.monotonic(), None, set()
        while time.monotonic() < start_time + 40:
            if server.get_metric("log_server_damaged_streams"):
                last_damage_time = time.monotonic()
            alerts.update(prometheus.list_active_alerts())
            time.sleep(0.1)
        if last_damage_time is None:
            skip_reproduction("the host deleted the damaged stream before the first request for metrics")
        observation = f"damaged_streams was above 0 for {last_damage_time - start_time:.1f} s; alerts within 40 s: {sorted(alerts)}"
        return "WakediskLogServerDamaged" not in alerts, observation


run_reproduction(find_bug)
