#!/usr/bin/env python3
"""U2, P6 (K265): a graceful stop must end although one of two block devices below a volume stays suspended.

The limit on descriptors allows one resumption at a time, and the store throttles that until after SIGTERM. The stop then refuses
the other. With --control, SIGTERM follows both resumptions.
"""

from stacked_harness import *

SCRIPT = r"""
send_fault_request() {
  { printf '%s /_control/faults/1 HTTP/1.0\r\nContent-Length: %s\r\n\r\n%s' "$1" "${#2}" "$2"; sleep 1; } |
    nc 127.0.0.1 9000 | grep '^HTTP/1.. 20'
}
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
printf '%s\n' "0 131072 linear $first_device 0" "131072 131072 linear $second_device 0" | dmsetup create --noudevsync volume
kill "$host_pid"
wait "$host_pid"
send_fault_request PUT '{"kind": "slow_down", "request_kind": "put", "key_contains": "heads/"}'
ulimit -n 250
start_host 1
[ "$IS_CONTROL" = 1 ] || { kill "$host_pid"; sleep 2; }
send_fault_request DELETE ''
awake_count=$((3 + IS_CONTROL))
wait_until sh -c "test \$(grep -c 'disk is awake' /tmp/host-1.log) = $awake_count"
[ "$IS_CONTROL" = 0 ] || kill "$host_pid"
for _ in $(seq 60); do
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
echo "VERDICT BUG 60 s after the resumption, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
