#!/usr/bin/env python3
"""A11, G3, S9: the takeover of a log that has lost two log stores never ends if no disk is held by it.

`accept-checkpoint`, a restore and a purge abandon a lost log only through one of its disks. Here the only disk was purged
before the crash. --control empties one log store instead of two.
"""

from support import *

TIMEOUT = 90


def list_keys(store, bucket):
    return re.findall(
        "<Key>(.*?)</Key>", send_s3_request(store, "GET", f"/{bucket}", query={"list-type": "2"}).decode()
    )


def count_objects_with_data(store):
    return sum(
        secret in send_s3_request(store, "GET", f"/{bucket}/{key}")
        for bucket in ["wakedisk", *ZONAL_BUCKETS]
        for key in list_slot_keys(store, bucket)
    )


def get_holder_state():
    hosts = send_request(peer, "GET", "/v1/hosts")["hosts"]
    return next((host["state"] for host in hosts if host["name"] == "holder"), None)


with Cluster(*STORE_ARGUMENTS) as cluster:
    store, secret = cluster.store, os.urandom(BLOCK_SIZE)
    holder, peer = cluster.start_host("holder", *LOG_STORE_ARGUMENTS), cluster.start_host("peer")
    assert wait_until(lambda: count_usable_log_stores(holder) == 3, 20)
    client = Client(wake_disk(holder, "disk", 64 * MIB))
    # The peer becomes a witness.
    send_request(peer, "GET", "/v1/hosts")
    time.sleep(8)
    client.write(0, secret)
    client.flush()
    send_request(holder, "POST", "/v1/disks/disk/sleep")
    send_request(holder, "POST", "/v1/disks/disk/purge", {})
    kill_process(holder)
    assert count_objects_with_data(store)
    for bucket in ZONAL_BUCKETS[: 1 if IS_CONTROL else 2]:
        delete_keys(store, list_keys(store, bucket), bucket)
    wait_until(lambda: time.sleep(1) or get_holder_state() == "dead" and "recovered log" in read_log(peer), TIMEOUT)
    gc = run_command(peer, "gc")
    wait_until(lambda: time.sleep(1) or not list_slot_keys(store) or not count_objects_with_data(store), 25)
    state, object_count = get_holder_state(), count_objects_with_data(store)
    report_verdict(
        state != "dead" or object_count,
        f"the holder is listed as {state}, {object_count} objects have the purged disk's data, "
        f"{read_log(peer).count('recovery failed')} takeovers failed, gc exited with {gc.returncode}",
    )
