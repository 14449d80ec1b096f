"""K327: MinIO's directory is copied, and after one more heartbeat a disk is purged. MinIO crashes during the DELETE of its packs.
The copy is restored while the host is paused, and a peer takes the host over. The disk must keep its packs. Needs `minio` on PATH.

With --control, the host is not paused, and no peer starts.
"""

from minio_support import *

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "script"}


def run_test():
    with Cluster() as cluster:
        store, data_directory = start_minio(cluster), f"{cluster.directory}/data"
        proxy = Proxy(store.url)
        host = cluster.start_host("host", proxy, environment=ENVIRONMENT)
        flush_blocks(NbdClient(wake_disk(host, "disk", MIB)), range(8))
        send_request(host, "POST", "/v1/disks/disk/sleep", {})
        pack_keys = set(list_objects(store, "wakedisk", "test/packs/"))
        require(pack_keys, "the sleep created no pack")
        has_heartbeat, has_crashed, is_restored = threading.Event(), threading.Event(), threading.Event()

        def handle_request(_, path, message):
            if "delete" in path and b"/packs/" in message and not is_restored.is_set():
                store.kill()
                has_crashed.set()
                return False
            return True

        def record_heartbeat(method, path, _):
            if method == "PUT" and path.endswith("/descriptor"):
                has_heartbeat.set()
            return True

        time.sleep(3)
        proxy.handle_request, proxy.handle_response = handle_request, record_heartbeat
        require(has_heartbeat.wait(10), "the host sent no heartbeat")
        store.send_signal(signal.SIGSTOP)
        shutil.copytree(data_directory, f"{data_directory}-backup")
        has_heartbeat.clear()
        store.send_signal(signal.SIGCONT)
        require(has_heartbeat.wait(10), "the host sent no heartbeat after the copy")
        send_request(host, "POST", "/v1/disks/disk/purge", {})
        threading.Thread(target=run_command, args=(host, "gc"), daemon=True).start()
        require(has_crashed.wait(40), "the host sent no DELETE of a pack")
        store.wait()
        if not IS_CONTROL:
            host.send_signal(signal.SIGSTOP)
        shutil.rmtree(data_directory)
        os.rename(f"{data_directory}-backup", data_directory)
        is_restored.set()
        store = start_minio(cluster, store.url.removeprefix("http://"))
        if not IS_CONTROL:
            peer = cluster.start_host("peer", store, environment=ENVIRONMENT)
            require(wait_until(lambda: "recovered log" in read_log(peer), 60), "the peer did not take the host over")
            host.send_signal(signal.SIGCONT)
        time.sleep(10)
        missing_keys = pack_keys - set(list_objects(store, "wakedisk", "test/packs/"))
        return bool(missing_keys), f"{len(missing_keys)} packs of the restored disk are missing"


run_main(run_test)
