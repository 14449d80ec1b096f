#!/usr/bin/env python3
"""K288, U5: the packaged service must sleep a disk although the host has an unrelated, healthy loop device.

As in an LXD storage pool on a btrfs root, the backing file and the mount point are in a directory of mode 700.
With --control, the mode is 755.
"""

from module_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
device=$(create_device disk)
make_ext4 "$device" 64M
truncate -s 128M /tmp/root-image
losetup /dev/loop0 /tmp/root-image
mkfs.btrfs -q -K /dev/loop0 >/dev/null
mkdir /mnt/disk /mnt/root
run_in_system sh -ec "mount $device /mnt/disk; mount /dev/loop0 /mnt/root
mkdir -m $((IS_CONTROL ? 755 : 700)) /mnt/root/pool; mkdir /mnt/root/pool/mount; truncate -s 16M /mnt/root/pool/image
/bin/mke2fs -q -F -t ext4 /mnt/root/pool/image; mount -o loop /mnt/root/pool/image /mnt/root/pool/mount; echo data >/mnt/disk/file"
failures=
wakedisk snapshot create disk@first || failures="$failures snapshot"
wakedisk sleep disk || failures="$failures sleep"
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK the disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
