#!/usr/bin/env python3
"""U2 (K377): a graceful restart must resume a block device although the daemon briefly has no free file descriptor.

The store throttles the head swap, which lies between the search for the device and its reconnection. RLIMIT_NOFILE is lowered
during that fault, and restored 2 s after the daemon has logged the shortage. With --control, it is restored before the fault ends.
"""

from guest_harness import *

SCRIPT = r"""
send_fault_request() {
  { printf '%s /_control/faults/1 HTTP/1.0\r\nContent-Length: %s\r\n\r\n%s' "$1" "${#2}" "$2"; sleep 1; } |
    nc 127.0.0.1 9000 | grep '^HTTP/1.. 20'
}
set_descriptor_limit() { /bin/prlimit --pid "$host_pid" --nofile="$1:"; }
wait_for_log() { wait_until grep -E "$1" /tmp/host-1.log; }
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
exec 3<>"$device"
dd if=/dev/urandom of=/tmp/expected bs=64k count=1 status=none
dd if=/tmp/expected of="$device" bs=64k conv=fsync status=none
kill "$host_pid"
wait "$host_pid"
: >/tmp/host-1.log
send_fault_request PUT '{"kind": "slow_down", "request_kind": "put", "key_contains": "heads/disk/"}'
# The daemon is ready after 10 s of the blocked resumption.
start_host 1 3>&-
expect_failure ls /tmp/sockets-1/*.resume
original_limit=$(/bin/prlimit --pid "$host_pid" --nofile --output SOFT --noheadings --raw)
set_descriptor_limit 3
[ "$IS_CONTROL" = 0 ] || set_descriptor_limit "$original_limit"
send_fault_request DELETE ''
wait_for_log 'disk is awake|disk was not resumed|waiting for a free file descriptor'
sleep 2
set_descriptor_limit "$original_limit"
wait_for_log 'disk is awake|disk was not resumed'
wakedisk status disk
if grep 'disk was not resumed' /tmp/host-1.log >/tmp/failure; then
  cat /tmp/failure
  timeout 5 dd if=/proc/self/fd/3 of=/dev/null bs=4k count=1 iflag=direct status=none &
  sleep 6
  [ -e "/proc/$!" ] && read_result='is blocked' || read_result='has ended'
  echo "VERDICT BUG the block device was not resumed, and a read of its guest $read_result"
elif dd if="$device" bs=64k count=1 iflag=direct status=none | cmp - /tmp/expected && dd if=/tmp/expected conv=fsync status=none >&3; then
  echo "VERDICT OK the guest continues on its block device"
else
  echo "VERDICT BUG the disk is awake, but the I/O of its guest fails"
fi
"""

run_check(lambda: run_host_scenario(SCRIPT, programs={"prlimit": shutil.which("prlimit")}))
