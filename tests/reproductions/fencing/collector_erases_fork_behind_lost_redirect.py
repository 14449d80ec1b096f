"""G1 (K170): a fork's redirect is lost, a new disk takes its key, and GC deletes the data of the live fork.

`old` is an unwritten fork of a deleted snapshot. It is deleted and undeleted as `new`, so its pin leads to it only through
the redirect at heads/old/00000000. That object is deleted before another disk `old` is created. With --control, it stays.
"""

from fencing_support import *

BLOCKS = range(50)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store, "--gc-grace-period=2s")
        flush_blocks(NbdClient(wake_disk(host, "base", 64 * MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/base/sleep")
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")
        send_request(host, "POST", "/v1/disks/base/snapshots/first/forks", {"name": "old"})
        send_request(host, "POST", "/v1/disks/old/delete")
        send_request(host, "POST", "/v1/disks/old/undelete", {"name": "new"})
        send_request(host, "DELETE", "/v1/disks/base/snapshots/first")
        client = NbdClient(wake_disk(host, "base"))
        client.send_command(TRIM, 0, 64 * MIB)
        client.receive_reply()
        send_request(host, "POST", "/v1/disks/base/sleep")
        kill_process(host)

        if not IS_CONTROL:
            send_s3_request(store, "DELETE", "/wakedisk/test/heads/old/00000000")
        collector = cluster.start_host("collector", store, "--gc-grace-period=2s")
        send_request(collector, "PUT", "/v1/disks/old", {"size": 64 * MIB})
        for _ in range(8):
            status, _ = send_http(collector.url, "POST", "/v1/gc", "{}", {"Authorization": f"Bearer {TOKEN}"})
            require(status == 200, f"gc returned HTTP {status}")
            time.sleep(2)
        client = NbdClient(wake_disk(cluster.start_host("reader", store), "new"))
        try:
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except OSError as error:
            require(not isinstance(error, TimeoutError), "a read of disk new timed out")
            return True, f"disk new is unreadable: {error!r}"
        return bool(lost_blocks), f"disk new has lost {len(lost_blocks)} of {len(BLOCKS)} blocks"


run_main(run_test)
