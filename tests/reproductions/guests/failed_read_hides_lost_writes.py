#!/usr/bin/env python3
"""U1, P5, K180: once a filesystem on a block device has dropped completed writes, `sleep` must not report success.

The host has mounted ext4 from the device. Its writeback reads a block bitmap, whose pack is damaged for that time.
With --control, no pack is damaged.
"""

from guest_harness import *

SCRIPT = r"""
wakedisk dev-store --listen 127.0.0.1:9000 --latency 2ms --dir /tmp/store >/tmp/store.log 2>&1 &
wait_until grep http:// /tmp/store.log
start_host 2
start_host 1 --history-size 0 --read-around-size 0 --readahead-size 0
wakedisk create disk --size 1G
device=$(wake_device disk --on host-2)
/bin/mke2fs -q -t ext4 -b 4096 -g 256 -O ^flex_bg,^metadata_csum,^uninit_bg,^resize_inode "$device" 64M
wakedisk sleep disk
mount -o no_prefetch_block_bitmaps "$(wake_device disk --on host-1)" /mnt
head -c 8000000 /dev/urandom >/tmp/expected
cp /tmp/expected /mnt/file
cp -r /tmp/store /tmp/intact
pack_paths=$(grep -rl '"key":"[^"]*packs/' /tmp/store)
if [ "$IS_CONTROL" = 0 ]; then
  # The object's metadata follows its body.
  for path in $pack_paths; do
    count=$(($(stat -c %s "$path") / 256 - 2))
    if [ "$count" -gt 0 ]; then dd if=/dev/zero of="$path" bs=256 count="$count" conv=notrunc status=none; fi
  done
fi
sync
for path in $pack_paths; do if [ -e "$path" ]; then cp "/tmp/intact${path#/tmp/store}" "$path"; fi; done
dmesg | grep EXT4 | tail -n 5
if ! wakedisk sleep disk; then echo "VERDICT OK sleep failed"; exit; fi
mkdir /second
mount "$(wake_device disk)" /second
if cmp /tmp/expected /second/file; then
  echo "VERDICT OK the disk has the file"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a file that was written before it"
fi
"""

# With damaged packs, `sync` takes over a minute.
run_check(lambda: run_host_scenario(SCRIPT, timeout=380))
