"""K337: MinIO with four drives crashes during the head's swap of `snapshot create`, which stays on two drives. The host
crashes too. Once its repetition succeeds or finds it, every listing must have the snapshot.

Needs `minio` on PATH. With --control, all copies stay.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from minio_support import *

DRIVE_PAIRS = {f"disk{first}{second}": (first, second) for first, second in itertools.combinations(range(1, 5), 2)}
READ_COUNT = 30


def run_test():
    with Cluster() as cluster, ThreadPoolExecutor(6) as executor:
        store = start_minio(cluster, drive_count=4)
        proxy, paths, previous_metadata = Proxy(store.url), set(), {}
        host = cluster.start_host("a", proxy, environment={"AWS_ACCESS_KEY_ID": "script"})
        for name, drives in DRIVE_PAIRS.items():
            flush_blocks(NbdClient(wake_disk(host, name, MIB)), range(3))
            send_request(host, "POST", f"/v1/disks/{name}/sleep", {})
            for drive in drives:
                path = f"{cluster.directory}/data/{drive}/wakedisk/test/heads/{name}/00000000/xl.meta"
                with open(path, "rb") as file:
                    previous_metadata[path] = file.read()

        def handle_response(method, path, message):
            if method == "PUT" and "/heads/" in path:
                paths.add(path)
                return False
            return True

        def create_snapshot(name, timeout):
            return run_command(host, "snapshot", "create", f"{name}@backup", f"--timeout={timeout}s")

        proxy.handle_request = lambda method, path, message: path.split("?")[0] not in paths
        proxy.handle_response = handle_response
        results = list(executor.map(lambda name: create_snapshot(name, 3), DRIVE_PAIRS))
        require(all(status for status, _ in results) and len(paths) == len(DRIVE_PAIRS), f"{results=} {paths=}")
        kill_process(store)
        kill_process(host)
        for path, content in () if IS_CONTROL else previous_metadata.items():
            with open(path, "wb") as file:
                file.write(content)
        time.sleep(1)
        start_minio(cluster, store.url.removeprefix("http://"), drive_count=4)
        proxy.handle_request = proxy.handle_response = lambda method, path, message: True
        host = cluster.start_host("b", proxy, environment={"AWS_ACCESS_KEY_ID": "script"})

        def count_omissions(name):
            status, output = create_snapshot(name, 30)
            require(status == 0 or "already exists" in output, f"the repeated snapshot of {name} failed: {output}")
            listings = [run_command(host, "snapshot", "list", name) for _ in range(READ_COUNT)]
            omission_count = sum(status == 0 and "backup" not in output for status, output in listings)
            print(
                name,
                [
                    run_command(host, "export", f"{name}@backup", f"{cluster.directory}/{name}-{index}.raw")[1][-45:]
                    for index in range(3)
                ],
            )
            return omission_count

        omission_counts = dict(zip(DRIVE_PAIRS, executor.map(count_omissions, DRIVE_PAIRS)))
        return any(omission_counts.values()), f"of {READ_COUNT} listings, these lack the snapshot: {omission_counts}"


run_main(run_test)
