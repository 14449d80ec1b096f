#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device on an overlay whose absolute upperdir is on the disk's ext4.

`namespace`: the mount namespace that ran losetup has ended; the overlay stays mounted, and its lower layer is elsewhere.
`covered`: the overlay is mounted on the directory that contains its layers. With --control, neither applies.
"""

from xfs_harness import *

SCRIPT = r"""
start_store
start_host 1
failures= index=0
mkdir /tmp/lower
for name in namespace covered; do
  device=$(create_device $name) directory=/tmp/$name
  make_ext4 "$device" 64M
  mkdir $directory
  mount "$device" $directory
  mkdir $directory/upper $directory/work $directory/merged
  head -c 1048576 /dev/zero >$directory/upper/image
  target=$directory/merged prefix=
  case $IS_CONTROL$name in 0covered) target=$directory ;; 0namespace) prefix="unshare -m" ;; esac
  mount -t overlay -o lowerdir=/tmp/lower,upperdir=$directory/upper,workdir=$directory/work overlay $target
  $prefix losetup /dev/loop$index $target/image
  exec 3<>/dev/loop$index
  echo completed-write | dd bs=4096 conv=sync status=none >&3
  index=$((index + 1))
  if ! wakedisk sleep $name 3>&-; then echo "$name: sleep failed"; continue; fi
  head -c 67108864 "$(wake_device $name)" | tr -d '\0' | gnu-grep -aq completed-write || failures="$failures $name"
done
if [ -n "$failures" ]; then echo "VERDICT BUG sleep succeeded without a completed write:$failures"; else echo "VERDICT OK no write is missing"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
