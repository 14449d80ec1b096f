"""K327: MinIO's directory is copied, a disk is purged, and MinIO crashes during the DELETE of its packs, before the next
heartbeat. The copy is restored while the host runs, and the disk must keep its packs. Needs `minio` on PATH.

With --control, heartbeats succeed for 3 s between the copy and the purge.
"""

from minio_support import *

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "script"}
BLOCKS = range(8)


def is_heartbeat(method, path):
    return method == "PUT" and path.endswith("/descriptor")


def run_test(is_snapshot_recent=not IS_CONTROL, are_heads_readable=True):
    with Cluster() as cluster:
        store, data_directory = start_minio(cluster), f"{cluster.directory}/data"
        proxy = Proxy(store.url)
        host = cluster.start_host("host", proxy, environment=ENVIRONMENT)
        flush_blocks(NbdClient(wake_disk(host, "disk", MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/disk/sleep", {})
        pack_keys = set(list_objects(store, "wakedisk", "test/packs/"))
        require(pack_keys, "the sleep created no pack")
        has_heartbeat, has_crashed, is_restored = threading.Event(), threading.Event(), threading.Event()

        def handle_request(method, path, message):
            if is_restored.is_set():
                return are_heads_readable or not (method == "GET" and path.startswith("/wakedisk/test/heads/"))
            if is_heartbeat(method, path) and has_heartbeat.is_set() and is_snapshot_recent:
                has_crashed.wait()
            elif "delete" in path and b"/packs/" in message:
                store.kill()
                has_crashed.set()
            return not has_crashed.is_set()

        def record_heartbeat(method, path, _):
            if is_heartbeat(method, path):
                has_heartbeat.set()
            return True

        time.sleep(3)
        proxy.handle_request, proxy.handle_response = handle_request, record_heartbeat
        require(has_heartbeat.wait(10), "the host sent no heartbeat")
        store.send_signal(signal.SIGSTOP)
        shutil.copytree(data_directory, f"{data_directory}-backup")
        store.send_signal(signal.SIGCONT)
        time.sleep(0 if is_snapshot_recent else 3)
        send_request(host, "POST", "/v1/disks/disk/purge", {})
        threading.Thread(target=run_command, args=(host, "gc"), daemon=True).start()
        require(has_crashed.wait(40), "the host sent no DELETE of a pack")
        store.wait()
        time.sleep(4)
        shutil.rmtree(data_directory)
        os.rename(f"{data_directory}-backup", data_directory)
        is_restored.set()
        store = start_minio(cluster, store.url.removeprefix("http://"))
        time.sleep(10)
        missing_keys = pack_keys - set(list_objects(store, "wakedisk", "test/packs/"))
        kill_process(host)
        if missing_keys:
            return True, f"the host deleted {len(missing_keys)} packs of the restored disk"
        reader = cluster.start_host("reader", store, environment=ENVIRONMENT)
        require(not list_lost_blocks(NbdClient(wake_disk(reader, "disk")), BLOCKS), "the disk has wrong data")
        return False, "the restored disk has all its packs"


if __name__ == "__main__":
    run_main(run_test)
