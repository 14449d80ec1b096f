# K368: a silent `pins/` prefix blocks the resumption of a fork

An independent test of the second fix of [K296](k296-used-fork-keeps-pending-pin.md) found this regression, which no release has. A fork that 0.3.0 had last
woken was resumed while the store did not answer for `pins/`. Its guest was not served, SIGTERM did not end the host, and after SIGKILL the disk was never
resumed. A forced wake of such a fork ended its guest, and then timed out.

**Cause.** Each wake of a head without `is_pin_completed` waited for the pin. A resumption has no request that could end that wait, and a forced wake
reached it after the eviction.

**Fix.** A resumption, and a forced wake that has contested an active holder, complete the pin in the background, as an upgrade does. They leave
`is_pin_completed` unset, so a later wake or edit of the sleeping fork still reads the pin. Both follow a wake that was acknowledged, so the pin can be
pending only after a wake on 0.3.0, which is the limit of K296.

**Rejected.** Completing the pin before the eviction: the guest would survive, but the forced wake would still fail.

**Limit.** A forced wake that finds the holder's log already being sealed, or recovered, waits for the pin like a plain wake ([K323](k323-silent-pins-block-forks.md)).

**Tests.** `fencing/silent_pins_block_resumption_of_old_fork.py` and `resumption_and_eviction_complete_a_pending_pin_in_the_background`.
