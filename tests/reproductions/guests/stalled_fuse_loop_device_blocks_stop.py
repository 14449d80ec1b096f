#!/usr/bin/env python3
"""K292, U2, U5: an unrelated loop device on a stalled FUSE filesystem must block neither a snapshot, a sleep nor a stop.

With --control, the FUSE server keeps running.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
for name in first second; do device=$(create_device $name); done
make_ext4 "$device" 64M
mount -t ext4 "$device" /mnt
truncate -s 1M /tmp/image; touch /tmp/export
/bin/qemu-storage-daemon --blockdev file,node-name=image,filename=/tmp/image,locking=off \
  --export fuse,id=export,node-name=image,mountpoint=/tmp/export,writable=on,allow-other=off &
server_pid=$!
wait_until test -s /tmp/export
losetup /dev/loop0 /tmp/export
[ "$IS_CONTROL" = 1 ] || kill -STOP $server_pid
sleep 2
echo data >/mnt/file
failures=
time timeout 40 wakedisk snapshot create second@first || failures="$failures snapshot"
time timeout 60 wakedisk sleep first || failures="$failures sleep"
kill "$host_pid"
has_exited=0
for index in $(seq 40); do
  sleep 1
  if ! grep -qs '^State:.[RSD]' /proc/$host_pid/status; then has_exited=1; break; fi
done
echo "the stop took $index s"
[ $has_exited = 1 ] || failures="$failures stop"
sleep 3
if ps -o pid,stat,args | grep '[f]lush-device'; then failures="$failures remaining-process"; fi
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every operation ended"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"qemu-storage-daemon": shutil.which("qemu-storage-daemon")}))
