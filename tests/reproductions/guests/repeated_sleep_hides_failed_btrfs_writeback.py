#!/usr/bin/env python3
"""U1, P5: a repeated sleep must not succeed after the writeback of a striped btrfs has dropped completed writes.

A file is written after the other member has slept. With --control, it is written before.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
mkfs.btrfs -q -K -d raid0 "$first_device" "$second_device"
mount -t btrfs -o "device=$second_device" "$first_device" /mnt
echo data >/mnt/file
head -c 1048576 /dev/urandom >/tmp/expected
if [ "$IS_CONTROL" = 1 ]; then cp /tmp/expected /mnt/other; fi
wakedisk sleep second
if [ "$IS_CONTROL" = 0 ]; then cp /tmp/expected /mnt/other; fi
if ! wakedisk sleep first && ! wakedisk sleep first; then echo "VERDICT OK the repeated sleep failed too"; exit; fi
umount /mnt
first_device=$(wake_device first) second_device=$(wake_device second)
mount -t btrfs -o "ro,device=$second_device" "$first_device" /mnt
test -s /mnt/file
if cmp /tmp/expected /mnt/other; then
  echo "VERDICT OK the disks have the completed writes"
else
  echo "VERDICT BUG the repeated sleep succeeded, but the disks lack completed writes"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
