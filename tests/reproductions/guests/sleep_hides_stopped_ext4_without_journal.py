#!/usr/bin/env python3
"""K286, P5: a sleep must fail if an error has stopped an ext4 without a journal. With --control, there is no error."""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 -O ^has_journal "$device" 64M
mount -o errors=remount-ro "$device" /mnt
echo completed-write >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then echo test >/sys/fs/ext4/nbd0/trigger_fs_error; fi
grep ' /mnt ' /proc/self/mountinfo
if ! wakedisk sleep disk; then echo "VERDICT OK sleep failed"; exit; fi
mkdir /tmp/woken
mount "$(wake_device disk)" /tmp/woken
if grep -q completed-write /tmp/woken/file; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
