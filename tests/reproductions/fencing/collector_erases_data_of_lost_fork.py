"""G1 (K171): GC takes the lost head of an unwritten fork for an interrupted `create --from`, and deletes the fork's data.

`fork` is the only user of a deleted snapshot, and has no packs, pins or marker. Its head is deleted, and restored after the
grace period. With --control, it is restored before any collection.
"""

from fencing_support import *

BLOCKS = range(50)
HEAD_PATH = "/wakedisk/test/heads/fork/00000000"


def run_gc(host, pass_count):
    for _ in range(pass_count):
        status, _ = send_http(host.url, "POST", "/v1/gc", "{}", {"Authorization": f"Bearer {TOKEN}"})
        require(status == 200, f"gc returned HTTP {status}")
        time.sleep(2)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store, "--gc-grace-period=2s")
        flush_blocks(NbdClient(wake_disk(host, "base", 64 * MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/base/sleep")
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")
        send_request(host, "POST", "/v1/disks/base/snapshots/first/forks", {"name": "fork"})
        send_request(host, "DELETE", "/v1/disks/base/snapshots/first")
        client = NbdClient(wake_disk(host, "base"))
        client.send_command(TRIM, 0, 64 * MIB)
        client.receive_reply()
        send_request(host, "POST", "/v1/disks/base/sleep")
        kill_process(host)

        head = send_s3_request(store, "GET", HEAD_PATH)
        send_s3_request(store, "DELETE", HEAD_PATH)
        if IS_CONTROL:
            send_s3_request(store, "PUT", HEAD_PATH, body=head)
        collector = cluster.start_host("collector", store, "--gc-grace-period=2s")
        run_gc(collector, 8)
        kill_process(collector)
        if not IS_CONTROL:
            send_s3_request(store, "PUT", HEAD_PATH, body=head)
        reader = cluster.start_host("reader", store)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(reader, "fork")), BLOCKS)
        except (ApiError, OSError) as error:
            require(not isinstance(error, TimeoutError), "the wake or a read of the fork timed out")
            return True, f"the restored fork is unreadable: {error!r}"
        return bool(lost_blocks), f"the restored fork has lost {len(lost_blocks)} of {len(BLOCKS)} blocks"


run_main(run_test)
