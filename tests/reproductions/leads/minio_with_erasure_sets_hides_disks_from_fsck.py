"""K326 on MinIO with two erasure sets: each set counts the keys of `vm-*` against its own limit, and stops at another key.
The merged page is full and truncated, but lacks the keys of the set that stopped first. `list` and `fsck` must see every disk.

Needs `minio` on PATH. With --control, the eight drives form one set.
"""

from concurrent.futures import ThreadPoolExecutor

from minio_support import *

REUSED_NAMES = [f"web-{index:03}" for index in range(500)]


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
        # `vm` has key 2,000, so the second page ends there.
        names = [f"app-{index:03}" for index in range(874)] + [f"vm-{index:04}" for index in range(1125)]
        list(executor.map(create_disk, names))
        expected_count = len(names) + 1 + len(REUSED_NAMES)
        listed_count = len(re.findall(r"(?m)^(app|vm|web)", run_command(host, "list")[1]))
        status, output = run_command(host, "fsck")
        fsck_count = int(re.search(r"disks: +(\d+)", output)[1])
        has_bug = listed_count != expected_count or fsck_count != expected_count
        return has_bug, f"{expected_count=} {listed_count=} {fsck_count=} fsck_status={status}"


run_main(run_test)
