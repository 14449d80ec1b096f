#!/usr/bin/env python3
"""K243, K292, U5: an unrelated, stalled loop device must neither block nor fail a sleep.

It is on an overlay above an unrelated, frozen filesystem. Disks with and without a filesystem of the host must sleep.
With --control, nothing is frozen.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in plain mounted; do wakedisk create $name --size 1G; done
wake_device plain
device=$(wake_device mounted)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount "$device" /mnt
echo completed-write >/mnt/file
mkdir /tmp/unrelated /tmp/lower /tmp/merged /tmp/woken
truncate -s 32M /tmp/image
losetup /dev/loop0 /tmp/image
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/loop0
mount /dev/loop0 /tmp/unrelated
mkdir /tmp/unrelated/upper /tmp/unrelated/work
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/unrelated/upper,workdir=/tmp/unrelated/work overlay /tmp/merged
head -c 1048576 /dev/zero >/tmp/merged/image
losetup /dev/loop1 /tmp/merged/image
exec 3<>/dev/loop1
if [ "$IS_CONTROL" = 0 ]; then fsfreeze --freeze /tmp/unrelated; fi
dd if=/dev/zero bs=4096 count=1 status=none >&3
if ! wakedisk sleep plain; then echo "VERDICT BUG a disk without a filesystem cannot sleep"; exit; fi
if ! wakedisk sleep mounted; then echo "VERDICT BUG the unrelated loop device fails the sleep"; exit; fi
mount "$(wake_device mounted)" /tmp/woken
grep completed-write /tmp/woken/file
echo "VERDICT OK both disks slept"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, runner=run_with_overlay_module))
