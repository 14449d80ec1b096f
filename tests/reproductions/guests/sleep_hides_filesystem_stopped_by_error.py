#!/usr/bin/env python3
"""K260, P5: a sleep must fail if an error has made the host's ext4 read-only before it wrote its dirty pages back.

With --control, the filesystem is remounted read-only without an error.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount -o errors=remount-ro "$device" /mnt
echo completed-write >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then echo test >/sys/fs/ext4/nbd0/trigger_fs_error; else mount -o remount,ro /mnt; fi
if ! wakedisk sleep disk; then
  test "$IS_CONTROL" = 0
  wakedisk sleep disk --discard-unflushed
  echo "VERDICT OK sleep failed"
  exit
fi
mkdir /tmp/woken
mount "$(wake_device disk)" /tmp/woken
if grep -q completed-write /tmp/woken/file; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
