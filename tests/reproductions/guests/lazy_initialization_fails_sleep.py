#!/usr/bin/env python3
"""K329, P5: the lazy initialization of a new, idle ext4 must not fail a sleep.

`strace` delays the removal of the device, which follows the last flush. The pause between two steps of the initialization depends on the
machine's speed, so each partition has another multiplier for it. With --control, the filesystems are mounted with `noinit_itable`.
"""

from removal_harness import *

SCRIPT = r"""
start_delayed_host 6s
device=$(create_device disk)
sleep 10000 <>"$device" &
for number in 1 2 3 4; do
  printf '%s\n' n p
  [ $number = 4 ] || echo $number
  printf '%s\n' $((number * 409600)) +150M
done | { cat; echo w; } | fdisk -u "$device" >/dev/null
for number in 1 2 3 4; do /bin/mke2fs -q -t ext4 /dev/nbd0p$number; done
for pair in 1:30 2:100 3:300 4:1000; do
  [ "$IS_CONTROL" = 1 ] && options=noinit_itable || options=init_itable=${pair#*:}
  mkdir /tmp/$pair
  mount -o $options /dev/nbd0p${pair%:*} /tmp/$pair
  echo data >/tmp/$pair/file
done
check_sleep disk
echo "VERDICT OK the disk slept"
"""

run_check(lambda: run_removal_scenario(SCRIPT))
