"""A9, A1, S7: on MinIO with 4 drives, a LIST can omit a head that is being replaced. `list` then lacks a live disk, and
`status` of a live disk whose name was used before fails with `not_found`.

Default settings and no fault; needs `minio` on PATH. Label changes replace the head, as every checkpoint, wake and sleep
does. With --control, MinIO has one drive. With --purge, `purge` is sent too, which must be refused for the awake disk, and
must never reach the retained disk of that name.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from minio_support import *

DURATION = next((float(word[11:]) for word in sys.argv if word.startswith("--duration=")), 40)


def run_test():
    with Cluster() as cluster:
        store = start_minio(cluster, drive_count=1 if IS_CONTROL else 4)
        holder, other = (cluster.start_host(name, store, environment={"AWS_ACCESS_KEY_ID": "script"}) for name in "ab")
        send_request(holder, "PUT", "/v1/disks/disk", {"size": MIB})
        send_request(holder, "POST", "/v1/disks/disk/delete")
        wake_disk(holder, "disk", MIB)
        counts, deadline = collections.Counter(), time.monotonic() + DURATION

        def change_label():
            send_request(holder, "PATCH", "/v1/disks/disk/labels", {"labels": {"time": str(time.time())}})

        def list_disks():
            counts["list without the disk"] += not send_request(other, "GET", "/v1/disks")["disks"]

        def get_status():
            send_request(other, "GET", "/v1/disks/disk")

        def purge_disk():
            send_request(other, "POST", "/v1/disks/disk/purge", {})
            counts["successful purge"] += 1

        def repeat_request(send):
            while time.monotonic() < deadline and not counts["successful purge"]:
                counts[send.__name__] += 1
                try:
                    send()
                except ApiError as error:
                    counts[f"{send.__name__}: {error.kind}"] += 1
                time.sleep(0.005)

        senders = [purge_disk] * 3 if "--purge" in sys.argv else [list_disks, get_status, get_status]
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(repeat_request, [change_label, *senders]))
        print(dict(counts))
        retained_count = len(send_request(other, "GET", "/v1/deleted-disks")["disks"])
        not_found_count = counts["get_status: not_found"] + counts["purge_disk: not_found"]
        return bool(counts["list without the disk"] or not_found_count or not retained_count), (
            f"{counts['list without the disk']} of {counts['list_disks']} listings lacked the live disk, "
            f"{not_found_count} requests failed with not_found, and {retained_count} of 1 deleted disks are retained"
        )


run_main(run_test)
