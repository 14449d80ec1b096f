#!/usr/bin/env python3
"""K291, U5: an error of an unrelated loop device must not fail snapshots once that device is detached.

Its backing file is on an overlay above a full tmpfs. With --control, the tmpfs has enough space.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 "$device" 64M
mount "$device" /mnt
mkdir /tmp/lower /tmp/merged /tmp/base /tmp/inner
mount -t tmpfs -o size=$((IS_CONTROL ? 64 : 8))M tmpfs /tmp/base
mkdir /tmp/base/upper /tmp/base/work
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/base/upper,workdir=/tmp/base/work overlay /tmp/merged
truncate -s 32M /tmp/merged/image
make_ext4 /tmp/merged/image
mount -t ext4 -o loop /tmp/merged/image /tmp/inner
dmesg -n 1
head -c 12000000 /dev/zero >/tmp/inner/file
wakedisk snapshot create disk@first || true
umount /tmp/inner /tmp/merged /tmp/base /mnt
failures=
wakedisk snapshot create disk@second || failures="$failures snapshot"
wakedisk sleep disk || failures="$failures sleep"
if [ -n "$failures" ]; then echo "VERDICT BUG failed after every unmount:$failures"; else echo "VERDICT OK the disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
