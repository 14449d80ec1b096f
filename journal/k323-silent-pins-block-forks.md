# K323: a silent `pins/` prefix blocks requests for forks

Open. An independent test of the fix of [K296](k296-used-fork-keeps-pending-pin.md) found it. While the store did not answer for `pins/`, a wake, sleep, resize,
change of labels, `create` or `delete` of a fork that had never been awake timed out, although its pin was complete. After such a wake, SIGTERM suspended
the other disks, but the host had not exited 70 s later. No write was lost.

**Cause.** A head does not record whether its pin is complete, so rule `CompletePinBeforeUse` reads the pin, and waits for that GET.
A stop waits for a wake that is in progress. That part is older: a silent head has the same effect.

**Lead.** Record the completion in the head, which would also fix the remainder of K296. Let a stop cancel a wake that has not sent its swap.

**Tests.** `fencing/silent_pins_block_fork_requests.py`, and `fencing/stalled_wake_blocks_stop.py`, also with `--head`.
