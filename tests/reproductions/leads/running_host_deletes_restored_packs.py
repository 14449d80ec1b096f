"""G1: a host that keeps running while its bucket is restored deletes packs that the restored heads reference.

Default settings; needs `minio` on PATH. The backup is MinIO's data directory, copied while the host and MinIO are stopped.
Later a disk is purged by mistake, and MinIO is stopped, restored and started. The host's deletes wait out that outage, and
then run in the restored bucket. With --control, the host is stopped before the restore.
"""

from minio_support import *

INDICES = range(256)


def run_test():
    with Cluster() as cluster:
        store, data, backup = start_minio(cluster), f"{cluster.directory}/data", f"{cluster.directory}/backup"
        address = store.url.removeprefix("http://")
        host = cluster.start_host("script", store)
        client = NbdClient(wake_disk(host, "disk", 64 * MIB))
        flush_blocks(client, INDICES)
        send_request(host, "POST", "/v1/disks/disk/sleep")
        stop_process(host), stop_process(store)
        shutil.copytree(data, backup)

        store = start_minio(cluster, address)
        # The proxy only selects the moment at which MinIO stops.
        proxy, is_deleting, is_restored = Proxy(store.url), threading.Event(), threading.Event()

        def handle_request(method, path, message):
            if method == "POST" and b"/packs/" in message and not is_restored.is_set():
                is_deleting.set()
                return False

        proxy.handle_request = handle_request
        host = cluster.start_host("script", proxy)
        send_request(host, "POST", "/v1/disks/disk/purge", {})
        require(is_deleting.wait(20), "the host deleted no pack")
        stop_process(store)
        if IS_CONTROL:
            kill_process(host)
        shutil.rmtree(data)
        os.rename(backup, data)
        store = start_minio(cluster, address)
        is_restored.set()
        wait_until(lambda: not list_objects(store, "wakedisk", "test/packs/"), 15, 0.5)
        print(read_log(host)[-1500:])
        other = cluster.start_host("other", store, environment={"AWS_ACCESS_KEY_ID": "script"})
        status, output = run_command(other, "fsck", "--verify-data")
        print(output)
        try:
            lost_count = len(list_lost_blocks(NbdClient(wake_disk(other, "disk")), INDICES))
        except OSError as error:
            return True, f"fsck exited with {status}, and a read of the restored disk failed: {error}"
        return lost_count > 0, f"fsck exited with {status}, and the restored disk lacks {lost_count} blocks"


run_main(run_test)
