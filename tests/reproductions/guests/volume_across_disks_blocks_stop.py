#!/usr/bin/env python3
"""U2, P6: a graceful stop must suspend two block devices below one device-mapper volume.

The second device has cached writes, so its flush is the longer one. With --control, each device has its own volume.
"""

from stacked_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
if [ "$IS_CONTROL" = 1 ]; then
  echo "0 131072 linear $first_device 0" | dmsetup create --noudevsync first-volume
  echo "0 131072 linear $second_device 0" | dmsetup create --noudevsync volume
else
  printf '%s\n' "0 131072 linear $first_device 0" "131072 131072 linear $second_device 0" | dmsetup create --noudevsync volume
fi
# The second device has another volume, with cached writes.
echo "0 131072 linear $second_device 131072" | dmsetup create --noudevsync other
for holder in $(ls /sys/block/nbd1/holders); do echo "holder $holder $(cat /sys/block/$holder/dm/name)"; done
node=/dev/$(dirname $(dirname $(grep -lx other /sys/block/dm-*/dm/name)) | xargs basename)
sleep 10000 <>"$node" &
dd if=/dev/urandom of="$node" bs=1M count=16
kill "$host_pid"
for _ in $(seq 60); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
ps -o pid,stat,args | grep '[f]lush-device'
tail -n 4 /tmp/host-1.log
echo "VERDICT BUG 60 s after SIGTERM, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
