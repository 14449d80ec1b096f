#!/usr/bin/env python3
"""P5: a sleep must fail if its writeback of a filesystem on a loop device fails.

The loop device has a sparse backing file on a block device's filesystem, which is full. With --control, that has free space.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -m 0 -E lazy_itable_init=0 "$device" 48M
mount "$device" /mnt
head -c 16777216 /dev/zero >/mnt/image
truncate -s 64M /mnt/image
losetup /dev/loop0 /mnt/image
/bin/mke2fs -q -t ext4 -b 4096 -E nodiscard,lazy_itable_init=0 /dev/loop0
dd if=/mnt/image of=/mnt/image bs=1M count=16 conv=notrunc status=none
mkdir /tmp/inner
mount /dev/loop0 /tmp/inner
head -c 16777216 /dev/urandom >/tmp/expected
if [ "$IS_CONTROL" = 0 ]; then sync; cat /dev/zero >/mnt/filler || true; sync; fi
cp /tmp/expected /tmp/inner/file
if ! wakedisk sleep disk; then echo "VERDICT OK sleep failed"; exit; fi
dmesg | tail -n 4
mkdir /tmp/woken /tmp/woken-inner
mount "$(wake_device disk)" /tmp/woken
rm -f /tmp/woken/filler
losetup /dev/loop1 /tmp/woken/image
mount /dev/loop1 /tmp/woken-inner
if cmp /tmp/expected /tmp/woken-inner/file; then
  echo "VERDICT OK the disk has the completed writes"
else
  echo "VERDICT BUG sleep succeeded, although its writeback failed and the disk lacks completed writes"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
