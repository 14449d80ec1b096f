#!/usr/bin/env python3
"""U2, P5 (K301): a graceful stop must end when an ext4 on one block device has its journal on another.

The store has no fault, but the filesystem has 96 MiB of cached writes, whose upload takes over 5 s. With --control, the journal
is internal.
"""

from stacked_harness import *

SCRIPT = r"""
trap - EXIT
start_store --link-rate 64Mbit
start_host 1
for name in data journal; do wakedisk create $name --size 1G; done
data_device=$(wake_device data) journal_device=$(wake_device journal)
mkdir -p /mnt/data
if [ "$IS_CONTROL" = 1 ]; then
  /bin/mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0 "$data_device" 256M
  mount -t ext4 -o commit=3600 "$data_device" /mnt/data
else
  /bin/mke2fs -q -O journal_dev -b 4096 "$journal_device" 8M
  /bin/mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0 -J "device=$journal_device" "$data_device" 256M
  mount -t ext4 -o "commit=3600,journal_path=$journal_device" "$data_device" /mnt/data
fi
sync
sleep 2
dd if=/dev/urandom of=/mnt/data/file bs=1M count=96
kill "$host_pid"
for _ in $(seq 70); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    tail -n 12 /tmp/host-1.log | cut -c 1-200
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
ps -o pid,stat,args | grep '[f]lush-device\|[j]bd2' || true
grep . /sys/block/nbd[01]/inflight
grep -v 'still shutting' /tmp/host-1.log | tail -n 6 | cut -c 1-200
tail -n 1 /tmp/host-1.log | cut -c 1-250
echo "VERDICT BUG after 70 s with a healthy store, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, {"mke2fs": shutil.which("mke2fs")}))
