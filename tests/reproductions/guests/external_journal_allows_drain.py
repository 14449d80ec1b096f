#!/usr/bin/env python3
"""K301, U5, P5: a restart and a sleep must accept an ext4 with an external journal and a frozen one with recorded errors.

This guards against false failures, so --control changes nothing.
"""

from module_harness import *

SCRIPT = r"""
start_store
start_host 1
data_device=$(create_device data) journal_device=$(create_device journal) device=$(create_device frozen)
/bin/mke2fs -q -O journal_dev -b 4096 "$journal_device" 8M
make_ext4 -b 4096 -J "device=$journal_device" "$data_device" 64M
mount -t ext4 -o "journal_path=$journal_device" "$data_device" /mnt
make_ext4 "$device" 64M; mkdir /tmp/frozen; mount -t ext4 "$device" /tmp/frozen
echo test >/sys/fs/ext4/nbd2/trigger_fs_error; sleep 1; umount /tmp/frozen
mount -t ext4 -o errors=remount-ro "$device" /tmp/frozen
echo data >/tmp/frozen/file; echo data >/mnt/file
fsfreeze --freeze /tmp/frozen
kill $host_pid; wait $host_pid
start_host 1
wait_until sh -c 'test "$(grep -c "disk is awake" /tmp/host-1.log)" = 6'
failures=
for name in frozen data; do wakedisk snapshot create $name@first || failures="$failures $name:snapshot"; done
sync
for name in frozen journal data; do wakedisk sleep $name || failures="$failures $name:sleep"; done
print_errors
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT))
