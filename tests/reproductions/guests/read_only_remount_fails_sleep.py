#!/usr/bin/env python3
"""K319, U5: a healthy filesystem with errors=remount-ro that was deliberately remounted read-only must allow a snapshot and a sleep.

With --control, `mount -o remount,ro` names the only mount.
"""

from xfs_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
for name in vfat-namespace ext4-namespace ext4-bind ext4-writable-again; do
  device=$(create_device $name)
  mkdir /tmp/$name /tmp/$name-bind
  case $name in
  vfat-*) /bin/mkfs.vfat -I -F 16 "$device" 65536 >/dev/null; mount -t vfat "$device" /tmp/$name ;;
  *) make_ext4 "$device" 64M; mount -t ext4 -o errors=remount-ro "$device" /tmp/$name ;;
  esac
  echo data >/tmp/$name/file
  case $IS_CONTROL$name in
  1*) mount -o remount,ro /tmp/$name ;;
  *-bind) mount --bind /tmp/$name /tmp/$name-bind; mount -o remount,ro /tmp/$name-bind; umount /tmp/$name-bind ;;
  *) unshare -m mount -o remount,ro /tmp/$name ;;
  esac
  grep " /tmp/$name " /proc/1/mountinfo || true
  wakedisk snapshot create $name@first || failures="$failures $name:snapshot"
  if [ $name = ext4-writable-again ]; then mount -o remount,rw /tmp/$name; umount /tmp/$name; fi
  wakedisk sleep $name || failures="$failures $name:sleep"
done
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every disk slept"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
