"""K338: MinIO with four drives crashes during the PUT of a new disk's head, which stays on two drives. The `create` ends, because
its client disconnects during the outage. After MinIO's restart, a repeated `create` must give a usable disk.

Needs `minio` on PATH. With --control, all copies stay.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from minio_support import *

DRIVE_PAIRS = {f"disk{first}{second}": (first, second) for first, second in itertools.combinations(range(1, 5), 2)}


def run_test():
    with Cluster() as cluster:
        store = start_minio(cluster, drive_count=4)
        proxy, paths = Proxy(store.url), set()
        host = cluster.start_host("a", proxy, environment={"AWS_ACCESS_KEY_ID": "script"})

        def handle_response(method, path, message):
            if method == "PUT" and "/heads/" in path:
                paths.add(path)
                return False
            return True

        def create_during_outage(name):
            try:
                send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB}, timeout=3)
            except TimeoutError:
                return
            raise SetupError(f"the create of {name} succeeded")

        proxy.handle_request = lambda method, path, message: path.split("?")[0] not in paths
        proxy.handle_response = handle_response
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(create_during_outage, DRIVE_PAIRS))
        require(len(paths) == len(DRIVE_PAIRS), f"only {len(paths)} heads were written")
        kill_process(store)
        for name, drives in () if IS_CONTROL else DRIVE_PAIRS.items():
            for drive in drives:
                shutil.rmtree(f"{cluster.directory}/data/{drive}/wakedisk/test/heads/{name}")
        time.sleep(1)
        start_minio(cluster, store.url.removeprefix("http://"), drive_count=4)
        proxy.handle_request = proxy.handle_response = lambda method, path, message: True

        def use_disk(name):
            errors = []
            for _ in range(2):
                try:
                    send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB}, timeout=20)
                    flush_blocks(NbdClient(wake_disk(host, name, timeout=20)), range(3))
                    return errors and print(name, errors)
                except (ApiError, OSError) as error:
                    errors.append(str(error))
            return name, errors

        with ThreadPoolExecutor(6) as executor:
            failures = [failure for failure in executor.map(use_disk, DRIVE_PAIRS) if failure]
        print(run_command(host, "list"), run_command(host, "hosts"), read_log(host)[-600:], sep="\n")
        return bool(failures), f"{failures=}"


run_main(run_test)
