# K740: a read error in one copy of a log server's catalog stopped its start

**Found by** reading, in an independent test of log servers. The other copy was intact.

**Cause.** `Catalog::read` returned the first error.

**Fix.** An unreadable copy counts as damaged, and the start rewrites it. Without a valid one the start still fails, since the error may pass.

**Cost.** None.

**Tests.** `starts_with_one_unreadable_copy_of_the_catalog_but_not_with_two`, which was seen to fail.
