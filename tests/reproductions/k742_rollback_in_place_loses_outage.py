"""K742: two log servers that are rolled back in place lose the flushes of an outage of the bucket, without an error.

One zone is down, and so is the host's path to the bucket. The files of the other two servers are copied, the guest
flushes for 30 s more, and all machines stop. Both files are restored in place, which keeps their birth time, as a
snapshot of the device does. With `--control`, the bucket is reachable, and the wake must report the loss.
"""

# requires: seconds=60

import shutil
import signal
import time

from harness import Cluster, NbdClient, run_reproduction
from log_cluster import FlushingGuest, format_server_flags, start_log_servers, wait_for_members

FLUSH_SECONDS = 30


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store, servers = cluster.start_store("store", "--latency=5ms"), start_log_servers(cluster, "--capacity=64M")
        host = cluster.start_host("first", store, *format_server_flags(servers), "--checkpoint-interval=5m")
        host.run_command("create", "db", "--size=64M")
        wait_for_members(host)
        guest = FlushingGuest(NbdClient(host, "db"), 4096, interval=0.05, slot_count=4096)
        servers[2].stop_process(signal.SIGKILL)
        wait_for_members(host, 2)
        time.sleep(10)
        if not is_control:
            store.send_request("PUT", "/_control/faults/1", {"kind": "disconnect", "client": "first"})
        time.sleep(1)
        for server in servers[:2]:
            shutil.copy(server.data_directory / "segments", server.data_directory / "copy")
        time.sleep(FLUSH_SECONDS)
        host.process.kill()
        guest.join()
        for server in servers[:2]:
            server.stop_process(signal.SIGKILL)
            shutil.copyfile(server.data_directory / "copy", server.data_directory / "segments")
            server.start_process()
        second = cluster.start_host("second", store, *format_server_flags(servers), "--api-timeout=20s")
        result = second.try_command("wake", "db", "--force")
        exit_status, output = result.returncode, result.stdout
        if exit_status:
            return False, f"the wake reports the loss: {output.strip()[-300:]}"
        lost_count = guest.count_lost_slots(NbdClient(second, "db"))
        lost_seconds = guest.samples[-1][0] - guest.samples[-max(lost_count, 1)][0]
        return (
            lost_seconds > 5,
            f"the wake succeeded without {lost_count} acknowledged flushes, those of {lost_seconds:.0f} s",
        )


run_reproduction(find_bug)
