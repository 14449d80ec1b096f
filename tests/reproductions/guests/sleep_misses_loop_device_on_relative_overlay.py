#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device on an overlay whose `upperdir` is a relative path.

With --control, the path is absolute.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 "$device" 64M
mount "$device" /mnt
mkdir /mnt/upper /mnt/work /tmp/lower /tmp/merged /tmp/woken
head -c 1048576 /dev/zero >/mnt/upper/image
if [ "$IS_CONTROL" = 0 ]; then upper_path=upper; else upper_path=/mnt/upper; fi
(cd /mnt; mount -t overlay -o lowerdir=/tmp/lower,upperdir=$upper_path,workdir=/mnt/work overlay /tmp/merged)
losetup /dev/loop0 /tmp/merged/image
# The last close of the loop device would write its cache out.
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
mount "$(wake_device disk)" /tmp/woken
test -s /tmp/woken/upper/image
if grep -q completed-write /tmp/woken/upper/image; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
