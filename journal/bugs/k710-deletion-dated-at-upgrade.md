# K710: a deletion at a source of 0.5.0 was dated at its upgrade

**Found by** an independent test of the fixes of K510 to K527. `restore --all --at` restored a disk that had been deleted by then.

**Cause.** `deleted_at` was the time at which the source first showed the tombstone.

**Fix.** It is the time at which a pass first missed the disk. The timer of `backup-keep-deleted` still starts with the proof.

**Cost.** None.

**Test.** `keeps_what_a_source_of_the_previous_release_lacks_until_its_upgrade`. Seen to fail with the fix disabled.
