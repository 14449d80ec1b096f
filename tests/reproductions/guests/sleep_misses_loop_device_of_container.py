#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device that another mount namespace has set up on a btrfs.

The namespace has the filesystem as a bind mount at another path, like a container's volume. The daemon is root, so it can
open the loop device. With --control, the filesystem is ext4.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
if [ "$IS_CONTROL" = 0 ]; then mkfs.btrfs -q -K "$device"; else /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M; fi
mount "$device" /mnt
head -c 1048576 /dev/zero >/mnt/image
mkdir /tmp/volume
unshare -m sh -ec 'mount --bind /mnt /tmp/volume; losetup /dev/loop0 /tmp/volume/image; exec sleep 10000' &
container_pid=$!
wait_until cat /sys/block/loop0/loop/backing_file
cat /sys/block/loop0/loop/backing_file
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
exec 3>&-
losetup -d /dev/loop0 || true
kill "$container_pid"
wait "$container_pid" || true
sleep 2
umount /mnt
mount "$(wake_device disk)" /mnt
test -s /mnt/image
if grep -q completed-write /mnt/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
