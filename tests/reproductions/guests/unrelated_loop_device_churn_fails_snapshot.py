#!/usr/bin/env python3
"""K293, U5: snapshots, and concurrent mounts and unmounts of an unrelated loop device, must succeed. With --control, there is none."""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
device=$(create_device disk)
make_ext4 "$device" 64M
mount "$device" /mnt
mkdir /tmp/lower /tmp/merged /tmp/base /tmp/inner
mount -t tmpfs tmpfs /tmp/base
mkdir /tmp/base/upper /tmp/base/work
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/base/upper,workdir=/tmp/base/work overlay /tmp/merged
touch /tmp/umount.err
for directory in base merged; do
  truncate -s 16M /tmp/$directory/image
  make_ext4 /tmp/$directory/image
  rm -f /tmp/stop
  while [ "$IS_CONTROL" = 0 ] && [ ! -e /tmp/stop ]; do
    mount -o loop /tmp/$directory/image /tmp/inner || continue
    echo data >/tmp/inner/file
    until umount /tmp/inner 2>>/tmp/umount.err; do :; done
  done &
  churn_pid=$!
  for index in $(seq 12); do
    wakedisk snapshot create "disk@$directory-$index" >/dev/null 2>>/tmp/snapshot.err || true
  done
  touch /tmp/stop
  wait $churn_pid
  echo "$directory: $(wc -l </tmp/snapshot.err) failed snapshots, $(wc -l </tmp/umount.err) failed unmounts in total"
done
sed 's/[0-9a-f-]\{16,\}//' /tmp/snapshot.err | sort | uniq -c
sort /tmp/umount.err | uniq -c; cat /tmp/umount.err >>/tmp/snapshot.err
wakedisk sleep disk || echo sleep failed >>/tmp/snapshot.err
if [ -s /tmp/snapshot.err ]; then echo "VERDICT BUG $(wc -l </tmp/snapshot.err) commands failed"; else echo "VERDICT OK no command failed"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
