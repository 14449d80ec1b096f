#!/usr/bin/env python3
"""K260, P5: a sleep must fail if an error has stopped a FAT on a volume whose other disk is asleep.

The volume gets no write after the first sleep, so its failed flush request is redundant. With --control, nothing is
written, there is no error, and the sleep must succeed.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
first=$(create_device first)
second=$(create_device second)
printf '0 131072 linear %s 0\n131072 131072 linear %s 0\n' "$(get_number $second)" "$(get_number $first)" |
  dmsetup create --noudevsync volume
/bin/mkfs.vfat -I -F 16 -a -R 8 -s 8 /dev/dm-0 65536
mount -t vfat /dev/dm-0 /mnt
head -c 65536 /dev/urandom >/mnt/damaged
umount /mnt
dd if=/dev/zero of=/dev/dm-0 bs=1 seek=$((8 * 512 + 12)) count=4 conv=notrunc,fsync status=none
mount -t vfat -o noatime /dev/dm-0 /mnt
echo old >/mnt/file
wakedisk sleep first
if [ "$IS_CONTROL" = 0 ]; then
  echo new | dd of=/mnt/file conv=notrunc status=none
  cat /mnt/damaged >/dev/null || true
fi
if wakedisk sleep second; then has_succeeded=1; else has_succeeded=0; fi
print_errors
if [ $has_succeeded = "$IS_CONTROL" ]; then
  echo "VERDICT OK the sleep succeeds only if no write is missing"
else
  echo "VERDICT BUG has_succeeded is $has_succeeded"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
