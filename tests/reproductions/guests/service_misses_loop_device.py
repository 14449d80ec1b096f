#!/usr/bin/env python3
"""U1, P5: the packaged service's `sleep` must have the writes to a loop device whose backing file is on a block device.

The file is in a directory of mode 700, which the user `wakedisk` cannot search. With --control, the mode is 755.
"""

from stacked_harness import *

SCRIPT = r"""
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
run_in_system mount "$device" /mnt
run_in_system sh -ec "mkdir -m $([ "$IS_CONTROL" = 0 ] && echo 700 || echo 755) /mnt/images
head -c 1048576 /dev/zero >/mnt/images/image; losetup /dev/loop0 /mnt/images/image"
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
mkdir /second
mount "$(wake_device disk)" /second
if grep -q completed-write /second/images/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT, runner=run_service_scenario))
