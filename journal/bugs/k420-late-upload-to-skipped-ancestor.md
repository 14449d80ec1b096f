# K420: a late upload to an ancestor that a shortcut skips

The simulator's new check, that the disks' `stored_bytes` add up to the size of all packs, failed in 8 of 10,000 seeds. In
seed 40, a collector was paused before it compacted `fork-15`. That disk was forked and purged, its packs were transferred,
and since it had none, its successor got a shortcut past it. The collector then uploaded 97 KiB, and its swap failed.

The first guess was that the check merely ran before GC had deleted them. A further collection changed nothing: the
tombstone leaves its packs to the successor (`SkipTransferredTombstone`), which no longer lists them. They go only once the
tombstone has no descendant. That rule and the shortcuts are older than the check.

**Fix.** The first plan was a new rule, that every pack of a skipped ancestor is garbage. But release 0.3.0 could write a wrong shortcut, and
that rule would turn it into data loss. The examination of a tombstone that has packs instead follows its successors to the owner, and if
that skips it, deletes the packs that no run of the owner names. That is the owner's ordinary collection with one more ancestor, so it needs
no new rule. A collector whose maintenance was preempted by a purge examines the tombstone itself, and the audit covers one that has crashed.

**Tests.** `inheritance::deletes_a_late_upload_to_an_ancestor_that_a_shortcut_skips`, and `keeps_the_referenced_packs_of_an_ancestor_that_a_shortcut_skips`,
which fails with the first plan. The simulator's check has no exemption any more.
