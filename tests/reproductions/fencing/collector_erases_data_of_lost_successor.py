"""G1 (K171): GC takes the lost head of a successor for an abandoned fork, and deletes the packs that it has inherited.

`fork` is the only fork of the purged disk `base`. Its head is deleted, and restored after the grace period.
With --control, it is restored before any collection.
"""

from fencing_support import *

BLOCKS = range(50)
HEAD_PATH = "/wakedisk/test/heads/fork/00000000"


def run_gc(host, pass_count):
    for _ in range(pass_count):
        send_http(host.url, "POST", "/v1/gc", "{}", {"Authorization": f"Bearer {TOKEN}"})
        time.sleep(2)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store, "--gc-grace-period=2s")
        flush_blocks(NbdClient(wake_disk(host, "base", 64 * MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/base/sleep")
        send_request(host, "POST", "/v1/disks/base/forks", {"name": "fork"})
        send_request(host, "POST", "/v1/disks/base/purge", {})
        run_gc(host, 2)
        head = send_s3_request(store, "GET", HEAD_PATH)
        send_s3_request(store, "DELETE", HEAD_PATH)
        run_gc(host, 0 if IS_CONTROL else 4)
        send_s3_request(store, "PUT", HEAD_PATH, body=head)
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", store), "fork"), timeout=20)
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except (ApiError, OSError) as error:
            return True, f"the restored disk is unreadable: {error!r}"
        return bool(lost_blocks), f"the restored disk has lost {len(lost_blocks)} blocks"


run_main(run_test)
