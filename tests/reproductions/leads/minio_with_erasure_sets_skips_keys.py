"""K326 on MinIO with two erasure sets: each set counts the keys of `vm-*` against its own limit, and stops at another key.
The merged page is full and truncated, but lacks the keys of the set that stopped first. `list` must see every disk.

Needs `minio` on PATH. With --control, the eight drives form one set.
"""

from concurrent.futures import ThreadPoolExecutor

from minio_support import *

SIBLING_COUNTS = range(900, 1300, 10)
REUSED_NAMES = [f"web-{index:03}" for index in range(500)]


def list_disk_names(host, after):
    names = set()
    while after:
        page = send_request(host, "GET", f"/v1/disks?limit=1000&after={after}")
        names.update(disk["name"] for disk in page["disks"])
        after = page.get("next_after")
    return names


def run_test():
    with Cluster() as cluster, ThreadPoolExecutor(8) as executor:
        environment = {"MINIO_ERASURE_SET_DRIVE_COUNT": "8" if IS_CONTROL else "4"}
        store = start_minio(cluster, environment=environment, drive_count=8)
        host = cluster.start_host("host", store, environment={"AWS_ACCESS_KEY_ID": "script"})

        def create_disk(name):
            send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB})

        def reuse_name(name):
            create_disk(name)
            send_request(host, "POST", f"/v1/disks/{name}/purge", {})
            create_disk(name)

        create_disk("vm")
        list(executor.map(reuse_name, REUSED_NAMES))
        missing_counts, previous_count = {}, 0
        for sibling_count in SIBLING_COUNTS:
            list(executor.map(create_disk, (f"vm-{index:04}" for index in range(previous_count, sibling_count))))
            previous_count = sibling_count
            if missing_names := set(REUSED_NAMES) - list_disk_names(host, "vm"):
                missing_counts[sibling_count] = len(missing_names)
        return bool(missing_counts), f"disks that `list` omits, by the count of names `vm-*`: {missing_counts}"


run_main(run_test)
