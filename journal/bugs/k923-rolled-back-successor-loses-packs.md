# K923: GC deleted a successor's copies of inherited data while its head was rolled back

**Found by** an independent test of the fix of [K807](k807-rollback-deletes-compacted-packs.md).

**Cause.** That fix looked for a missing pack only among those that the disk owns. The earlier head references the packs of a parent that has been erased, so nothing seemed to be missing, and the copies counted as orphans.

**Fix.** Before a pack of the next epoch counts as an orphan, every pack that the head references must exist, whichever disk owns it.

**Cost.** The usage pages of inherited runs and a LIST for each ancestor, only after a preempted maintenance.

**Test.** `keeps_the_copies_of_inherited_data_while_the_head_of_a_successor_is_rolled_back`, seen to fail without the fix.
