#!/usr/bin/env python3
"""K249, P5: a writeback error of a striped btrfs must fail the sleep of each member, although the kernel reports it once.

A file is written after the third member has slept. With --control, it is written before.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second third; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second) third_device=$(wake_device third)
mkfs.btrfs -q -K -d raid0 "$first_device" "$second_device" "$third_device"
mount -t btrfs -o "device=$second_device,device=$third_device" "$first_device" /mnt
if [ "$IS_CONTROL" = 1 ]; then
  head -c 1048576 /dev/urandom >/mnt/file
  for name in third first second; do wakedisk sleep $name; done
  echo "VERDICT OK all disks sleep"
  exit
fi
wakedisk sleep third
head -c 1048576 /dev/urandom >/mnt/file
expect_failure wakedisk snapshot create first@snapshot
if wakedisk snapshot create second@snapshot || wakedisk sleep second || wakedisk sleep first; then
  echo "VERDICT BUG a snapshot or sleep succeeded, although the filesystem has dropped completed writes"
  exit
fi
for name in first second; do wakedisk sleep $name --discard-unflushed; done
echo "VERDICT OK both disks report the error"
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
