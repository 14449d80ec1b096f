"""Delays a restore without a deadline until the same disk has been woken, written, flushed and slept again.

With --control, it is not delayed.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        host = cluster.start_host("host", cluster.start_store("--latency=5ms"))
        proxy, is_released, is_answered = Proxy(host.url), threading.Event(), threading.Event()
        proxy.handle_request = lambda method, path, message: IS_CONTROL or is_released.wait(30)
        proxy.handle_response = lambda method, path, message: is_answered.set()
        send_request(host, "PUT", "/v1/disks/disk", {"size": MIB})
        send_request(host, "PUT", "/v1/disks/disk/snapshots/empty")
        path = "/v1/disks/disk/snapshots/empty/restore"
        try:
            send_http(
                proxy.url, "POST", path, None, {"Authorization": f"Bearer {TOKEN}"}, timeout=1, may_add_deadline=False
            )
        except TimeoutError:
            require(run_command(host, "snapshot", "restore", "disk@empty")[0] == 0, "the repeated restore failed")
        flush_blocks(NbdClient(wake_disk(host, "disk")), range(5))
        send_request(host, "POST", "/v1/disks/disk/sleep")
        is_released.set()
        require(is_answered.wait(30), "no response to the late restore")
        lost = list_lost_blocks(NbdClient(wake_disk(host, "disk")), range(5))
        return bool(lost), f"{len(lost)} of 5 flushed blocks are lost; the disk id is unchanged"


run_main(run_test)
