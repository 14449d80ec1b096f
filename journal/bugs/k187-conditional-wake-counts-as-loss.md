# K187: a stop or upgrade just after a conditional forced wake failed

**Found by** an independent test of [K10's fix](k10-refused-wake-ends-guest.md), without a fault. The former holder exited with status 1, or its
upgrade listed the disk in `lost_disks`. Each such wake also logged an error, and counted in `lost_exports_total` and `fenced_disks_total`.

**Cause.** The wake that follows a provisional release closed the disk as fenced, like a takeover. The holder sees that wake only at its next poll.

**Fix.** A disk that is fenced while it is paused has every completed write in its head. `Disk::is_released_to_wake` reports that, and the stop,
the hand-over, the log and both counters treat it as a planned move. Its guest gets the same errors as before.

**A wrong row.** The same test paused a holder that had an unflushed write. The conditional wake succeeded and that write was lost, although
`docs/operation.md` said that there are none. Only the holder's memory shows such a write, and a silent holder looks like a dead one. A refusal would
thus refuse every conditional wake after a crash, although the disk has exactly the requested content. The table now separates the two cases.

**Tests.** `conditional_wake_is_no_loss_for_the_holder_or_its_stop`, `disk_that_a_conditional_wake_has_taken_is_not_reported_as_lost`,
`conditional_wake_from_an_unresponsive_holder_returns_the_content_without_its_unflushed_writes` and `upgrade/stop_fails_after_conditional_wake.py`.
The first fails without `is_released_to_wake`, without either of its uses in the stop, and without the change to `fenced_disks_total`.
