#!/usr/bin/env python3
"""P5, U5: two idle, synced block devices below one device-mapper volume must both be able to sleep.

With --control, the volume uses only the first device.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
{ echo "0 131072 linear $first_device 0"; [ "$IS_CONTROL" = 1 ] || echo "131072 131072 linear $second_device 0"; } | dmsetup create --noudevsync volume
dd if=/dev/urandom of=/dev/dm-0 bs=1M seek=63 count=1 conv=fsync
wakedisk sleep first
if wakedisk sleep second || wakedisk sleep second --discard-unflushed || wakedisk drain --discard-unflushed; then
  echo "VERDICT OK both disks sleep"
else
  kill "$host_pid"
  wait "$host_pid" || echo "the stop failed with status $?"
  tail -n 4 /tmp/host-1.log
  echo "VERDICT BUG after the sleep of the first disk, no sleep or drain of the second succeeds"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
