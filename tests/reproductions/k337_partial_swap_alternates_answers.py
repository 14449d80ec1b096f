"""K337: a head's swap that is on half of MinIO's drives gives alternating answers.

MinIO with four drives and the host crash during `snapshot create`. The request is not repeated. Once a listing has the
snapshot, every later one must have it. With --control, all copies stay.
"""

# requires: seconds=40

import itertools
from concurrent.futures import ThreadPoolExecutor

from deployment import create_written_disk
from harness import Cluster, run_reproduction, wait_until
from minio_server import start_minio
from store_proxy import StoreProxy

DRIVE_PAIRS = {f"disk{first}{second}": (first, second) for first, second in itertools.combinations(range(1, 5), 2)}
LISTING_COUNT = 30


def find_bug(is_control: bool) -> tuple[bool, str]:
    with ThreadPoolExecutor(len(DRIVE_PAIRS)) as executor, Cluster() as cluster:
        store = start_minio(cluster, drive_count=4)
        proxy, swapped_paths, previous_metadata = StoreProxy(cluster, store), set(), {}
        host = cluster.start_host("first", proxy)
        for name, drives in DRIVE_PAIRS.items():
            create_written_disk(host, name)
            for drive in drives:
                path = cluster.directory / f"minio/{drive}/wakedisk/test/heads/{name}/00000000/xl.meta"
                previous_metadata[path] = path.read_bytes()

        def drop_swap_response(method: str, path: str, message: bytes) -> bool:
            if is_swap := method == "PUT" and "/heads/" in path:
                swapped_paths.add(path)
            return not is_swap

        proxy.handle_request = lambda method, path, message: path not in swapped_paths
        proxy.handle_response = drop_swap_response
        for name in DRIVE_PAIRS:
            host.spawn_command("snapshot", "create", f"{name}@backup")
        wait_until(lambda: len(swapped_paths) == len(DRIVE_PAIRS), "a swap of each head")
        store.kill_process()
        cluster.kill_descendants()
        for path, content in {} if is_control else previous_metadata.items():
            path.write_bytes(content)
        start_minio(cluster, drive_count=4, port=store.port)
        host = cluster.start_host("second", store)

        def count_omissions(name: str) -> int:
            listings = [host.try_command("snapshot", "list", name) for _ in range(LISTING_COUNT)]
            has_snapshot = ["backup" in listing.stdout for listing in listings if listing.returncode == 0]
            return list(itertools.dropwhile(lambda is_listed: not is_listed, has_snapshot)).count(False)

        omission_counts = dict(zip(DRIVE_PAIRS, executor.map(count_omissions, DRIVE_PAIRS)))
        return any(omission_counts.values()), f"of {LISTING_COUNT} listings, these lost the snapshot: {omission_counts}"


run_reproduction(find_bug)
