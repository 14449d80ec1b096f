#!/usr/bin/env python3
"""K285, P5: a snapshot must fail if its own writeback finds the error that stops the ext4.

The block bitmap has a wrong checksum, which the delayed allocation finds. With --control, the bitmap is intact.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
for behavior in remount-ro continue; do
  device=$(create_device $behavior)
  make_ext4 -b 4096 "$device" 64M
  block=$(/bin/dumpe2fs "$device" 2>/dev/null | sed -n 's/.*Block bitmap at \([0-9]*\).*/\1/p' | head -n 1)
  if [ "$IS_CONTROL" = 0 ]; then
    printf x | dd of="$device" bs=1 seek=$((block * 4096 + 1000)) conv=notrunc,fsync status=none
  fi
  mkdir /tmp/$behavior /tmp/$behavior-fork
  mount -o errors=$behavior,no_prefetch_block_bitmaps "$device" /tmp/$behavior
  echo completed-write >/tmp/$behavior/file
  if wakedisk snapshot create $behavior@first; then
    wakedisk create $behavior-fork --from $behavior@first
    mount -o ro "$(wake_device $behavior-fork)" /tmp/$behavior-fork
    grep completed-write /tmp/$behavior-fork/file || failures="$failures snapshot-$behavior"
  fi
  if wakedisk sleep $behavior; then
    mount -o ro "$(wake_device $behavior)" /mnt
    grep completed-write /mnt/file || failures="$failures sleep-$behavior"
    umount /mnt
  fi
done
if [ -n "$failures" ]; then echo "VERDICT BUG succeeded without a completed write:$failures"; else echo "VERDICT OK no success lacks the write"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"dumpe2fs": shutil.which("dumpe2fs")}))
