#!/usr/bin/env python3
"""K289, P5: the packaged service's snapshot must fail if a device-mapper volume fails the writeback of an ext4 of mode 700.

The volume's second half fails every write, as a full thin pool does. With --control, it is intact.
"""

from module_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
device=$(create_device disk)
make_ext4 -b 4096 "$device" 64M
if [ "$IS_CONTROL" = 0 ]; then tail_target=error; else tail_target="linear $(get_number $device) 65536"; fi
printf '0 65536 linear %s 0\n65536 65536 %s\n' "$(get_number $device)" "$tail_target" | dmsetup create --noudevsync volume
dmesg -n 1
run_in_system sh -ec "mount -t ext4 /dev/dm-0 /mnt; chmod 700 /mnt; head -c 41943040 /dev/zero >/mnt/file"
if wakedisk snapshot create disk@first; then has_succeeded=1; else has_succeeded=0; fi
if [ $has_succeeded = "$IS_CONTROL" ]; then
  echo "VERDICT OK the snapshot succeeds only if the writeback does"
else
  echo "VERDICT BUG has_succeeded is $has_succeeded"
fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
