#!/usr/bin/env python3
"""K288, U1, P5: the packaged service's sleep must have the writes to a loop device on an overlay that it cannot search.

The overlay and its upper layer are in a directory of mode 700 on the disk's btrfs. With --control, the mode is 755.
"""

from module_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
device=$(create_device disk)
mkfs.btrfs -q -K "$device" >/dev/null
run_in_system sh -ec "mount $device /mnt; mkdir -m $((IS_CONTROL ? 755 : 700)) /mnt/private; cd /mnt/private
mkdir upper work merged /tmp/lower; head -c 1048576 /dev/zero >upper/image
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/mnt/private/upper,workdir=/mnt/private/work overlay merged
losetup /dev/loop0 merged/image"
# The last close of the loop device would write its cache out.
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
wakedisk sleep disk 3>&-
exec 3>&-
losetup -d /dev/loop0
# A btrfs cannot be mounted twice, so the raw device is searched.
if head -c 134217728 "$(wake_device disk)" | grep -q completed-write; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
