# K420: a late upload to an ancestor that a shortcut skips

The simulator's new check, that the disks' `stored_bytes` add up to the size of all packs, failed in 8 of 10,000 seeds. In
seed 40, a collector was paused before it compacted `fork-15`. That disk was forked and purged, its packs were transferred,
and since it had none, its successor got a shortcut past it. The collector then uploaded 97 KiB, and its swap failed.

The first guess was that the check merely ran before GC had deleted them. A further collection changed nothing: the
tombstone leaves its packs to the successor (`SkipTransferredTombstone`), which no longer lists them. They go only once the
tombstone has no descendant. That rule and the shortcuts are older than the check.

Deleting them needs a new rule, that a skipped ancestor's packs are garbage, and therefore a change of the model. Until then
the check leaves out exactly the packs of final tombstones and of skipped ancestors.
