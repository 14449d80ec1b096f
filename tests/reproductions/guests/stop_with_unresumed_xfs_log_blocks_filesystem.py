#!/usr/bin/env python3
"""K320, U2, P6: a graceful stop must end although the block device with the external log of an XFS stays suspended.

The log's resume record names another store, so the daemon leaves it suspended. With --control, both devices are resumed.
"""

from xfs_harness import *

SCRIPT = r"""
trap - EXIT
start_store
start_host 1
data_device=$(create_device data) log_device=$(create_device log)
/bin/mkfs.xfs -q -K -l "logdev=$log_device,size=64m" "$data_device"
mount -t xfs -o "logdev=$log_device" "$data_device" /mnt
kill "$host_pid"
wait "$host_pid"
record_path=$(find /tmp -type f -name "${log_device##*/}*" | xargs grep -l '"store":"')
[ "$IS_CONTROL" = 1 ] || sed -i 's/"store":"/&other-/' "$record_path"
start_host 1
wait_until sh -c "test \$(grep -c 'disk is awake' /tmp/host-1.log) = $((3 + IS_CONTROL))"
echo completed-write >/mnt/file
kill "$host_pid"
for _ in $(seq 45); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
ps -o pid,stat,args | grep '[f]lush-device' || true
tail -n 4 /tmp/host-1.log | cut -c 1-200
echo "VERDICT BUG after 45 s, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
