# K614: 300 forks of a disk's current content stalled GC for minutes

**Found by** an independent test of the lifecycle.

**Cause.** Each examination checked the pins of every deleted snapshot in turn, and several jobs examined one disk at once.

**Fix.** With over 16 pinned snapshots, an entry trusts their listing, which can only keep more. Other examinations check 16 at a
time. A host merges the examinations of one disk. In the script, the garbage goes 1 s after the checkpoint.

**Cost.** On such a disk, the pin of a fork that crashed stays until the audit.

**Test.** `purge_of_one_of_many_forks_lists_the_pins_of_no_other`, seen to fail without the fix.
