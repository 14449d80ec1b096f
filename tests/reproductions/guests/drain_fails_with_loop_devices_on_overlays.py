#!/usr/bin/env python3
"""K290, U5: a drain must sleep idle disks that each have an overlay with a mounted loop device.

With --control, the disks sleep one after the other.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
mkdir /tmp/lower
for name in a b c d; do
  device=$(create_device $name)
  make_ext4 "$device" 64M
  mkdir /tmp/$name /tmp/$name-merged /tmp/$name-inner
  mount "$device" /tmp/$name
  mkdir /tmp/$name/upper /tmp/$name/work
  mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/$name/upper,workdir=/tmp/$name/work overlay /tmp/$name-merged
  truncate -s 16M /tmp/$name-merged/image
  make_ext4 /tmp/$name-merged/image 2>/dev/null
  mount -t ext4 -o loop /tmp/$name-merged/image /tmp/$name-inner
  echo completed-write >/tmp/$name-inner/file
done
sync
failures=
if [ "$IS_CONTROL" = 0 ]; then wakedisk drain || failures=" drain"; fi
for name in a b c d; do wakedisk sleep $name || failures="$failures $name"; done
print_errors 6
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
