#!/usr/bin/env python3
"""U2, P6: a graceful stop must suspend a block device although the sleep of an unrelated block device is stalled.

The store drops the PUTs of the other disk's head. The supervisor's SIGKILL follows 30 s after SIGTERM. With --control, no sleep
of the other disk is sent.
"""

from guest_harness import *

SCRIPT = r"""
send_control_request() {
  printf '%s /_control/faults%s HTTP/1.1\r\nHost: store\r\nConnection: close\r\nContent-Length: %s\r\n\r\n%s' "$1" "$2" "${#3}" "$3" >/tmp/request
  { cat /tmp/request; sleep 1; } | nc 127.0.0.1 9000 | grep '^HTTP/1.. 20'
}
echo 360000 >/proc/sys/vm/dirty_writeback_centisecs
start_store
start_host 1
for name in disk other; do wakedisk create $name --size 1G; done
device=$(wake_device disk)
wake_device other
exec 3<>"$device"
echo completed-write | dd bs=4096 conv=sync status=none >&3
send_control_request PUT /1 '{"kind":"disconnect","request_kind":"put","key_contains":"heads/other/"}'
if [ "$IS_CONTROL" = 0 ]; then expect_failure wakedisk sleep other --timeout 5s; fi
kill "$host_pid"
for _ in $(seq 30); do
  sleep 1
  if grep -q 'disk is suspended.*disk=disk' /tmp/host-1.log; then break; fi
done
sleep 2
echo later-write | dd bs=4096 conv=sync status=none >&3
kill -KILL "$host_pid" || true
wait "$host_pid" || true
tail -n 5 /tmp/host-1.log | cut -c 1-250
send_control_request DELETE '' ''
start_host 1 3>&-
if timeout 40 dd if="$device" bs=4096 count=2 iflag=direct status=none | grep -c -e completed-write -e later-write | grep -x 2; then
  echo "VERDICT OK the block device was resumed with both writes"
else
  echo "VERDICT BUG the block device was not suspended 30 s after SIGTERM, and has ended"
fi
"""

run_check(lambda: run_host_scenario(SCRIPT, timeout=240))
