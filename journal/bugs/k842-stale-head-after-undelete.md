# K842: a takeover published a pack that it never uploaded

**Found by** an independent test of [the joint swap](../recovery-requests.md), which had caused it. It lost acknowledged flushes, and was in no release.

**Trigger.** A forced wake reads a head and is delayed. The holder puts the disk to sleep, deletes, undeletes and wakes it, acknowledges a flush, and dies.

**Cause.** The takeover took the wake's version instead of reading the head, trusting the swap to reveal a stale one. But the old key and the new one then both counted as held, with one disk id, and the repacking
and its open packs know disks by id. The new epoch's blocks went into a pack of the old epoch, whose release failed before the upload. 0.5.0 has the same flaw for as long as one early GET takes.

**Fix.** If a log has one disk id under several keys, their heads are read after the seals, when at most one can be held. Records are also repacked by disk and epoch, as their callee always required.
That costs a GET for each such key.

**Test.** `takeover_ignores_the_head_that_a_wake_has_read_before_an_undelete`, seen to fail without the fix. The finder's script then passed three times, and as often with the wakes on a follower.
