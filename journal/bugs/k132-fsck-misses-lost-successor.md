# K132: `fsck` missed the lost head of a successor without packs

A review of the fix for K92 pointed to it. A fork had inherited all its data from a purged disk, and `fsck` was clean without its head.

**Cause.** The inherited packs have the id of the tombstone, which has a head.

**Fix.** `fsck` follows each checked tombstone to its successor, through those that listings skip. A fork becomes a successor
only once it has a head, so an interrupted `create --from` is not reported.

**Cost.** One GET for each tombstone without packs in such a chain.

**Test.** `names_the_lost_head_of_a_successor_without_packs`.
