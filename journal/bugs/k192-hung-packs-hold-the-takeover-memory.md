# K192: hung pack PUTs held the memory of a takeover

**Found by** an independent test of the fix for K53. The store never answered the PUTs of one disk's packs, with 390 MiB in the log, and
the wake of another log's disk timed out after 60 s. No data was lost.

**Cause.** Packs were dropped only at a persistent failure, which for a hung PUT is usually its second timeout. The first guess was that
each refill of the pool waited for that again. It does, but the host's log showed that even the first persistent failure took 62 s: a retry
queues for the upload window behind all other packs, and the pool holds four windows.

**Fix.** While the pool is exhausted and PUTs have failed, a group that has been uploading for 5 s sends a pack of one block, which needs no
window. If that takes another 5 s, the group's packs are dropped. The disk then counts as failing until such a pack is stored, so its
further groups are dropped within 0.5 s.

A plain timeout on a group's uploads was rejected: on a slow link it would drop packs that only wait for their turn.

**Cost.** While PUTs fail and the pool is exhausted, up to one small pack of garbage for each group every 5 s. For a store that hangs only large
PUTs, see [K268](k268-hung-large-packs-refill-the-takeover-memory.md).

**Tests.** `hung_packs_are_dropped_without_waiting_for_a_persistent_failure` and `takeover/hung_packs_exhaust_takeover_memory.py`.
