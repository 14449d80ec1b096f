#!/usr/bin/env python3
"""K290, U5: the sleep of one disk must not make the snapshot and sleep of an independent disk fail.

The first disk has an overlay with a loop device, and sleeps while they are mounted. Its container then writes once. The second has only an ext4.
With --control, the first disk stays awake.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do
  device=$(create_device $name)
  make_ext4 "$device" 128M
  mkdir /tmp/$name
  mount "$device" /tmp/$name
done
mkdir /tmp/lower /tmp/merged /tmp/first/upper /tmp/first/work
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/first/upper,workdir=/tmp/first/work overlay /tmp/merged
truncate -s 32M /tmp/merged/image
losetup /dev/loop0 /tmp/merged/image
make_ext4 /dev/loop0
mount /dev/loop0 /mnt
echo data >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then wakedisk sleep first; fi
echo data >>/mnt/file || true
echo data >/tmp/second/file
failures=
wakedisk snapshot create second@first || failures="$failures snapshot"
wakedisk sleep second || failures="$failures sleep"
print_errors
if [ -n "$failures" ]; then echo "VERDICT BUG failed for the independent disk:$failures"; else echo "VERDICT OK the second disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
