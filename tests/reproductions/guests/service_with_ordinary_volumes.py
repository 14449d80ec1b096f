#!/usr/bin/env python3
"""K289, U2, U5: the packaged service must restart, upgrade, snapshot and sleep with healthy volumes whose roots have mode 700.

This guards against false failures, so --control changes nothing.
"""

from xfs_harness import *

SCRIPT = r"""
run_in_system() { nsenter -t "$(pidof systemd)" -m "$@"; }
mount_private() { mkdir /mnt/$1; run_in_system sh -ec "mount $3 $2 /mnt/$1; echo completed-write >/mnt/$1/file; chmod 700 /mnt/$1"; }
names="thin snapshot xfs resized readonly"
device=$(get_number $(create_device thin))
dmsetup create --noudevsync metadata --table "0 16384 linear $device 0"
dmsetup create --noudevsync data --table "0 524288 linear $device 16384"
dmsetup create --noudevsync pool --table "0 524288 thin-pool /dev/dm-0 /dev/dm-1 128 0"
dmsetup message pool 0 create_thin 0
dmsetup create --noudevsync thin --table "0 131072 thin /dev/dm-2 0"
make_ext4 /dev/dm-3
mount_private thin /dev/dm-3 "-t ext4"
device=$(get_number $(create_device snapshot))
dmsetup create --noudevsync real --table "0 131072 linear $device 0"
make_ext4 /dev/dm-4
dmsetup create --noudevsync cow --table "0 131072 linear $device 131072"
dmsetup create --noudevsync snapshot --readonly --table "0 131072 snapshot /dev/dm-4 /dev/dm-5 P 8"
dmsetup create --noudevsync origin --table "0 131072 snapshot-origin /dev/dm-4"
mount_private snapshot /dev/dm-7 "-t ext4"
mkdir /mnt/backup
run_in_system mount -t ext4 -o ro /dev/dm-6 /mnt/backup
device=$(create_device xfs)
/bin/mkfs.xfs -q -K $device
mount_private xfs $device "-t xfs"
device=$(get_number $(create_device resized))
dmsetup create --noudevsync resized --table "0 131072 linear $device 0"
make_ext4 /dev/dm-8
mount_private resized /dev/dm-8 "-t ext4"
dmsetup reload resized --table "0 262144 linear $device 0"; dmsetup resume --noudevsync resized
device=$(create_device readonly)
make_ext4 $device 64M
mkdir /mnt/readonly
run_in_system sh -ec "mount -t ext4 -o errors=remount-ro $device /mnt/readonly; cd /mnt/readonly; chmod 700 .; mkdir mount; truncate -s 8M image
/bin/mke2fs -q -F -t ext4 image; mount -o loop,ro,errors=remount-ro image mount"
failures=
wakedisk upgrade || failures="$failures upgrade"
date; run_systemctl restart wakedisk || failures="$failures restart"; date
wait_until wakedisk list
for name in $names; do
  run_in_system sh -ec "echo data >/mnt/$name/first; sync /mnt/$name/first; echo data >/mnt/$name/other"
  wakedisk snapshot create $name@first >/dev/null || failures="$failures $name:snapshot"
  wakedisk sleep $name >/dev/null || failures="$failures $name:sleep"
done
print_errors 8
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK every disk slept"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT, run_service_scenario))
