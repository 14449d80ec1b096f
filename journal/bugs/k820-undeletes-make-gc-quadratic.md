# K820: GC's reads grew with the square of a disk's undeletes

**Found by** an independent test of the fixes of GC. After 80 undeletes, a purge freed its packs after 72 s instead of 3.

**Cause.** The fix of K532 followed the redirects from each key of the disk to their end.

**Fix.** A redirect whose destination is among those keys is not followed.

**Cost.** One GET for each undelete of the disk remains, in each check.

**Test.** `purge_reads_each_redirect_of_its_disk_once`, not run without the fix.
