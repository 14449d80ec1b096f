#!/usr/bin/env python3
"""P6: after a crash during the resize of a block device with a stalled read, the daemon must exit.

As in crash_during_stalled_resize.py, but the read arrives after the daemon has found the device idle, and before its call to
the kernel. `strace` holds the creation of the netlink socket until the read is in flight. If the kernel then does not wait for
that read, the script ends with a set-up error. With --control, there is no resize.
"""

import shutil

from crash_during_resize_leaves_unkillable_daemon import SCRIPT, check_exit
from crash_during_stalled_resize import STALLED_READ
from guest_harness import run_check

SET_UP, READ = STALLED_READ.rstrip().rsplit("\n", 1)
RESIZE = r"""
uname -r
strace -f -o /dev/null -e trace=socket -e inject=socket:delay_enter=600s -p "$host_pid" 2>/tmp/strace.out &
tracer_pid=$!
wait_until grep attached /tmp/strace.out
if [ "$IS_CONTROL" = 0 ]; then
  wakedisk resize disk 2G &
  # 41 is `socket`, and 0x10 is AF_NETLINK.
  wait_until sh -c "grep '^41 0x10 ' /proc/$host_pid/task/*/syscall | grep ."
fi
"""
DETACH = r"""
wait_until grep '^ *[1-9]' /sys/block/nbd*/inflight
kill "$tracer_pid"
if [ "$IS_CONTROL" = 0 ]; then wait_until sh -c 'grep blk_mq_freeze_queue /proc/[0-9]*/task/*/stack | grep .'; fi
"""

script = SET_UP + RESIZE + READ + DETACH + SCRIPT[SCRIPT.index("sleep 3\n") :]
run_check(lambda: check_exit(script, {"strace": shutil.which("strace")}))
