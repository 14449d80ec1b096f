#!/usr/bin/env python3
"""K247, P5: a writeback error that a stop has received must fail the snapshots and sleeps after a restart and an upgrade."""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
failures=
for type in ext4 xfs vfat; do
  device=$(create_device $type)
  make_ext4 "$device" 100M
  mkdir /tmp/$type /tmp/$type-inner
  mount "$device" /tmp/$type
  truncate -s 320M /tmp/$type/image
  case $type in
  ext4) make_ext4 /tmp/$type/image ;;
  xfs) mkfs.xfs -q -K /tmp/$type/image ;;
  vfat) /bin/mkfs.vfat /tmp/$type/image ;;
  esac
  mount -t $type -o loop /tmp/$type/image /tmp/$type-inner
  fallocate -l 4M /tmp/$type/reserve; for index in 64M 32M 16M 8M 4M 2M 1M; do fallocate -l $index /tmp/$type/filler$index || true; done; rm /tmp/$type/reserve
  head -c 8000000 /dev/zero >/tmp/$type-inner/file
done
dmesg -n 1
kill -TERM $host_pid
wait $host_pid || echo "exit status $?"
print_errors
start_host 1
wakedisk upgrade --socket-dir /tmp/sockets-1
for type in ext4 xfs vfat; do
  rm -f /tmp/$type/filler*
  if wakedisk snapshot create $type@first; then failures="$failures snapshot-$type"; fi
  if wakedisk sleep $type; then failures="$failures sleep-$type"; fi
  wakedisk sleep $type --discard-unflushed
done
ls /dev/wakedisk
if [ -n "$failures" ]; then echo "VERDICT BUG succeeded:$failures"; else echo "VERDICT OK every command failed"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"mkfs.vfat": shutil.which("mkfs.vfat")}))
