#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device on a FUSE server that writes to the disk.

The server exports a file of the disk's ext4, or the block device itself. With --control, the loop device is synchronized first.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
index=0
for source in file host_device; do
  device=$(create_device disk-$index)
  path=$device
  if [ $source = file ]; then
    make_ext4 "$device" 64M
    mount "$device" /mnt
    path=/mnt/image
    head -c 1048576 /dev/zero >$path
  fi
  touch /tmp/$source
  /bin/qemu-storage-daemon --blockdev "$source,node-name=image,filename=$path,locking=off" \
    --export fuse,id=export,node-name=image,mountpoint=/tmp/$source,writable=on,allow-other=off &
  wait_until test -s /tmp/$source
  losetup /dev/loop$index /tmp/$source
  # The last close of the loop device would write its cache out.
  sleep 10000 </dev/loop$index &
  wait_until test -b /proc/$!/fd/0
  echo completed-write | dd of=/dev/loop$index bs=4096 conv=sync,notrunc status=none
  if [ "$IS_CONTROL" = 1 ]; then sync /dev/loop$index; fi
  if wakedisk sleep disk-$index; then
    path=$(wake_device disk-$index)
    if [ $source = file ]; then mkdir /tmp/woken; mount "$path" /tmp/woken; path=/tmp/woken/image; fi
    head -c 4096 "$path" | grep -q completed-write || failures="$failures $source"
  fi
  index=$((index + 1))
done
if [ -n "$failures" ]; then echo "VERDICT BUG succeeded without a completed write:$failures"; else echo "VERDICT OK no success lacks the write"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"qemu-storage-daemon": shutil.which("qemu-storage-daemon")}))
