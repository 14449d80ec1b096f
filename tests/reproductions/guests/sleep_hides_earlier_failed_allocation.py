#!/usr/bin/env python3
"""K260, P5: a sleep must fail if an ext4 with `errors=continue` has discarded a file's pages in an earlier writeback.

The block bitmap has a wrong checksum, which the delayed allocation finds. With --control, the sleep's writeback is the first.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 -b 4096 "$device" 64M
block=$(/bin/dumpe2fs "$device" 2>/dev/null | sed -n 's/.*Block bitmap at \([0-9]*\).*/\1/p' | head -n 1)
printf x | dd of="$device" bs=1 seek=$((block * 4096 + 1000)) conv=notrunc,fsync status=none
mount -o errors=continue,no_prefetch_block_bitmaps "$device" /mnt
echo completed-write >/mnt/file
if [ "$IS_CONTROL" = 0 ]; then sync; fi
mkdir /tmp/woken
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
mount -o ro "$(wake_device disk)" /tmp/woken
if grep -q completed-write /tmp/woken/file; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"dumpe2fs": shutil.which("dumpe2fs")}))
