#!/usr/bin/env python3
"""K320, U2, P6: the packaged service must stop although the log device of an XFS below /home stays suspended.

The XFS is in the host's mount namespace and has an absolute `logdev`, but the unit's `ProtectHome=yes` hides it from the daemon.
With --control, the XFS is mounted below /mnt.
"""

from xfs_harness import *

SCRIPT = r"""
trap - EXIT
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
sed -i '/^ProtectHome=/d' wakedisk.service.d/image.conf
run_systemctl daemon-reload
data_device=$(create_device data) log_device=$(create_device log)
/bin/mkfs.xfs -q -K -l "logdev=$log_device,size=64m" "$data_device"
[ "$IS_CONTROL" = 1 ] && mount_point=/mnt/data || mount_point=/home/data
run_in_system sh -ec "mkdir -p /home $mount_point; mount -t xfs -o logdev=$log_device $data_device $mount_point"
run_systemctl stop wakedisk
record_path=$(find /run/wakedisk -type f -name "${log_device##*/}*" | xargs grep -l '"store":"')
sed -i 's/"store":"/&other-/' "$record_path"
run_systemctl start wakedisk
wait_until sh -c "test \$(grep -c 'disk is awake' /tmp/host-1.log) = 3"
run_in_system sh -c "echo completed-write >$mount_point/file"
run_systemctl stop --no-block wakedisk
for _ in $(seq 45); do
  sleep 1
  [ "$(run_systemctl is-active wakedisk)" != inactive ] || { echo "VERDICT OK the daemon has stopped"; exit; }
done
ps -o pid,stat,args | grep '[f]lush-device' || true
tail -n 4 /tmp/host-1.log | cut -c 1-200
echo "VERDICT BUG after 45 s, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_xfs_scenario(SCRIPT, run_service_scenario))
