# K614: 300 forks of a disk's current content stalled GC for minutes

**Found by** an independent test of the lifecycle.

**Cause.** Each examination checked the pins of every deleted snapshot in turn, and several jobs examined one disk at once.

**Fix.** Snapshots are checked 16 at a time. Once all 16 are needed, an entry trusts the listing of the rest, which can only keep
more. A host merges the examinations of one disk. The first version checked none of over 16 (K821, K822); with it, the script's
garbage went 1 s after the checkpoint.

**Cost.** On such a disk, the pin of a fork that crashed stays until the audit.

**Test.** `purge_of_one_of_many_forks_lists_the_pins_of_few_others`, seen to fail without the fix.
