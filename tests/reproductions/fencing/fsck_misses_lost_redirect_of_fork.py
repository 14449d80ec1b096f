"""G8 (K42, K132): `fsck` is clean although the head that a fork's pin names is lost. GC then deletes the fork's data.

`old` is a fork of a deleted snapshot. It is deleted and undeleted as `new`, so its pin leads to it only through the redirect at
heads/old/00000000. That object is deleted. With --control, it stays.
"""

from fencing_support import *

BLOCKS = range(50)


def run_maintenance(host, command, body):
    _, progress = send_http(host.url, "POST", f"/v1/{command}", json.dumps(body), {"Authorization": f"Bearer {TOKEN}"})
    return json.loads(progress.splitlines()[-1])["finished"]


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store, "--gc-grace-period=5s")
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
        if not IS_CONTROL:
            send_s3_request(store, "DELETE", "/wakedisk/test/heads/old/00000000")

        bodies = [{"verify_data": True}, {"name": "new", "verify_data": True}]
        problem_count = sum(run_maintenance(host, "fsck", body)["problem_count"] for body in bodies)
        if problem_count:
            require(not IS_CONTROL, f"fsck has {problem_count=} without a fault")
            return False, f"fsck has {problem_count=}"
        for _ in range(5):
            run_maintenance(host, "gc", {})
            time.sleep(2)
        try:
            client = NbdClient(wake_disk(cluster.start_host("reader", store), "new"), timeout=20)
            lost_blocks = list_lost_blocks(client, BLOCKS)
        except (ApiError, OSError) as error:
            return True, f"fsck was clean, and after GC disk new is unreadable: {error!r}"
        return bool(lost_blocks), f"fsck was clean, and disk new has lost {len(lost_blocks)} blocks"


run_main(run_test)
