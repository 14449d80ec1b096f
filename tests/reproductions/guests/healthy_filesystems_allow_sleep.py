#!/usr/bin/env python3
"""K260, U5: the check for a stopped filesystem must accept one that is read-only, frozen or continues after an error.

This guards against false failures, so --control changes nothing.
"""

from stacked_harness import *

SCRIPT = r"""
# Creates the disk $1 with a filesystem of type $2, and mounts it with the options $3.
mount_disk() {
  wakedisk create "$1" --size 1G
  device=$(wake_device "$1")
  case $2 in
  btrfs) mkfs.btrfs -q -K "$device" >/dev/null ;;
  ext4) /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M ;;
  esac
  mkdir "/tmp/$1"
  mount -o "$3" "$device" "/tmp/$1"
}
check_sleep() {
  if ! wakedisk sleep "$1"; then echo "VERDICT BUG the sleep of $1 failed"; exit; fi
}
start_store
start_host 1
for type in ext4 btrfs; do
  mount_disk "read-only-$type" $type ro
  check_sleep "read-only-$type"
done
mount_disk remounted btrfs rw
echo data >/tmp/remounted/file
mount -o remount,ro /tmp/remounted
check_sleep remounted
mount_disk frozen ext4 errors=continue
echo test >"/sys/fs/ext4/$(basename "$(readlink "/sys/dev/block/$((0x$(stat -c %t "$device"))):$((0x$(stat -c %T "$device")))")")/trigger_fs_error"
echo data >/tmp/frozen/file
fsfreeze --freeze /tmp/frozen
wakedisk snapshot create frozen@first
fsfreeze --unfreeze /tmp/frozen
echo data >/tmp/frozen/other
check_sleep frozen
echo "VERDICT OK every disk slept"
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
