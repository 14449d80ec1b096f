#!/usr/bin/env python3
"""U1, P5: a `sleep` that succeeds must have every write that completed on a loop device above a block device.

The write completes during the sleep's first flush. The read-only flag then makes its writeback fail with EPERM.
With --control, the write completes before the sleep.
"""

from stacked_harness import *

SCRIPT = r"""
has_blocked_flush_process() { ps -o stat,args | grep -q '^D.*[f]lush-device'; }
write_block() { echo "$1" | dd bs=4096 conv=sync status=none >&3; }
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
losetup /dev/loop0 "$device"
exec 3<>/dev/loop0
write_block first
if [ "$IS_CONTROL" = 1 ]; then write_block second; fi
# The pause of the store only keeps the first flush in flight.
kill -STOP "$store_pid"
wakedisk sleep disk 3>&- &
sleep_pid=$!
wait_until has_blocked_flush_process
sleep 1
if [ "$IS_CONTROL" = 0 ]; then write_block second; fi
kill -CONT "$store_pid"
if ! wait "$sleep_pid" && ! wakedisk sleep disk 3>&-; then echo "VERDICT OK the repeated sleep failed too"; exit; fi
dmesg | tail -n 5
if head -c 8192 "$(wake_device disk)" | grep -q second; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a completed write"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
