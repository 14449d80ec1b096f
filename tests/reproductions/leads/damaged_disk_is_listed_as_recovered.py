"""A10, V1: a disk whose flushes are in a damaged record is reported as asleep, released by `takeover` ("every flushed
write"), with the content version from before those flushes.

Default settings. With --control, no record is damaged.
"""

from store_support import *


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        holder, host = cluster.start_host("holder", store), cluster.start_host("recoverer", store)
        flush_blocks(NbdClient(wake_disk(holder, "disk", 64 * MIB)), [0])
        old_version = send_request(holder, "POST", "/v1/disks/disk/sleep")["content_version"]
        wake_disk(holder, "idle", 64 * MIB)
        flush_blocks(NbdClient(wake_disk(holder, "disk")), range(1, 4))
        time.sleep(0.5)
        for key in [] if IS_CONTROL else list_commit_objects(store):
            flip_bit(store, key, -1000)
        kill_process(holder)
        wake_disk(host, "idle", force=True)
        print(run_command(host, "list")[1], run_command(host, "status", "disk")[1], sep="\n")
        descriptions = {
            "list": send_request(host, "GET", "/v1/disks?prefix=disk")["disks"][0],
            "status": send_request(host, "GET", "/v1/disks/disk"),
        }
        print(descriptions)
        for arguments in [("sleep", "disk"), ("wake", "disk", "--if-content-version", old_version)]:
            print(arguments[0], run_command(host, *arguments))
        stale_names = [name for name, fields in descriptions.items() if fields.get("content_version") == old_version]
        return bool(
            stale_names
        ), f"commands that report the content version from before 3 acknowledged flushes: {stale_names}"


run_main(run_test)
