#!/usr/bin/env python3
"""K167: if a sleep cannot flush a block device, the disk must stay awake and keep its completed writes.

The device's node is removed during the sleep's first flush, so the second one cannot open it. With --control, it is not removed.
"""

from guest_harness import *

SCRIPT = r"""
has_blocked_flush_process() { ps -o stat,args | grep -q '^D.*[f]lush-device'; }
# A whole block needs no read from the disk.
write_block() { echo "$1" | dd bs=4096 conv=sync status=none >&3; }
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
exec 3<>"$device"
write_block first
# The pause of the store only keeps the first flush in flight.
kill -STOP "$store_pid"
wakedisk sleep disk 3>&- &
sleep_pid=$!
wait_until has_blocked_flush_process
sleep 1
write_block second
if [ "$IS_CONTROL" = 0 ]; then rm "$device"; fi
kill -CONT "$store_pid"
if ! wait "$sleep_pid"; then
  if ! write_block third || ! wakedisk sleep disk 3>&-; then echo "VERDICT BUG the failed sleep ended the guest"; exit; fi
fi
exec 3>&-
if head -c 8192 "$(wake_device disk)" | grep -q second; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG the disk lacks a completed write"
fi
"""

run_check(lambda: run_host_scenario(SCRIPT))
