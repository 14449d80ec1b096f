#!/usr/bin/env python3
"""U1, P5: `sleep` must not succeed without completed writes to an ext4 that is mounted through a loop device.

No fault is injected. A process appends to a file until the first `sleep` has returned; a failed `sleep` is repeated after `umount`.
With --control, ext4 is mounted from the device itself.
"""

from stacked_harness import *

SCRIPT = r"""
echo 500 >/proc/sys/vm/dirty_writeback_centisecs
start_store
start_host 1
wakedisk create disk --size 1G
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
if [ "$IS_CONTROL" = 0 ]; then losetup /dev/loop0 "$device"; mount /dev/loop0 /mnt; else mount "$device" /mnt; fi
(count=0; while [ ! -e /tmp/stop ] && echo $((count += 1)) >>/mnt/file; do echo $count >/tmp/count; usleep 20000; done) &
writer_pid=$!
sleep 1
is_asleep=1
wakedisk sleep disk || is_asleep=0
touch /tmp/stop
wait "$writer_pid" || true
dmesg | tail -n 8
grep /mnt /proc/mounts
if [ $is_asleep = 1 ]; then echo "VERDICT OK the first sleep succeeded"; exit; fi
umount /mnt
echo "read-only: $(blockdev --getro "$device")"
if ! wakedisk sleep disk && ! wakedisk sleep disk; then echo "VERDICT OK the repeated sleep failed too"; exit; fi
mkdir /second
mount "$(wake_device disk)" /second
stored_count=$(tail -n 1 /second/file)
if [ "${stored_count:-0}" -ge "$(cat /tmp/count)" ]; then
  echo "VERDICT OK the disk has every append"
else
  echo "VERDICT BUG the repeated sleep succeeded, but the disk has ${stored_count:-0} of $(cat /tmp/count) completed appends"
fi
"""

run_check(lambda: run_stacked_scenario(SCRIPT))
