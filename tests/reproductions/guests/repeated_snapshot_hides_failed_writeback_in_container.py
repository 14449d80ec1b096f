#!/usr/bin/env python3
"""K247, P5: no snapshot may succeed after a failed writeback of a filesystem that only another mount namespace has.

That filesystem is on a loop device with a sparse backing file on a full filesystem. With --control, that has free space.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -m 0 -E lazy_itable_init=0 "$device" 48M
mount "$device" /mnt
head -c 16777216 /dev/zero >/mnt/image
truncate -s 64M /mnt/image
losetup /dev/loop0 /mnt/image
/bin/mke2fs -q -t ext4 -b 4096 -E nodiscard,lazy_itable_init=0 /dev/loop0
dd if=/mnt/image of=/mnt/image bs=1M count=16 conv=notrunc status=none
mkdir /tmp/inner
unshare -m sh -ec 'mount /dev/loop0 /tmp/inner; exec sleep 10000' &
inner=/proc/$!/root/tmp/inner
wait_until test -d "$inner/lost+found"
wakedisk snapshot create disk@before
if [ "$IS_CONTROL" = 0 ]; then cat /dev/zero >/mnt/filler || true; sync; fi
head -c 16777216 /dev/urandom >"$inner/file"
if [ "$IS_CONTROL" = 1 ]; then
  wakedisk snapshot create disk@first
  wakedisk sleep disk
  echo "VERDICT OK the snapshot and the sleep succeeded"
  exit
fi
if wakedisk snapshot create disk@first || { rm /mnt/filler && wakedisk snapshot create disk@second; } || wakedisk sleep disk; then
  echo "VERDICT BUG a snapshot or sleep succeeded, although a writeback has failed"
  exit
fi
wakedisk sleep disk --discard-unflushed
wake_device disk
wakedisk sleep disk
echo "VERDICT OK every snapshot and the sleep failed, and the next attachment sleeps"
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
