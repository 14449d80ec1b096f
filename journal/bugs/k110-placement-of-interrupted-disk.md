# K110: `wake --on auto` failed for a disk that its holder was re-attaching

An independent test of the fix of [K28](k28-other-disks-count-as-asleep.md) found it: the wake returned `held_elsewhere`.

**Cause.** After that error, placement looked for the disk's holder, and the head of a disk that was taken over has none.

**Fix.** It also sends the wake to a reachable holder that was taken over. This costs nothing.

**Test.** `automatic_placement_leaves_a_disk_to_the_holder_that_reattaches_it`.
