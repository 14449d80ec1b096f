# K521: a repeated restore claimed another point

**Found by** an independent test of backups. It reported a point whose snapshot and labels the disk lacked.

**Cause.** Points with equal content share a snapshot of the replica, and a fork compares only that.

**Fix.** If a point shares or has shared its content, the existing disk must have its labels and snapshots. Storing the origin would have needed a label on the user's disk, or a write that races with jobs.

**Cost.** One more read in that case. The repetition is refused if the user has changed those labels or snapshots.

**Test.** `a_repeated_restore_claims_no_other_point_with_the_same_content`. Seen to fail with the fix disabled.
