#!/usr/bin/env python3
"""K289, U5: the packaged service with a device-mapper volume whose root directory has mode 700. With --control, 755."""

from module_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
device=$(create_device disk)
dmsetup create --noudevsync volume --table "0 262144 linear $(get_number $device) 0"
make_ext4 /dev/dm-0
run_in_system sh -ec "mount /dev/dm-0 /mnt; chmod $((IS_CONTROL ? 755 : 700)) /mnt; echo data >/mnt/file"
failures=
wakedisk upgrade || failures="$failures upgrade"
run_systemctl restart wakedisk || failures="$failures restart"
wait_until wakedisk list
run_in_system sh -ec "echo completed-write >/mnt/other; sync /mnt/other" || failures="$failures write"
wakedisk snapshot create disk@first || failures="$failures snapshot"
wakedisk sleep disk || failures="$failures sleep"
wakedisk status disk
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK the disk slept"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
