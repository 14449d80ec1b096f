# K534: `delete --purge --damaged` ignored the fork of an undeleted disk with a lost head

**Found by** an independent test of the lifecycle.

**Cause.** `resolve_head` returned the redirect if its destination was absent, and only an error counted as damage.

**Fix.** The check uses `resolve_disk`, and a lost head counts like a damaged one, also as the owner of a pin.

**Cost.** None.

**Test.** `refuses_to_purge_the_lost_head_of_an_undeleted_disk_that_has_a_fork`, seen to fail without the fix.
