#!/usr/bin/env python3
"""K260, P5: a sleep must fail if an error has stopped a FAT that also has a read-only mount, or only another namespace's.

One file has a damaged cluster chain, and is read after another file was written. With --control, it is not read.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
for name in bind namespace; do
  device=$(create_device $name)
  /bin/mkfs.vfat -I -F 16 -a -R 8 -s 8 "$device" 65536
  directory=/tmp/$name
  mkdir $directory $directory-other $directory-woken
  mount -t vfat "$device" $directory
  head -c 65536 /dev/urandom >$directory/damaged
  umount $directory
  dd if=/dev/zero of="$device" bs=1 seek=$((8 * 512 + 12)) count=4 conv=notrunc,fsync status=none
  if [ $name = bind ]; then
    mount -t vfat "$device" $directory
    mount --bind $directory $directory-other
    mount -o remount,bind,ro $directory-other
  else
    unshare -m sh -ec "mount -t vfat $device $directory; exec sleep 10000" &
    directory=/proc/$!/root$directory
    wait_until test -e $directory/damaged
  fi
  echo completed-write >$directory/file
  if [ "$IS_CONTROL" = 0 ]; then cat $directory/damaged >/dev/null || true; fi
  if wakedisk sleep $name; then
    mount -t vfat "$(wake_device $name)" /tmp/$name-woken
    grep -q completed-write /tmp/$name-woken/file || failures="$failures $name"
  fi
done
if [ -n "$failures" ]; then echo "VERDICT BUG succeeded without a completed write:$failures"; else echo "VERDICT OK no success lacks the write"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
