#!/usr/bin/env python3
"""K260, U5: both disks below a healthy, idle filesystem must sleep.

This guards against false failures, so --control changes nothing.
"""

from xfs_harness import *

SCRIPT = r"""
start_store
start_host 1
failures= index=0
for name in xfs vfat btrfs ext2 ext4 ext4-errors ext4-errors-ro; do
  first=$(create_device $name-1) second=$(create_device $name-2)
  printf '0 524288 linear %s 0\n524288 524288 linear %s 0\n' "$(get_number $first)" "$(get_number $second)" | dmsetup create --noudevsync $name
  volume=/dev/dm-$index directory=/tmp/$name
  mkdir $directory
  case $name in
  xfs) /bin/mkfs.xfs -q -K $volume; mount -t xfs $volume $directory ;;
  vfat) /bin/mkfs.vfat -I $volume >/dev/null; mount -t vfat $volume $directory ;;
  btrfs) mkfs.btrfs -q -K $volume >/dev/null; mount -t btrfs $volume $directory ;;
  ext2) make_ext4 -O ^has_journal $volume 64M; mount -t ext4 -o errors=remount-ro $volume $directory ;;
  ext4*) make_ext4 $volume 64M; mount -t ext4 $volume $directory
    if [ $name != ext4 ]; then
      echo test >/sys/fs/ext4/dm-$index/trigger_fs_error; sleep 1; umount $directory; mount -t ext4 -o errors=remount-ro $volume $directory
    fi ;;
  esac
  echo data >$directory/file
  if [ $name = ext4-errors-ro ]; then mount -o remount,ro $directory; fi
  wakedisk snapshot create $name-1@first >/dev/null || failures="$failures $name:snapshot"
  echo data >$directory/other 2>/dev/null || true
  for number in 1 2; do wakedisk sleep $name-$number >/dev/null || { failures="$failures $name:sleep-$number"; print_errors 1; }; done
  index=$((index + 1))
done
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every disk slept"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
