#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device whose backing path names another file for the daemon.

Another mount namespace mounts the block device at /mnt, and the daemon's namespace has its own /mnt/image.
With --control, it has none.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
if [ "$IS_CONTROL" = 0 ]; then touch /mnt/image; fi
unshare -m sh -ec "mount $device /mnt; head -c 1048576 /dev/zero >/mnt/image; losetup /dev/loop0 /mnt/image; exec sleep 10000" &
wait_until cat /sys/block/loop0/loop/backing_file
cat /sys/block/loop0/loop/backing_file
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
mount "$(wake_device disk)" /mnt
test -s /mnt/image
if grep -q completed-write /mnt/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
