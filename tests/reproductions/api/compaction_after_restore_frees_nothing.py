#!/usr/bin/env python3
"""docs/lifecycle.md, "Compaction must free more than it leaves behind": after a restore, GC copies a fully live pack.

A snapshot and the current content use disjoint halves of one pack, and GC takes the larger half for its live bytes.
With `--control`, the disk is not restored.
"""

import os

from api_cluster import MIB, Cluster, NbdClient, run_check


def check_compaction(is_control):
    with Cluster("--latency", "0") as cluster:
        url = cluster.start_host("host-1", "--gc-rate", "0").url

        def write_range(offset_mib, length_mib):
            with NbdClient(cluster.run_cli(url, "wake", "disk")) as guest:
                guest.write(offset_mib * MIB, os.urandom(length_mib * MIB))
            cluster.run_cli(url, "sleep", "disk")

        cluster.run_cli(url, "create", "disk", "--size", "64M")
        write_range(0, 4)
        cluster.run_cli(url, "snapshot", "create", "disk@first")
        write_range(0, 2)
        cluster.run_cli(url, "snapshot", "create", "disk@second")
        if not is_control:
            cluster.run_cli(url, "snapshot", "restore", "disk@first")
        write_range(2, 2)
        cluster.run_cli(url, "snapshot", "delete", "disk@first")
        before = cluster.run_cli(url, "fsck")["stored_bytes"]
        moved_bytes = sum(cluster.run_cli(url, "gc")["moved_bytes"] for _ in range(3))
        after = cluster.run_cli(url, "fsck")["stored_bytes"]
        return moved_bytes > 0 and after >= before, f"moved {moved_bytes} bytes; stored {before}, then {after}"


run_check(check_compaction)
