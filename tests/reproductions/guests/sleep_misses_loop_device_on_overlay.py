#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device whose backing file is on an overlay above a block device.

With --control, the overlay is mounted too, but the loop device has the same file through the upper directory.
"""

import glob

from stacked_harness import *

SCRIPT = r"""
insmod /files/overlay.ko
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount "$device" /mnt
mkdir /mnt/upper /mnt/work /tmp/lower /tmp/merged
head -c 1048576 /dev/zero >/mnt/upper/image
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/mnt/upper,workdir=/mnt/work overlay /tmp/merged
if [ "$IS_CONTROL" = 0 ]; then losetup /dev/loop0 /tmp/merged/image; else losetup /dev/loop0 /mnt/upper/image; fi
# The last close of the loop device would write its cache out.
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
mkdir /tmp/woken
mount "$(wake_device disk)" /tmp/woken
test -s /tmp/woken/upper/image
if grep -q completed-write /tmp/woken/upper/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""


def run_overlay_scenario(script, files, **options):
    (module_path,) = glob.glob(f"{os.environ['WAKEDISK_GUEST_DIR']}/root/lib/modules/*/kernel/fs/overlayfs/overlay.ko")
    return run_host_scenario(script, files=[*files, module_path], **options)


run_check(lambda: run_stacked_scenario(SCRIPT, runner=run_overlay_scenario))
