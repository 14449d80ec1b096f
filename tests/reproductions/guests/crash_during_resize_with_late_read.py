#!/usr/bin/env python3
"""P6: after a crash during the resize of a block device with a stalled read, the daemon must exit.

As in crash_during_stalled_resize.py, but the read arrives after the daemon has found the device idle, and before its call to
the kernel. `strace` prolongs that window by delaying the creation of sockets. With --control, there is no resize.
"""

import shutil

from crash_during_resize_leaves_unkillable_daemon import SCRIPT, check_exit
from crash_during_stalled_resize import STALLED_READ
from guest_harness import run_check

SET_UP, READ = STALLED_READ.rstrip().rsplit("\n", 1)
RESIZE = r"""
strace -f -o /dev/null -e trace=socket -e inject=socket:delay_enter=8s -p "$host_pid" &
tracer_pid=$!
sleep 2
if [ "$IS_CONTROL" = 0 ]; then
  wakedisk resize disk 2G &
  wait_until sh -c 'wakedisk status disk --json | grep 2147483648'
fi
sleep 1
"""
DETACH = '\nsleep 10\nkill "$tracer_pid"\n'

script = SET_UP + RESIZE + READ + DETACH + SCRIPT[SCRIPT.index("sleep 3\n") :]
run_check(lambda: check_exit(script, {"strace": shutil.which("strace")}))
