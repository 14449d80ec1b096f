"""G1 (K296): as in pending_pin_after_old_wake.py, but only a host of 0.3.0 uses the fork, so its pin stays pending.

With --control, a host of this release also wakes the fork and takes a snapshot before the head is deleted.
"""

from pending_pin_after_old_wake import run_test
from pending_pin_support import IS_CONTROL, run_main

run_main(lambda: run_test(has_old_wake=True, has_current_use=IS_CONTROL))
