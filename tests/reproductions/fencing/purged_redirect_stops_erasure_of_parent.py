"""K173: after the purge of a parent's damaged redirect, its fork never erases the data of that parent.

`base` has the fork `child`, gets more data, and is undeleted as `renamed`. The heads of `base`, now a redirect, and of `child`
are damaged. `base` is purged with `--damaged`, the head of `child` restored, and `renamed` purged.
With --control, both heads are restored instead.
"""

import random

from fencing_support import *

BLOCKS = range(50)


def flip_bit(store, name):
    path = f"/wakedisk/test/heads/{name}/00000000"
    head = bytearray(send_s3_request(store, "GET", path))
    head[len(head) // 2] ^= 1
    send_s3_request(store, "PUT", path, body=bytes(head))


def count_pack_bytes(store):
    return sum(size for key, size in list_objects(store, "wakedisk").items() if "packs/" in key)


def run_test():
    with Cluster() as cluster:
        store = cluster.start_store("--latency=5ms")
        host = cluster.start_host("host", store)
        client = NbdClient(wake_disk(host, "base", 64 * MIB))
        flush_blocks(client, BLOCKS)
        send_request(host, "PUT", "/v1/disks/base/snapshots/first")
        send_request(host, "POST", "/v1/disks/base/snapshots/first/forks", {"name": "child"})
        client.write(8 * MIB, random.Random(0).randbytes(MIB))
        client.flush()
        send_request(host, "POST", "/v1/disks/base/sleep")
        require(count_pack_bytes(store) >= MIB, "the data of base is not in a pack")
        send_request(host, "POST", "/v1/disks/base/delete")
        send_request(host, "POST", "/v1/disks/base/undelete", {"name": "renamed"})
        flip_bit(store, "base")
        flip_bit(store, "child")
        if IS_CONTROL:
            flip_bit(store, "base")
        else:
            send_request(host, "POST", "/v1/disks/base/purge", {"damaged": True})
        flip_bit(store, "child")
        send_request(host, "POST", "/v1/disks/renamed/purge", {})
        for _ in range(3):
            send_http(host.url, "POST", "/v1/gc", "{}", {"Authorization": f"Bearer {TOKEN}"})
        pack_bytes = count_pack_bytes(store)
        lost_blocks = list_lost_blocks(NbdClient(wake_disk(cluster.start_host("reader", store), "child")), BLOCKS)
        return pack_bytes >= MIB or bool(lost_blocks), f"after the purge and GC, {pack_bytes=} and {lost_blocks=}"


run_main(run_test)
