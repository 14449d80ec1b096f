#!/usr/bin/env python3
"""A sleep must not make an ext4 writable again that is remounted read-only during the sleep.

The remount begins when the sleep's first flush process has exited. With --control, it precedes the sleep.
"""

from guest_harness import *

SCRIPT = r"""
wakedisk dev-store --listen 127.0.0.1:9000 --latency 200ms >/tmp/store.log 2>&1 &
wait_until grep http:// /tmp/store.log
start_host 1
for number in $(seq 0 7); do
  wakedisk create disk-$number --size 1G >/dev/null
  device=$(wake_device disk-$number)
  /bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
  mkdir /tmp/$number
  mount "$device" /tmp/$number
  echo data >/tmp/$number/file
  [ "$IS_CONTROL" = 0 ] || mount -o remount,ro /tmp/$number
  wakedisk sleep disk-$number &
  sleep_pid=$!
  until flush_pid=$(pidof exe); do :; done
  while [ -e "/proc/$flush_pid" ]; do :; done
  [ "$IS_CONTROL" = 1 ] || echo more >/tmp/$number/file || true
  mount -o remount,ro /tmp/$number && remount_result=succeeded || remount_result=failed
  wait $sleep_pid && sleep_result=succeeded || sleep_result=failed
  state=$(head -n 1 /proc/fs/ext4/nbd$number/options)
  echo "RESULT remount $remount_result, sleep $sleep_result, superblock $state"
  if [ "$remount_result $state" = "succeeded rw" ]; then
    echo "VERDICT BUG the superblock is writable after a successful remount,ro (the sleep $sleep_result)"
    exit
  fi
done
echo "VERDICT OK every successful remount,ro has lasted"
"""

run_check(lambda: run_host_scenario(SCRIPT, timeout=300))
