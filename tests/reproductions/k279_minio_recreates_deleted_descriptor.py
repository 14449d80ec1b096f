"""K279: MinIO accepts `If-Match` for an absent key, so a former holder recreates its descriptor and serves stale reads.

A paused host's log is recovered, and another tool then deletes its descriptor. The host's next heartbeat creates it
again as active, which renews the lease. With --control, the store is a dev-store.
"""

# requires: seconds=25

import signal
import time

from harness import BLOCK_SIZE, Cluster, NbdClient, run_reproduction, wait_until
from minio_server import start_minio
from s3_client import list_objects, send_s3_request

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def find_bug(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        store = cluster.start_store("store") if is_control else start_minio(cluster)
        old_host, new_host = (cluster.start_host(name, store) for name in ("old", "new"))
        old_host.run_command("create", "disk", "--size=1M")
        old_client = NbdClient(old_host, "disk", timeout=20)
        old_client.write_and_flush(0, OLD_DATA)
        markers = list_objects(store, "hosts/")
        old_host.process.send_signal(signal.SIGSTOP)
        NbdClient(new_host, "disk", "--force").write_and_flush(0, NEW_DATA)

        def list_recovered_markers() -> set[str]:
            return markers.keys() - list_objects(store, "hosts/").keys()

        wait_until(list_recovered_markers, "the clean-up of the paused host's log", 120)
        send_s3_request(store, "DELETE", f"logs/{list_recovered_markers().pop().split('/')[-1]}/descriptor")
        old_host.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        try:
            is_stale = old_client.read_bytes(0, BLOCK_SIZE) == OLD_DATA
        except OSError as error:
            return False, f"the former holder's read failed: {error}"
        return is_stale, f"the former holder's read succeeded, and is_stale={is_stale}"


run_reproduction(find_bug)
