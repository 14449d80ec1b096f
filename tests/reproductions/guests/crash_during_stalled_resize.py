#!/usr/bin/env python3
"""P6: after a crash during the resize of a block device with a stalled read, the daemon must exit.

As in crash_during_resize_leaves_unkillable_daemon.py, but the read waits for the store instead of a limit. With --control,
there is no resize.
"""

from crash_during_resize_leaves_unkillable_daemon import SCRIPT, check_exit
from guest_harness import run_check

STALLED_READ = r"""
start_store
start_host 2
start_host 1
wakedisk create disk --size 1G
wakedisk create other --size 1G
dd if=/dev/urandom of="$(wake_device disk --on host-2)" bs=1M seek=100 count=1 conv=fsync
wakedisk sleep disk
device=$(wake_device disk)
body='{"kind":"disconnect","request_kind":"get","key_contains":"packs/"}'
printf 'PUT /_control/faults/1 HTTP/1.1\r\nHost: store\r\nConnection: close\r\nContent-Length: %s\r\n\r\n%s' ${#body} "$body" >/tmp/request
(cat /tmp/request; sleep 1) | nc 127.0.0.1 9000 | grep ' 20[014] '
dd if="$device" of=/dev/null bs=1M skip=100 count=1 iflag=direct &
"""

if __name__ == "__main__":
    run_check(lambda: check_exit(STALLED_READ + SCRIPT[SCRIPT.index("sleep 2\n") :]))
