"""K326: MinIO ends a listing early if `start-after` is in the directory of a name, such as `vm`, that many other names
extend with `-` or `.`. Without any fault, `list` and `fsck` must see every disk. Needs `minio` on PATH.

With --control, `vm` is named `vm-z`, which has the same index in the listing.
"""

from concurrent.futures import ThreadPoolExecutor

from minio_support import *

PAGE_SIZE = 1000
REUSED_NAME_COUNT = 10


def list_disk_names(host):
    names, query = set(), ""
    while True:
        page = send_request(host, "GET", f"/v1/disks?limit={PAGE_SIZE}{query}")
        names.update(disk["name"] for disk in page["disks"])
        if not page.get("next_after"):
            return names
        query = f"&after={page['next_after']}"


def run_test():
    with Cluster() as cluster:
        host = cluster.start_host("host", start_minio(cluster), environment={"AWS_ACCESS_KEY_ID": "script"})
        first_page = [f"vm-{index:03}" for index in range(PAGE_SIZE - 1)] + ["vm-z" if IS_CONTROL else "vm"]
        names = first_page + [f"web-{index:03}" for index in range(200)]

        def create_disk(name):
            send_request(host, "PUT", f"/v1/disks/{name}", {"size": MIB})

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(create_disk, names))
        for name in names[-REUSED_NAME_COUNT:]:
            send_request(host, "POST", f"/v1/disks/{name}/purge", {})
            create_disk(name)
        missing_count = len(set(names) - list_disk_names(host))
        fsck_status, output = run_command(host, "fsck")
        match = re.search(r"disks: +(\d+)", output)
        require(match, f"fsck printed no disk count: {output}")
        fsck_disk_count = int(match[1])
        has_bug = missing_count > 0 or fsck_disk_count != len(names)
        return has_bug, f"`list` omits {missing_count} of {len(names)} disks; {fsck_disk_count=} {fsck_status=}"


run_main(run_test)
