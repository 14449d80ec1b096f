#!/usr/bin/env python3
"""K247, P5: the packaged service must not report a writeback as successful if it cannot check it.

A filesystem on a loop device is mounted in a directory of mode 700. A snapshot must fail until it is unmounted.
With --control, the mode is 755, and the first snapshot must succeed.
"""

from stacked_harness import *

SCRIPT = r"""
wakedisk create disk --size 1G
device=$(wake_device disk)
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
losetup /dev/loop0 "$device"
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/loop0 64M
run_in_system sh -ec "mkdir -m $((IS_CONTROL ? 755 : 700)) /mnt/parent; mkdir /mnt/parent/inner
mount /dev/loop0 /mnt/parent/inner; echo data >/mnt/parent/inner/file"
if [ "$IS_CONTROL" = 1 ]; then
  wakedisk snapshot create disk@first
elif wakedisk snapshot create disk@first; then
  echo "VERDICT BUG a snapshot succeeded, although the daemon cannot see the filesystem's writeback errors"
  exit
else
  grep 'can open none of its mount points' /tmp/host-1.log
fi
run_in_system umount /mnt/parent/inner
wakedisk snapshot create disk@second
wakedisk sleep disk
echo "VERDICT OK a snapshot succeeds only if the daemon can check the writeback"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, runner=run_service_scenario))
