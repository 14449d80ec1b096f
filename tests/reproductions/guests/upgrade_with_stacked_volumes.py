#!/usr/bin/env python3
"""K243, U1, P5: after an upgrade from 0.3.0, a drain must have the cached writes of a loop device above a device-mapper volume."""

from module_harness import *

SCRIPT = r"""
start_store
mkdir /tmp/bin; cp /bin/old-wakedisk /tmp/bin/wakedisk
/tmp/bin/wakedisk host --store s3://wakedisk/test --name host-1 --listen 127.0.0.1:7001 --cache-size 64M \
  --cache-dir /tmp/cache --socket-dir /tmp/sockets >/tmp/host-1.log 2>&1 &
wait_until wakedisk list
dmsetup create --noudevsync volume --table "0 131072 linear $(get_number $(create_device disk)) 0"
make_ext4 /dev/dm-0
mount -t ext4 -o errors=remount-ro /dev/dm-0 /mnt
truncate -s 16M /mnt/image; make_ext4 /mnt/image; mkdir /tmp/inner /tmp/woken /tmp/woken-inner
mount -t ext4 -o loop /mnt/image /tmp/inner
echo completed-write >/tmp/inner/file
rm /tmp/bin/wakedisk; cp /bin/wakedisk /tmp/bin/wakedisk
wakedisk upgrade --socket-dir /tmp/sockets
wakedisk snapshot create disk@first
echo completed-write >/tmp/inner/other
wakedisk drain
start_host 2
export WAKEDISK_API=http://127.0.0.1:7002
mount -t ext4 "$(wake_device disk)" /tmp/woken
mount -t ext4 -o loop /tmp/woken/image /tmp/woken-inner
if grep completed-write /tmp/woken-inner/other; then echo "VERDICT OK no write is missing"; else echo "VERDICT BUG a write is missing"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, {"old-wakedisk": os.environ["WAKEDISK_LATEST_RELEASE_BINARY"]}))
