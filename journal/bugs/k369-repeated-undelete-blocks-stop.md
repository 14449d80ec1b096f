# K369: an `undelete` that has timed out keeps the lock of an awake fork

An independent test of the fix of [K323](k323-silent-pins-block-forks.md) found it; 0.3.0 is not affected. An `undelete` was repeated after the fork's wake,
while the store did not answer for `pins/`. After its timeout, SIGTERM never suspended that fork, and SIGKILL lost a completed write. A sleep and an upgrade stalled too.

**Cause.** `move_head` waited for the pin under the name lock, and that wait did not end with the request.

**Fix.** It ends with the request. A repetition that finds a live head with `is_pin_completed` reads no pin.

**Limit.** Without that field, the disk's suspension waits until the request ends, at the latest after `api-timeout`.

**Tests.** `fencing/repeated_undelete_blocks_stop.py`, also with `--sleep`, `undelete_that_waits_for_a_pin_releases_the_lock_when_its_request_ends` and
`repeated_fork_and_undelete_of_an_awake_fork_read_no_pin`.
