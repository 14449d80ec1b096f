# K165: disks stayed suspended after a drain was undone

**Found by** a review of the restart. A drain timed out while a host was still resuming its disks. After `drain --undo`, 4 of 12 stayed suspended.

**Cause.** A draining host refuses a resumption and keeps its record, which only the next process read again.

**Fix.** The resumption is repeated once the host no longer drains. If the drain has slept the disk by then, that only removes the record.

**Tests.** `resumption_that_a_drain_refused_follows_its_undo` and `upgrade/undone_drain_leaves_disks_suspended.py`.
A hand-over drains too: `resumption_that_a_failed_upgrade_has_skipped_is_retried`.
