#!/usr/bin/env python3
"""K249, U5: a lock file that a daemon of root has left must not fail the packaged service's snapshot.

With --control, there is no such file.
"""

from module_harness import *

SCRIPT = r"""
device=$(create_device disk)
dmsetup create --noudevsync volume --table "0 262144 linear $(get_number $device) 0"
if [ "$IS_CONTROL" = 0 ]; then (umask 077; touch /dev/wakedisk/dm-0.lock); fi
if wakedisk snapshot create disk@first; then echo "VERDICT OK the snapshot succeeded"; else echo "VERDICT BUG the snapshot failed"; fi
"""

run_check(lambda: run_module_scenario(SCRIPT, runner=run_service_scenario))
