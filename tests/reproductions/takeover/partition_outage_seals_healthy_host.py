#!/usr/bin/env python3
"""D7: a takeover that a store fault delayed seals a host whose heartbeats have resumed.

The store refuses all clients' writes of one key prefix, that of a host's log descriptor, for 70 s. The peer decides on
a takeover after 60 s, but cannot claim it. When the claim later conflicts with a new heartbeat, the peer claims again.
--control ends the fault after 20 s.
"""

import os
import time
from takeover_harness import *


def check_promise(is_control, peer_binary_variable="WAKEDISK_BINARY"):
    with Cluster() as cluster:
        holder = cluster.start_host("holder")
        descriptor_key = next(key for key in cluster.list_keys("logs/") if key.endswith("/descriptor"))
        cluster.binary = os.path.abspath(os.environ[peer_binary_variable])
        cluster.start_host("peer")
        time.sleep(5)
        cluster.set_fault(1, kind="slow_down", request_kind="put", key_contains=descriptor_key)
        time.sleep(20 if is_control else 70)
        cluster.remove_fault(1)
        time.sleep(10)
        seal_count = int(get_metric(holder, "sealed_logs_total"))
        return seal_count == 0, f"the healthy holder's log was sealed {seal_count} times after the outage had ended"


if __name__ == "__main__":
    run_scenario(check_promise)
