"""K334: MinIO with four drives crashes during a commit's PUT, and keeps the object on two drives. It then refuses the resent
PUT, and each GET finds the object or not. The host must complete the object, so that a takeover can read it.

A proxy creates that state: it removes two drives' copies, and closes the connection instead of passing on the response.
Needs `minio` on PATH. With --control, all copies stay.
"""

import itertools

from minio_support import *

DRIVE_PAIRS = list(itertools.combinations(range(1, 5), 2))
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "script"}


def run_test():
    with Cluster() as cluster:
        store = start_minio(cluster, drive_count=4)
        proxy, partial_paths, lock = Proxy(store.url), [], threading.Lock()

        def handle_response(method, path, message):
            is_commit = method == "PUT" and re.search(r"/logs/\w+/[0-9a-f]{2}/[0-9a-f]{16}$", path)
            with lock:
                if not is_commit or path in partial_paths or len(partial_paths) == len(DRIVE_PAIRS):
                    return True
                for drive in () if IS_CONTROL else DRIVE_PAIRS[len(partial_paths)]:
                    shutil.rmtree(f"{cluster.directory}/data/{drive}{path}")
                partial_paths.append(path)
                return False

        host = cluster.start_host("a", proxy, "--checkpoint-interval=1h", environment=ENVIRONMENT)
        client = NbdClient(wake_disk(host, "disk", MIB))
        proxy.handle_response = handle_response
        flush_blocks(client, range(20))
        require(len(partial_paths) == len(DRIVE_PAIRS), f"only {len(partial_paths)} commits were interrupted")

        def count_partial_objects():
            drives = [f"{cluster.directory}/data/{drive}" for drive in range(1, 5)]
            return sum(sum(os.path.exists(drive + path) for drive in drives) == 2 for path in partial_paths)

        wait_until(lambda: count_partial_objects() == 0, 10)
        partial_count = count_partial_objects()
        kill_process(host)
        peer = cluster.start_host("b", store, environment=ENVIRONMENT)
        try:
            lost_blocks = list_lost_blocks(NbdClient(wake_disk(peer, "disk", force=True, timeout=60)), range(20))
        except (ApiError, TimeoutError) as error:
            return True, f"{partial_count=}; the forced wake failed: {error}"
        return partial_count > 0 or bool(lost_blocks), f"{partial_count=} {lost_blocks=}"


run_main(run_test)
