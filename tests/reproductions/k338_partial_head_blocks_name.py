"""K338: a new head that is on half of MinIO's drives blocks its name.

MinIO with four drives crashes during the PUT, and the client of `create` disconnects during the outage. After MinIO's
restart, a repeated `create` must give a usable disk. With --control, all copies stay.
"""

# requires: seconds=40

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BLOCK_SIZE, MIB, ApiError, AttachedClient, Cluster, run_reproduction, wait_until
from minio_server import start_minio
from store_proxy import StoreProxy

DRIVE_PAIRS = {f"disk{first}{second}": (first, second) for first, second in itertools.combinations(range(1, 5), 2)}


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(len(DRIVE_PAIRS)) as executor, Cluster() as cluster:
        store = start_minio(cluster, drive_count=4)
        proxy, written_paths = StoreProxy(cluster, store), set()
        host = cluster.start_host("host", proxy)

        def drop_head_response(method: str, path: str, message: bytes) -> bool:
            if is_head_put := method == "PUT" and "/heads/" in path:
                written_paths.add(path)
            return not is_head_put

        proxy.handle_request = lambda method, path, message: path not in written_paths
        proxy.handle_response = drop_head_response
        clients = [host.spawn_command("create", name, "--size=1M") for name in DRIVE_PAIRS]
        wait_until(lambda: len(written_paths) == len(DRIVE_PAIRS), "a PUT of each head")
        for client in clients:
            client.kill()
        store.kill_process()
        for name, drives in {} if is_control else DRIVE_PAIRS.items():
            for drive in drives:
                shutil.rmtree(cluster.directory / f"minio/{drive}/wakedisk/test/heads/{name}")
        time.sleep(1)
        start_minio(cluster, drive_count=4, port=store.port)
        proxy.clear_hooks()

        def try_disk(name: str) -> str | None:
            """Returns the error of the second attempt, if both fail."""
            for _ in range(2):
                try:
                    host.send_request("PUT", f"/v1/disks/{name}", {"size": MIB}, timeout=20)
                    attachment = host.send_request("POST", f"/v1/disks/{name}/wake", {}, timeout=20)
                    AttachedClient(attachment, 20).write_and_flush(0, b"x" * BLOCK_SIZE)
                    return None
                except (ApiError, OSError) as error:
                    message = f"{name}: {error}"
            return message

        failures = list(filter(None, executor.map(try_disk, DRIVE_PAIRS)))
        return bool(failures), f"{len(failures)} of {len(DRIVE_PAIRS)} names are unusable: {failures[:1]}"


run_reproduction(find_bug)
