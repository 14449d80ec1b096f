# K520: `restore --at` gave the wrong disk after undeletes

**Found by** an independent test of backups. For A, none, B, A, B it gave A, A, B, B, B.

**Cause.** An undelete erased `deleted_at`.

**Fix.** A record keeps the periods in which the disk did not have its name.

**Cost.** None.

**Test.** `restores_the_disk_that_had_the_name_at_that_time`. Seen to fail with the fix disabled.
