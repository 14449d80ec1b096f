#!/usr/bin/env python3
"""G1, B1, S3, S7: the collection of an attachment that is being slept must not delete packs that the next attachment uses.

`fork` is awake on host `a`. Two responses to that host are delayed for a few seconds: that of the holder's LIST of the disk's
packs, and that of the head swap of `sleep`, which the store has applied. Meanwhile the parent is purged, and the disk is
deleted, undeleted as `renamed` and woken on `a`. `--control` delays no response. All host settings are the defaults.
"""

import random
from cluster_support import *
from store_proxy import StoreProxy

DISK_SIZE = 64 * MIB


def run_test(is_control):
    expected = bytearray(random.Random(1).randbytes(DISK_SIZE))
    with Cluster() as cluster:
        proxy = StoreProxy(cluster.store.url)
        host_a, host_b = cluster.start_host("a", endpoint=proxy.url), cluster.start_host("b")
        base_id = call_api(host_b, "PUT", "/v1/disks/base", {"size": DISK_SIZE})["id"]
        client = wake_disk(host_b, "base")
        for offset in range(0, DISK_SIZE, 2 * MIB):
            client.write(offset, bytes(expected[offset : offset + 2 * MIB]))
        client.flush()
        call_api(host_b, "POST", "/v1/disks/base/sleep")
        fork_id = call_api(host_b, "POST", "/v1/disks/base/forks", {"name": "fork"})["id"]
        # The first holder of a disk does not list its packs.
        wake_disk(host_b, "fork")
        call_api(host_b, "POST", "/v1/disks/fork/sleep")
        is_listing_held, is_swap_applied, is_base_listed = threading.Event(), threading.Event(), threading.Event()
        is_sleep_requested, is_swap_released = threading.Event(), threading.Event()

        def get_delay_seconds():
            return 0 if is_control else max(0, release_time - time.monotonic())

        def handle_request(request):
            arrival_time, response = time.monotonic(), request.forward()
            if f"prefix=test/packs/{base_id}" in request.path:
                is_base_listed.set()
            elif f"prefix=test/packs/{fork_id}" in request.path and not is_base_listed.is_set():
                is_listing_held.set()
                is_base_listed.wait(get_delay_seconds())
                # The next attachment lists both prefixes at once. Only the response to an earlier LIST is delayed further.
                time.sleep(0.5 if time.monotonic() - arrival_time > 0.3 else 0)
            elif (
                "/heads/fork/" in request.path
                and is_sleep_requested.is_set()
                and (request.method == "PUT" or is_swap_applied.is_set())
            ):
                is_swap_applied.set()
                is_swap_released.wait(get_delay_seconds())
            return response

        release_time, proxy.handle_request = time.monotonic() + 35, handle_request
        client = wake_disk(host_a, "fork")
        expected[: 4 * KIB] = b"x" * 4 * KIB
        client.write(0, bytes(expected[: 4 * KIB]))
        client.flush()
        # Any swap of the head starts the holder's collection. This one saves the wait for a checkpoint.
        call_api(host_a, "PATCH", "/v1/disks/fork/labels", {"labels": {"owner": "test"}})
        assert is_listing_held.wait(20), "the holder did not list the packs of the fork within 20 s"
        start_time = time.monotonic()
        is_sleep_requested.set()
        sleep_request = start_sleep_request(host_a, "fork")
        assert is_swap_applied.wait(20), "the sleep did not swap the head within 20 s"
        call_api(host_b, "POST", "/v1/disks/base/purge", {})
        call_api(host_b, "POST", "/v1/disks/fork/delete")
        call_api(host_b, "POST", "/v1/disks/fork/undelete", {"name": "renamed"})
        run_gc(host_b)
        try_wake_disk(host_a, "renamed")
        is_base_listed.wait(10)
        time.sleep(2)
        is_swap_released.set()
        sleep_request.join(60)
        print(f"the sleep had returned after {time.monotonic() - start_time:.1f} s")
        time.sleep(5)
        call_api(host_a, "POST", "/v1/disks/renamed/sleep")
        print("pack bytes of base:", sum(cluster.list_objects(f"packs/{base_id}").values()))

        host_c = cluster.start_host("c")
        print("fsck:", run_fsck(host_c, name="renamed")["problems"][:2])
        client, bad_offsets = wake_disk(host_c, "renamed"), []
        for offset in range(0, DISK_SIZE, 4 * MIB):
            try:
                if client.read(offset, 4 * MIB) != expected[offset : offset + 4 * MIB]:
                    bad_offsets.append(offset)
            except NbdError:
                bad_offsets.append(offset)
        if bad_offsets:
            return f"{len(bad_offsets)} of {DISK_SIZE // (4 * MIB)} reads of 4 MiB of flushed data fail or differ on disk renamed"


run_main(run_test)
