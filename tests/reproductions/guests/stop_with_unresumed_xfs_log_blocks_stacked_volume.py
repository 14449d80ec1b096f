#!/usr/bin/env python3
"""K320, U2, P6: a graceful stop must end although a volume spans a third device and a file of an XFS whose log stays suspended.

The XFS is in the daemon's mount namespace and has an absolute `logdev`. With --control, all devices are resumed.
"""

import runpy

import xfs_harness

MOUNT_END = '"$data_device" /mnt\n'
CREATE_VOLUME = r"""
third_device=$(create_device third)
truncate -s 128M /mnt/image
losetup /dev/loop0 /mnt/image
printf '0 131072 linear %s 0\n131072 131072 linear %s 0\n' "$(get_number "$third_device")" "$(get_number /dev/loop0)" |
  dmsetup create --noudevsync joined
make_ext4 /dev/dm-0
mkdir /inner
mount /dev/dm-0 /inner
"""
REPLACEMENTS = {MOUNT_END: MOUNT_END + CREATE_VOLUME, "3 + IS_CONTROL": "5 + IS_CONTROL", "/mnt/file": "/inner/file"}
run_base_scenario = xfs_harness.run_xfs_scenario


def run_with_stacked_volume(script):
    for old_text, new_text in REPLACEMENTS.items():
        assert old_text in script, f"the base script lacks {old_text!r}"
        script = script.replace(old_text, new_text)
    return run_base_scenario(script)


xfs_harness.run_xfs_scenario = run_with_stacked_volume
runpy.run_module("stop_with_unresumed_xfs_log_blocks_filesystem")
