#!/usr/bin/env python3
"""docs/guests.md, "Mount a damaged disk read-only": a failed read below a read-only btrfs must not end the attachment.

With --control, the filesystem is ext4.
"""

from stacked_harness import *

SCRIPT = r"""
wakedisk dev-store --listen 127.0.0.1:9000 --latency 2ms --dir /tmp/store >/tmp/store.log 2>&1 &
wait_until grep http:// /tmp/store.log
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
if [ "$IS_CONTROL" = 0 ]; then mkfs.btrfs -q -K -b 256M "$device"; else /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M; fi
dd if=/dev/urandom of=/tmp/part bs=4k count=1 status=none
printf damaged-block | dd of=/tmp/part bs=1 seek=2000 conv=notrunc status=none
dd if=/tmp/part of="$device" bs=4k seek=230400 conv=fsync status=none
wakedisk sleep disk
# Truncation deletes the commit object with that block at any time.
grep -rl '"key":"[^"]*packs/' /tmp/store | xargs grep -l damaged-block | while read -r path; do
  offset=$(strings -t d "$path" | awk '/damaged-block/ { print $1; exit }')
  dd if=/dev/zero of="$path" bs=1 seek="$offset" count=8 conv=notrunc status=none
done
start_host 2 --history-size 0 --read-around-size 0 --readahead-size 0
export WAKEDISK_API=http://127.0.0.1:7002
device=$(wake_device disk --on host-2)
mount -r "$device" /mnt
expect_failure dd if="$device" of=/dev/null bs=4k skip=230400 count=1 iflag=direct
if dd if="$device" of=/dev/null bs=4k skip=16 count=1 iflag=direct && wakedisk sleep disk; then
  echo "VERDICT OK only the read failed"
else
  grep ERROR /tmp/host-2.log | cut -c 1-250
  echo "VERDICT BUG one failed read ended the attachment of a disk that is mounted read-only"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
