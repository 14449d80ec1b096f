#!/usr/bin/env python3
"""K319, U5: a daemon with its own PID and mount namespaces must sleep a disk after the host's `mount -o remount,ro`.

With --control, the filesystem is not remounted.
"""

from xfs_harness import *

SCRIPT = r"""
start_store
mkdir /tmp/shared; mount -t tmpfs shared /tmp/shared; mount --make-shared /tmp/shared; mkdir /tmp/shared/disk
unshare -m -p -f --mount-proc --propagation slave wakedisk host --store s3://wakedisk/test --name host-1 --listen 127.0.0.1:7001 \
  --cache-size 64M --cache-dir /tmp/cache --socket-dir /tmp/sockets >/tmp/host-1.log 2>&1 &
wait_until wakedisk list
device=$(create_device disk)
make_ext4 "$device" 64M
mount -t ext4 -o errors=remount-ro "$device" /tmp/shared/disk
echo data >/tmp/shared/disk/file
[ "$IS_CONTROL" = 1 ] || mount -o remount,ro /tmp/shared/disk
failures=
wakedisk snapshot create disk@first || failures="$failures snapshot"
wakedisk sleep disk || failures="$failures sleep"
if [ -n "$failures" ]; then echo "VERDICT BUG failed:$failures"; else echo "VERDICT OK the disk slept"; fi
"""

run_check(lambda: run_xfs_scenario(SCRIPT))
