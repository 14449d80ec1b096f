#!/usr/bin/env python3
"""K287, P5: a daemon in its own mount namespace must tell a FAT that an error has stopped from a remounted one.

The daemon's copy of the stopped one's mount is read-only, as `ProtectSystem=strict` makes it at a restart, and its copy of
the other is writable. With --control, there is no error.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in stopped remounted; do
  device=$(create_device $name)
  /bin/mkfs.vfat -I -F 16 -a -R 8 -s 8 "$device" 65536
  mkdir /mnt/$name
  mount -t vfat "$device" /mnt/$name
  head -c 65536 /dev/urandom >/mnt/$name/damaged
  umount /mnt/$name
  dd if=/dev/zero of="$device" bs=1 seek=$((8 * 512 + 12)) count=4 conv=notrunc,fsync status=none
  mount -t vfat "$device" /mnt/$name
done
kill -TERM $host_pid
wait $host_pid
unshare -m sh -ec '. /cluster.sh; trap - EXIT; mount -o remount,bind,ro /mnt/stopped; start_host 1; echo $host_pid >/tmp/pid'
for name in stopped remounted; do echo completed-write >/mnt/$name/file; done
mount -o remount,ro /mnt/remounted
if [ "$IS_CONTROL" = 0 ]; then cat /mnt/stopped/damaged >/dev/null || true; fi
grep ' /mnt/stopped ro,' "/proc/$(cat /tmp/pid)/mountinfo"
grep ' /mnt/remounted rw,' "/proc/$(cat /tmp/pid)/mountinfo"
if ! wakedisk sleep remounted; then echo "VERDICT BUG the sleep failed after a deliberate remount"; exit; fi
if wakedisk sleep stopped; then has_succeeded=1; else has_succeeded=0; fi
if [ $has_succeeded = "$IS_CONTROL" ]; then
  echo "VERDICT OK the sleep succeeds only if no error has stopped the filesystem"
else
  echo "VERDICT BUG has_succeeded is $has_succeeded"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
