# K950: an abandonment without a descriptor did not fence a degraded host

**Found by** an independent test of the [degraded mode](../silent-partitions.md), before its release. A host got no answer for its descriptor, which was also lost. After `accept-checkpoint` and a wake elsewhere, its guest read old data, and 13 to 18 flushes succeeded.

**Cause.** Without the descriptor, a lane whose slots are all truncated looks unused, and got its seals at slot 0. The host continued far beyond them, and each commit extended its lease. The model has no abandonment.

**Fix.** An abandonment lists each lane again after the extension, and starts again if any has a slot after its seals. It ends only after a whole extension without a commit, and then no lease is left to extend.

**Cost.** One LIST for each lane. Beside such a host it lasts until that has been through its lanes once and meets a seal.

**Test.** `abandonment_without_a_descriptor_outlasts_the_commits_in_truncated_lanes`, which failed without the fix.
