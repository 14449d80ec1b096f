# K973: the same purge deleted the packs that the restored disk had inherited

**Found by** the test that found [K972](k972-left-over-fork-deletes-restored-packs.md). **Partly fixed.** The model has neither case yet.

**Cause.** GC looked for a second head only with the ids that had garbage. The duplicated id was that of a tombstone in between, without packs.

**Fix.** It checks every ancestor up to the farthest one with garbage.

**Cost.** One LIST for each of those. Checking all ancestors was tried first, and exceeded the test's bound of 250 requests for each generation of a chain, with 252.

**Open.** A tombstone that a shortcut skips is not checked. That is from reading.

**Test.** `purged_fork_that_is_left_over_from_before_a_restore_keeps_what_the_restored_disk_has_inherited`, seen to fail without the fix. Its first version ran no background GC, and passed without it.
