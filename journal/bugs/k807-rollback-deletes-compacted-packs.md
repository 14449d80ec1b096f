# K807: GC deleted the packs of a compaction while the head was rolled back

**Found by** an independent test of the fix of K721.

**Cause.** A pack of the next epoch's maintenance looks like the orphan of a preempted compaction, so it was exempt from the check
for later packs.

**Fix.** With such a pack, GC runs no maintenance if a pack that the head references is absent, and reports that one. If the later
maintenance has deleted nothing, the earlier version is intact, and has the same content.

**Cost.** None.

**Test.** `keeps_the_packs_of_a_compaction_while_the_head_is_rolled_back`, seen to fail without the fix.
