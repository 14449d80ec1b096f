"""K327: MinIO's directory is copied, a peer purges a disk, and MinIO crashes during the host's DELETE of its packs, before the
host's next heartbeat. The bucket has 100 other disks, whose heads the same `gc` reads, which evicts the purged head from the 64 recent reads.
The copy is restored while the host runs, and the disk must keep its packs. Needs `minio` on PATH.

With --no-hold, no heartbeat is delayed. With --control, there are 10 other disks. With --list, a client also lists the disks while the DELETE is in flight.
"""

from minio_support import *

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "script"}
BLOCKS = range(8)
DELETE_LATENCY_SECONDS = 0.5


def is_heartbeat(method, path):
    return method == "PUT" and path.endswith("/descriptor")


def run_test():
    with Cluster() as cluster:
        store, data_directory = start_minio(cluster), f"{cluster.directory}/data"
        proxy = Proxy(store.url)
        host = cluster.start_host("host", proxy, environment=ENVIRONMENT)
        peer = cluster.start_host("peer", store, "--gc-rate=0", environment=ENVIRONMENT)
        flush_blocks(NbdClient(wake_disk(host, "disk", MIB)), BLOCKS)
        send_request(host, "POST", "/v1/disks/disk/sleep", {})
        for index in range(10 if IS_CONTROL else 100):
            send_request(peer, "PUT", f"/v1/disks/other{index}", {"size": MIB})
        pack_keys = set(list_objects(store, "wakedisk", "test/packs/"))
        require(pack_keys, "the sleep created no pack")
        has_heartbeat, has_crashed, is_restored = threading.Event(), threading.Event(), threading.Event()

        first_delete_lock = threading.Lock()

        def handle_request(method, path, message):
            if is_restored.is_set():
                return True
            if is_heartbeat(method, path) and has_heartbeat.is_set() and "--no-hold" not in sys.argv:
                has_crashed.wait()
            elif "delete" in path and b"/packs/" in message:
                if not first_delete_lock.acquire(blocking=False):
                    has_crashed.wait()
                    return False
                if "--list" in sys.argv:
                    send_request(host, "GET", "/v1/disks")
                else:
                    time.sleep(DELETE_LATENCY_SECONDS)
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
        send_request(peer, "POST", "/v1/disks/disk/purge", {})
        kill_process(peer)
        threading.Thread(target=run_command, args=(host, "gc"), daemon=True).start()
        require(has_crashed.wait(15), "the host sent no DELETE of a pack")
        store.wait()
        time.sleep(4)
        shutil.rmtree(data_directory)
        os.rename(f"{data_directory}-backup", data_directory)
        is_restored.set()
        store = start_minio(cluster, store.url.removeprefix("http://"))
        time.sleep(15)
        missing_keys = pack_keys - set(list_objects(store, "wakedisk", "test/packs/"))
        kill_process(host)
        if missing_keys:
            return True, f"the host deleted {len(missing_keys)} packs of the restored disk"
        reader = cluster.start_host("reader", store, environment=ENVIRONMENT)
        require(not list_lost_blocks(NbdClient(wake_disk(reader, "disk")), BLOCKS), "the disk has wrong data")
        return False, "the restored disk has all its packs"


run_main(run_test)
