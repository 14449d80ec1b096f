# K972: the purge of a fork that a restore had left over deleted the restored disk's packs

**Found by** an independent test of the fix of K532.

**Cause.** Before it deleted an ancestor's packs, GC required that at most one head needs that ancestor's id, but not that it is the ancestor. Once the tombstone had been released, the only owner was the restored disk.

**Fix.** The owner must be the ancestor that the examination has read.

**Cost.** None.

**Test.** `purged_fork_that_is_left_over_from_before_a_restore_keeps_the_packs_of_the_restored_disk`, seen to fail without the fix. The finder's script then lost 0 of 12 disks.
