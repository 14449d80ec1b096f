# K268: a store that hung only large PUTs kept a takeover's memory full

**Found by** a test of the limit that [K192's fix](k192-hung-packs-hold-the-takeover-memory.md) had left. The wake of another log's disk
waited behind the hung packs again and again. No data was lost.

**Cause.** Dropped packs were all encoded again once a probe of one block was stored, which such a store accepts. They then filled the
pool until their next persistent failure, and another takeover got about one reservation in each of those cycles.

**Fix.** A disk counts as failing until a group's real packs are stored. Until then only one of its dropped groups is encoded again,
which takes about a quarter of the pool. The first drop follows 8 s of [silence](k236-silent-upload-not-reported.md) instead of a timeout.
Silence drops each group only once, since behind a buffering proxy a slow upload would otherwise never finish.

**Cost.** After a fault, one group is uploaded before the others. Behind a slow buffering proxy, a group may be uploaded twice if the
pool is exhausted.

**Test.** `store_that_hangs_only_large_packs_delays_another_takeover_once`.
