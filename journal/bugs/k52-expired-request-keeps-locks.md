# A request that had timed out kept its locks

Found by independent tests of the API, of the lifecycle commands and of upgrades. After the loss of a host and two
zones, one wake timed out as documented. On that host, `accept-checkpoint`, `drain`, SIGTERM and `upgrade` then hung.

## Cause

The wake is detached from its caller, and waited for the stalled takeover under the disk's locks, whether or not its
request had ended.

## Fix

`release_disk`, in which every operation waits for a takeover, returns when the request's scope ends. The takeover has
its own task and continues. There is no cost.

## Tests

`deadlines::wake_that_timed_out_behind_a_stalled_takeover_releases_its_locks`.
