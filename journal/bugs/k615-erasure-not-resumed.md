# K615: the erasure of a purged disk was not resumed

**Found by** an independent test of the lifecycle.

**Cause.** The last pin of a named snapshot enqueued nothing, although it had postponed the compaction. And a job examined each
owner once, even if a later round transferred more packs to it.

**Fix.** A purged fork enqueues a parent that is itself a fork if its snapshot has no pin left. A transfer makes the job follow
all owners again.

**Cost.** One LIST in the purge of a fork of a fork's named snapshot.

**Test.** `resumes_an_erasure_after_the_last_fork_of_a_named_snapshot` and `erases_a_root_whose_last_two_purges_are_in_one_job`,
seen to fail without the fix.
