#!/usr/bin/env python3
"""S1, U1, P5: a fork and a sleep must have the writes to a loop device whose backing file is on a block device's btrfs.

With --control, the backing file is on ext4.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
if [ "$IS_CONTROL" = 0 ]; then mkfs.btrfs -q -K "$device"; else /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M; fi
mount "$device" /mnt
head -c 1048576 /dev/zero >/mnt/image
losetup /dev/loop0 /mnt/image
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
exec 3>&-
losetup -d /dev/loop0 || true
umount /mnt
mount "$(wake_device disk)" /mnt
if grep -q completed-write /mnt/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
