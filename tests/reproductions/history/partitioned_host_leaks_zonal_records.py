#!/usr/bin/env python3
"""G3, K66: one forced wake across a partition leaves a purged disk's records in the log stores. No host pauses or restarts.

Both hosts advertise a port of this script that refuses connections. --control advertises their real ports.
"""

import os
import socket
import time

from cluster_support import IS_CONTROL, Cluster, run_script, start_guest

CLEAN_UP_TIMEOUT = 60
MAX_REMAINING_BYTES = 100_000


def check_clean_up():
    with Cluster(0) as cluster, socket.socket() as host_socket, socket.socket() as peer_socket:
        buckets = [f"log--use1-az{index}--x-s3" for index in (1, 2, 3)]
        arguments = [cluster.binary, "dev-store", "--profile", "zonal", *(f"--bucket={bucket}" for bucket in buckets)]
        zones = cluster.start_server("zones", arguments, {}).wait_until_ready()
        log_store_flags = [
            flag
            for bucket in buckets
            for flag in (f"--log-store=s3://{bucket}", f"--log-store-endpoint=http://127.0.0.1:{zones.port}")
        ]
        hosts = []
        for index, refusing_socket in enumerate((host_socket, peer_socket)):
            refusing_socket.bind(("127.0.0.1", 0))
            url_flags = [] if IS_CONTROL else [f"--advertise-url=http://127.0.0.1:{refusing_socket.getsockname()[1]}"]
            cluster.host_flags = log_store_flags + url_flags
            hosts.append(cluster.start_host(f"host-{index}").wait_until_ready())
        host, peer = hosts
        guest = start_guest(host, "disk")
        time.sleep(6)
        for index in range(32):
            guest.write(index << 16, os.urandom(1 << 16))
            guest.flush()
        peer.call_api("POST", "/v1/disks/disk/wake", {"force": True})
        peer.call_api("POST", "/v1/disks/disk/sleep")
        peer.call_api("POST", "/v1/disks/disk/purge")
        deadline = time.monotonic() + CLEAN_UP_TIMEOUT
        while (
            stored_bytes := zones.call_api("GET", "/_control/counters")["stored_bytes"]
        ) > MAX_REMAINING_BYTES and time.monotonic() < deadline:
            for server in hosts:
                cluster.run_command(server, "gc")
            time.sleep(3)
        return (
            stored_bytes > MAX_REMAINING_BYTES,
            f"the log stores have stored_bytes={stored_bytes} after the only disk was purged and `gc` ran on both hosts",
        )


run_script(check_clean_up)
