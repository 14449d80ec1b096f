#!/usr/bin/env python3
"""K241, P5, U5: both members of an idle, mounted btrfs must be able to sleep in either order.

The sleep of the first removes the node that mountinfo names as the source. With --control, the second sleeps first.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
mkfs.btrfs -q -K "$first_device" "$second_device"
mount -t btrfs -o "device=$second_device" "$first_device" /mnt
echo data >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then earlier=first later=second; else earlier=second later=first; fi
wakedisk sleep $earlier
if wakedisk sleep $later || wakedisk sleep $later --discard-unflushed || wakedisk drain --discard-unflushed; then
  echo "VERDICT OK both disks sleep"
else
  echo "VERDICT BUG after the sleep of one member, no sleep or drain of the other succeeds"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
