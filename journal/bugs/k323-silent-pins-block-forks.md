# K323: a silent `pins/` prefix blocks requests for forks

The stop is fixed; the timeouts are open. An independent test of the fix of [K296](k296-used-fork-keeps-pending-pin.md) found it. While the store did not answer
for `pins/`, a wake, sleep, resize, change of labels, `create` or `delete` of a fork that had never been awake timed out, although its pin was complete. After such
a wake, SIGTERM suspended the other disks, but the host had not exited 70 s later. No write was lost.

**Cause.** Before its first wake, a head does not record whether its pin is complete, so rule `CompletePinBeforeUse` reads the pin, and waits for that GET.
A stop, a drain and an upgrade wait for the lock of each disk, and a wake, sleep or resize kept that lock after its caller had given up. That part is older: a
silent head had the same effect.

**Fix.** Three waits end with their request: the resolution of a name, the completion of a pin, and the wait of those three operations for an earlier one on
the same name. None of them has changed a head, and the request fails, so no pending pin is acknowledged. A stop that has no export left
and still waits for a lock makes the API requests time out, so that the suspended guests do not wait for the API timeout.

**Rejected.** A stop that abandons the locks after a timeout: a wake could then open a disk after the last suspension, and a resumption could lose the page
cache of a block device. The stop therefore still waits for a swap that has been sent, and for a resumption.

**Open.** Requests for such a fork still time out. Skipping the pin after a timeout would bring K296 back. A lead: the creation could set `is_pin_completed` by a swap,
in place of its last GET of the head. That is a further PUT for each fork, races with its first wake, and has not been tried.

**Tests.** `fencing/stalled_wake_blocks_stop.py`, also with `--head`, and `tools/sim/tests/daemon/stops.rs`. `fencing/silent_pins_block_fork_requests.py` shows the open part,
and `fencing/staggered_forced_wakes.py` shows it for forced wakes that follow the seal of their holder's log.

**Closed in 0.5.0** by [reservations](../reservations.md), which replace the fixes above.
