#!/usr/bin/env python3
"""K320, U2, P6: a graceful stop must end although the suspended log device of an XFS was mounted by a relative `logdev`.

With --control, both devices are resumed.
"""

import runpy

import xfs_harness

ABSOLUTE_MOUNT = 'mount -t xfs -o "logdev=$log_device" "$data_device" /mnt'
RELATIVE_MOUNT = '(cd "${log_device%/*}" && mount -t xfs -o "logdev=${log_device##*/}" "$data_device" /mnt)'
run_base_scenario = xfs_harness.run_xfs_scenario


def run_with_relative_path(script):
    assert ABSOLUTE_MOUNT in script, f"the base script lacks the command {ABSOLUTE_MOUNT!r}"
    return run_base_scenario(script.replace(ABSOLUTE_MOUNT, RELATIVE_MOUNT))


xfs_harness.run_xfs_scenario = run_with_relative_path
runpy.run_module("stop_with_unresumed_xfs_log_blocks_filesystem")
