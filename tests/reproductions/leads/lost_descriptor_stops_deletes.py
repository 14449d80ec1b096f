"""A host whose log was taken over, and whose descriptor is then deleted (docs/guarantees.md, "A running host's log
descriptor is damaged or deleted"), concludes that the bucket was restored, and sends no DELETE until it restarts.

Default settings. With --control, the descriptor is not deleted. With --active, it is deleted without a takeover.
With --abandon, it is deleted before the takeover, and the peer replaces it.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store)
        (marker_key,) = [
            key
            for key in list_objects(store, "wakedisk", "test/")
            if re.search(r"^test/(?!logs/)[^/]*/[0-9a-f]{32}$", key)
        ]
        (descriptor_key,) = [key for key in list_objects(store, "wakedisk", "test/logs/") if "descriptor" in key]
        peer = cluster.start_host("peer", store)
        flush_blocks(NbdClient(wake_disk(host, "disk", 64 * MIB)), range(16))
        time.sleep(3)
        if "--abandon" in sys.argv:
            host.send_signal(signal.SIGSTOP)
            send_s3_request(store, "DELETE", f"/wakedisk/{descriptor_key}")
            print(run_command(peer, "accept-checkpoint", "disk", "--discard-flushes"))
            print("cleaned up:", wait_until(lambda: not list_objects(store, "wakedisk", marker_key), 40, 0.5))
        elif "--active" not in sys.argv:
            host.send_signal(signal.SIGSTOP)
            require(wait_until(lambda: not list_objects(store, "wakedisk", marker_key), 60, 0.5), "no takeover")
        if not IS_CONTROL and "--abandon" not in sys.argv:
            send_s3_request(store, "DELETE", f"/wakedisk/{descriptor_key}")
        host.send_signal(signal.SIGCONT)
        time.sleep(5)
        client = NbdClient(wake_disk(host, "new", 64 * MIB))
        previous_keys = set(list_commit_objects(store))
        flush_blocks(client, range(200))
        new_keys = set(list_commit_objects(store)) - previous_keys
        send_request(host, "POST", "/v1/disks/new/sleep")
        wait_until(lambda: not new_keys & set(list_commit_objects(store)), 40, 1)
        remaining_count = len(new_keys & set(list_commit_objects(store)))
        send_request(host, "POST", "/v1/disks/new/purge", {})
        status, output = run_command(host, "gc")
        print(output[-500:], run_command(host, "hosts")[1], sep="\n")
        return status != 0 or remaining_count > 0, (
            f"{remaining_count} of {len(new_keys)} commit objects remain, gc exited with {status}"
        )


run_main(run_test)
