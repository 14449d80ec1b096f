#!/usr/bin/env python3
"""K329, P5: the periodic log worker of an idle XFS must not fail a sleep.

`strace` delays the removal of the device, which follows the last flush, beyond the next run of that worker.
With --control, the worker's period is two hours.
"""

from removal_harness import *

SCRIPT = r"""
[ "$IS_CONTROL" = 1 ] && period=720000 || period=3000
echo $period >/proc/sys/fs/xfs/xfssyncd_centisecs
start_delayed_host 35s
device=$(create_device disk)
/bin/mkfs.xfs -q -K "$device"
mount -t xfs "$device" /mnt
echo data >/mnt/file
check_sleep disk
echo "VERDICT OK the disk slept"
"""

run_check(lambda: run_removal_scenario(SCRIPT))
