#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device on a btrfs whose backing path no longer names the file.

In one case the mount namespace that ran losetup has ended. In the other, the image is mounted on its own directory.
With --control, the disk has an ext4.
"""

from xfs_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
for name in namespace overmount; do
  device=$(create_device $name)
  if [ "$IS_CONTROL" = 0 ]; then mkfs.btrfs -q -K "$device" >/dev/null; else make_ext4 "$device" 64M; fi
  mkdir /tmp/$name
  mount "$device" /tmp/$name
  mkdir /tmp/$name/data
  head -c 8388608 /dev/zero >/tmp/$name/data/image
  if [ $name = namespace ]; then
    unshare -m losetup /dev/loop0 /tmp/$name/data/image
    exec 3<>/dev/loop0
    echo completed-write | dd bs=4096 conv=sync status=none >&3
  else
    make_ext4 /tmp/$name/data/image
    losetup /dev/loop1 /tmp/$name/data/image
    mount -o commit=3600 /dev/loop1 /tmp/$name/data
    echo completed-write >/tmp/$name/data/file
  fi
  cat /sys/block/loop*/loop/backing_file
  if ! wakedisk sleep $name 3>&-; then echo "$name: sleep failed"; continue; fi
  head -c 134217728 "$(wake_device $name)" | tr -d '\0' | gnu-grep -aq completed-write || failures="$failures $name"
done
if [ -n "$failures" ]; then echo "VERDICT BUG sleep succeeded without a completed write:$failures"; else echo "VERDICT OK no write is missing"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
