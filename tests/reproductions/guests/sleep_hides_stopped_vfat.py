#!/usr/bin/env python3
"""K287, P5: a sleep must fail if an error has made a FAT filesystem read-only before its writeback.

One file has a damaged cluster chain, and is read after another file was written. With --control, it is not read.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
/bin/mkfs.vfat -I -F 16 -a -R 8 -s 8 "$device" 65536
mount -t vfat "$device" /mnt
head -c 65536 /dev/urandom >/mnt/damaged
umount /mnt
dd if=/dev/zero of="$device" bs=1 seek=$((8 * 512 + 12)) count=4 conv=notrunc,fsync status=none
mount -t vfat "$device" /mnt
echo completed-write >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then cat /mnt/damaged >/dev/null || true; fi
grep ' /mnt ' /proc/self/mountinfo
if ! wakedisk sleep disk; then echo "VERDICT OK sleep failed"; exit; fi
mkdir /tmp/woken
mount -t vfat "$(wake_device disk)" /tmp/woken
if grep -q completed-write /tmp/woken/file; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
