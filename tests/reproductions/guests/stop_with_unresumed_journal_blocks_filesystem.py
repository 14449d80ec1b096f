#!/usr/bin/env python3
"""U2, P6 (K301): a graceful stop must end although the block device with the external journal of an ext4 stays suspended.

The journal's resume record names another store, so the daemon leaves it suspended. With --control, both devices are resumed.
"""

from stacked_harness import *

SCRIPT = r"""
trap - EXIT
start_store
start_host 1
for name in data journal; do wakedisk create $name --size 1G; done
data_device=$(wake_device data) journal_device=$(wake_device journal)
mkdir -p /mnt/data
/bin/mke2fs -q -O journal_dev -b 4096 "$journal_device" 8M
/bin/mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0 -J "device=$journal_device" "$data_device" 256M
mount -t ext4 -o "commit=3600,journal_path=$journal_device" "$data_device" /mnt/data
kill "$host_pid"
wait "$host_pid"
record_path=$(find /tmp -type f -name "${journal_device##*/}*" | xargs grep -l '"store":"')
[ "$IS_CONTROL" = 1 ] || sed -i 's/"store":"/&other-/' "$record_path"
start_host 1
wait_until sh -c "test \$(grep -c 'disk is awake' /tmp/host-1.log) = $((3 + IS_CONTROL))"
echo completed-write >/mnt/data/file
kill "$host_pid"
for _ in $(seq 60); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    tail -n 8 /tmp/host-1.log | cut -c 1-200
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
tail -n 8 /tmp/host-1.log | cut -c 1-200
echo "VERDICT BUG after 60 s, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, {"mke2fs": shutil.which("mke2fs")}))
