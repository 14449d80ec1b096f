# K48: `usage` and `fsck` misreported space after a restore

**Found by** an independent test of the lifecycle: `usage` gave a snapshot 32 exclusive MiB, and deleting it freed nothing.

**Cause.** Both assumed that a smaller share of a pack is a subset of a larger one. After a restore, two branches use different
blocks of one pack.

**Fix.** For a disk that has snapshots and was ever restored, `measure_sharing` compares the block masks of all index pages.

**Cost.** Both commands then read all index pages of the disk, not only its usage pages.

**Test.** `counts_the_blocks_that_two_branches_use_of_one_pack`.
