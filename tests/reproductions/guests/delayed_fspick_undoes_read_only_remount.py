#!/usr/bin/env python3
"""A sleep must not make an ext4 writable again that is remounted read-only during the sleep.

`strace` delays `fspick`. With --control, the remount precedes the sleep.
"""

from guest_harness import *

SCRIPT = r"""
start_store
wakedisk() { strace -f --seccomp-bpf -o /dev/null -e trace=fspick -e inject=fspick:delay_enter=8s /bin/wakedisk "$@"; }
start_host 1
unset -f wakedisk
wakedisk create disk --size 1G >/dev/null
device=$(wake_device disk)
/bin/mke2fs -q -t ext4 -E lazy_itable_init=0 "$device" 64M
mount "$device" /mnt
echo data >/mnt/file
[ "$IS_CONTROL" = 0 ] || mount -o remount,ro /mnt
wakedisk sleep disk &
sleep_pid=$!
if [ "$IS_CONTROL" = 0 ]; then
  wait_until sh -c 'ps | grep [s]et-device-read-only=true'
  sleep 3
  mount -o remount,ro /mnt
fi
wait $sleep_pid && result=succeeded || result=failed
state=$(head -n 1 /proc/fs/ext4/nbd0/options)
journal_state=$(/bin/dumpe2fs -h "$(wake_device disk)" | grep -o needs_recovery || echo clean)
[ "$state" = ro ] && verdict=OK || verdict=BUG
echo "VERDICT $verdict the sleep $result, the superblock is $state, and the stored filesystem has the state $journal_state"
"""

run_check(lambda: run_host_scenario(SCRIPT, programs={name: shutil.which(name) for name in ["strace", "dumpe2fs"]}))
