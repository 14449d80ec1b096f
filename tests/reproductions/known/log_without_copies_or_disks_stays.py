#!/usr/bin/env python3
"""A11 (K235): the takeover of a log that all three log stores have lost never ends if no disk is held by it.

--control empties two log stores instead of three.
"""

from support import *

TIMEOUT = 45


def get_holder_state():
    hosts = send_request(peer, "GET", "/v1/hosts")["hosts"]
    return next((host["state"] for host in hosts if host["name"] == "holder"), None)


with Cluster(*STORE_ARGUMENTS) as cluster:
    store = cluster.store
    holder, peer = cluster.start_host("holder", *LOG_STORE_ARGUMENTS), cluster.start_host("peer")
    assert wait_until(lambda: count_usable_log_stores(holder) == 3, 20)
    kill_process(holder)
    for bucket in ZONAL_BUCKETS[: 2 if IS_CONTROL else 3]:
        listing = send_s3_request(store, "GET", f"/{bucket}", query={"list-type": "2"}).decode()
        delete_keys(store, re.findall("<Key>(.*?)</Key>", listing), bucket)
    wait_until(lambda: time.sleep(1) or get_holder_state() == "dead", TIMEOUT)
    state = get_holder_state()
    report_verdict(
        state != "dead", f"the holder is listed as {state}, {read_log(peer).count('recovery failed')} takeovers failed"
    )
