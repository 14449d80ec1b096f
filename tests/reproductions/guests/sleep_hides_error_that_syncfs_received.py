#!/usr/bin/env python3
"""K260, P5: a sleep must fail after a failed writeback, although another program's `syncfs` has received the error.

The filesystem is on a loop device whose backing filesystem is full. With --control, no other program calls `syncfs`.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 -m 0 "$device" 24M
mount "$device" /mnt
truncate -s 64M /mnt/image
/bin/mkfs.vfat /mnt/image
mkdir /tmp/inner
mount -t vfat -o loop /mnt/image /tmp/inner
dmesg -n 1
head -c 33554432 /dev/zero >/tmp/inner/file
if [ "$IS_CONTROL" = 0 ]; then
  sync -f /tmp/inner || true
  dmesg | grep -m 1 'loop: Write error'
  sync /dev/loop0 || true
fi
if wakedisk sleep disk; then echo "VERDICT BUG sleep succeeded after a failed writeback"; else echo "VERDICT OK sleep failed"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
