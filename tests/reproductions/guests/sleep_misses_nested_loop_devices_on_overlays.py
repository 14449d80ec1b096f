#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device on an overlay above another loop device on an overlay.

Each of two such chains has its devices in another order. With --control, `sync` precedes the sleep.
"""

from stacked_harness import *

SCRIPT = r"""
mount_overlay() {
  mkdir "$1/upper" "$1/work" "$2"
  mount -t overlay -o "lowerdir=/tmp/lower,upperdir=$1/upper,workdir=$1/work" overlay "$2"
}
# $1 is the index of the lower loop device, and $2 that of the upper one.
create_chain() {
  truncate -s 16M "/tmp/merged/image-$1"
  losetup "/dev/loop$1" "/tmp/merged/image-$1"
  /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "/dev/loop$1"
  mkdir "/tmp/inner-$1"
  mount "/dev/loop$1" "/tmp/inner-$1"
  mount_overlay "/tmp/inner-$1" "/tmp/merged-$1"
  head -c 1048576 /dev/zero >"/tmp/merged-$1/image"
  losetup "/dev/loop$2" "/tmp/merged-$1/image"
}
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount "$device" /mnt
mkdir /tmp/lower /tmp/woken /tmp/woken-inner
mount_overlay /mnt /tmp/merged
create_chain 0 1
create_chain 3 2
exec 3<>/dev/loop1 4<>/dev/loop2
for descriptor in 3 4; do echo completed-write | dd bs=4096 conv=sync status=none >&$descriptor; done
if [ "$IS_CONTROL" = 1 ]; then sync; sync; sync; sync; fi
wakedisk sleep disk 3>&- 4>&-
mount "$(wake_device disk)" /tmp/woken
for index in 0 3; do
  losetup "/dev/loop$((index + 4))" "/tmp/woken/upper/image-$index"
  if ! mount "/dev/loop$((index + 4))" /tmp/woken-inner || ! grep -q completed-write /tmp/woken-inner/upper/image; then
    echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
    exit
  fi
  umount /tmp/woken-inner
done
echo "VERDICT OK the disk has the completed writes"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, runner=run_with_overlay_module))
