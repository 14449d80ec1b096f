#!/usr/bin/env python3
"""K292, U5: a restart of the packaged service must not wait for an unrelated loop device. With --control, nothing is frozen."""

from module_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
device=$(create_device disk)
make_ext4 "$device" 64M
run_in_system mount -t ext4 "$device" /mnt
mkdir /tmp/unrelated /tmp/lower /tmp/merged
truncate -s 32M /tmp/image
make_ext4 /tmp/image
mount -t ext4 -o loop /tmp/image /tmp/unrelated
mkdir /tmp/unrelated/upper /tmp/unrelated/work
mount -t overlay -o lowerdir=/tmp/lower,upperdir=/tmp/unrelated/upper,workdir=/tmp/unrelated/work overlay /tmp/merged
head -c 1048576 /dev/zero >/tmp/merged/image
losetup /dev/loop1 /tmp/merged/image
exec 3<>/dev/loop1
if [ "$IS_CONTROL" = 0 ]; then fsfreeze --freeze /tmp/unrelated; fi
dd if=/dev/zero bs=4096 count=1 status=none >&3
(run_systemctl restart wakedisk; touch /tmp/restarted) &
for _ in $(seq 100); do [ -e /tmp/restarted ] || sleep 1; done
if [ -e /tmp/restarted ]; then echo "VERDICT OK the service restarted"; else
  tail -n 3 /tmp/host-1.log | cut -c 1-250
  echo "VERDICT BUG no daemon runs 100 s after the restart began"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
