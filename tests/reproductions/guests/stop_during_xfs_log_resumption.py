#!/usr/bin/env python3
"""K301, U2, P6: a graceful stop must suspend an XFS and its external log, also while the log is being resumed.

The store throttles the second disk's head, so SIGTERM arrives before that disk has an export. The fault ends 2 s later.
With --control, SIGTERM follows the resumption.
"""

from xfs_harness import *

SCRIPT = r"""
send_fault_request() {
  { printf '%s /_control/faults/1 HTTP/1.0\r\nContent-Length: %s\r\n\r\n%s' "$1" "${#2}" "$2"; sleep 1; } |
    nc 127.0.0.1 9000 | grep '^HTTP/1.. 20'
}
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
/bin/mkfs.xfs -q -K -l "logdev=$second_device,size=64m" "$first_device"
mount -t xfs -o "logdev=$second_device" "$first_device" /mnt
kill "$host_pid"
wait "$host_pid"
send_fault_request PUT '{"kind": "slow_down", "request_kind": "put", "key_contains": "heads/second/"}'
start_host 1
wait_until sh -c 'test "$(grep -c "disk is awake" /tmp/host-1.log)" = 3'
echo completed-write >/mnt/file
[ "$IS_CONTROL" = 1 ] || { kill "$host_pid"; sleep 2; }
send_fault_request DELETE ''
wait_until sh -c 'test "$(grep -c "disk is awake" /tmp/host-1.log)" = 4'
[ "$IS_CONTROL" = 0 ] || kill "$host_pid"
for _ in $(seq 40); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    tail -n 8 /tmp/host-1.log | cut -c 1-200
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
ps -o pid,stat,args | grep '[f]lush-device' || true
tail -n 14 /tmp/host-1.log | cut -c 1-200
echo "VERDICT BUG 40 s after the resumption, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
