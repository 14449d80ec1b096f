#!/usr/bin/env python3
"""K243, U1, P5: a sleep must have the writes to a loop device that the daemon may not open, and whose backing path is gone.

The daemon's cgroup denies loop devices, as that of a container does. With --control, it allows them.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
mkdir /tmp/cgroup
mount -t cgroup -o devices cgroup /tmp/cgroup
mkdir /tmp/cgroup/daemon
if [ "$IS_CONTROL" = 0 ]; then echo 'b 7:* rwm' >/tmp/cgroup/daemon/devices.deny; fi
echo $host_pid >/tmp/cgroup/daemon/cgroup.procs
cp -a "$device" /dev/alias
losetup /dev/loop0 /dev/alias
rm /dev/alias
# The last close of the loop device would write its cache out.
exec 3<>/dev/loop0
echo completed-write | dd bs=4096 conv=sync status=none >&3
if ! wakedisk sleep disk 3>&-; then echo "VERDICT OK sleep failed"; exit; fi
if head -c 4096 "$(wake_device disk)" | grep -q completed-write; then
  echo "VERDICT OK the disk has the completed write"
else
  echo "VERDICT BUG sleep succeeded, but the disk lacks a write that completed before it"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
