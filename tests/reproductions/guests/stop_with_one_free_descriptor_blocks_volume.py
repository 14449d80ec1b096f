#!/usr/bin/env python3
"""U2, P6: a graceful stop must suspend two block devices below one volume although it lists them with one free file descriptor.

The second device has another volume, which is suspended for the first 15 s of the stop, so its flush reaches the shared volume late.
RLIMIT_NOFILE leaves no descriptor free, then one for 1 s, and is then restored. With --control, it leaves none for that second.
"""

from stacked_harness import *

SCRIPT = r"""
trap - EXIT
set_descriptor_limit() { /bin/prlimit --pid "$host_pid" --nofile="$1:"; }
start_store
start_host 1
for name in first second; do wakedisk create $name --size 1G; done
first_device=$(wake_device first) second_device=$(wake_device second)
# sysfs lists the holder dm-1 (`other`) before dm-0 (`shared`).
printf '%s\n' "0 131072 linear $first_device 0" "131072 131072 linear $second_device 0" | dmsetup create --noudevsync shared
echo "0 131072 linear $second_device 262144" | dmsetup create --noudevsync other
dmsetup suspend --noudevsync other
sleep 2
original_limit=$(/bin/prlimit --pid "$host_pid" --nofile --output SOFT --noheadings --raw)
set_descriptor_limit 3
kill "$host_pid"
# The stop has closed its listeners when it logs this.
wait_until grep 'to list stacked volumes' /tmp/host-1.log
free_descriptor=0
while [ -L "/proc/$host_pid/fd/$free_descriptor" ]; do free_descriptor=$((free_descriptor + 1)); done
[ "$IS_CONTROL" = 1 ] || set_descriptor_limit $((free_descriptor + 1))
sleep 1
set_descriptor_limit "$original_limit"
sleep 13
dmsetup resume --noudevsync other
for _ in $(seq 30); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then
    grep 'descriptor_shortage\|stacked\|suspended' /tmp/host-1.log | cut -c 1-200
    wait "$host_pid" || { echo "VERDICT BUG the stop failed"; exit; }
    echo "VERDICT OK the daemon has stopped"
    exit
  fi
done
ps -o pid,stat,args | grep '[f]lush-device' || true
grep 'descriptor_shortage\|stacked\|suspended' /tmp/host-1.log | cut -c 1-200
tail -n 1 /tmp/host-1.log
echo "VERDICT BUG 30 s after the other volume was resumed, the daemon still waits for a flush that only the next daemon can answer"
"""

run_check(lambda: run_stacked_scenario(SCRIPT, {"prlimit": shutil.which("prlimit")}))
