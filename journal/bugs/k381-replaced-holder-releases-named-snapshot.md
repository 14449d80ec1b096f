# K381: a replaced holder's GC panics on a snapshot that was deleted elsewhere

**Found by** the simulator, in seed 80025587, as "illegal head transition (ReadHeadBeforePins)". It has not been shown on real processes.

**Cause.** A host that could not reach its descriptor had been taken over without knowing it. Another host released its disk and deleted a snapshot. The first host's
`expire_awake_snapshots` read that head from the store, saw the mark, and released the snapshot in its own, older version of the head, where it still had a name.
The check of the transition panicked before the swap, which the store would have refused. No data was at risk.

**Fix.** `release_snapshots` keeps a snapshot that has a name. The swap then conflicts, and the host learns that it has lost the disk. GC deletes nothing more than before.

**Tests.** `release_keeps_a_snapshot_that_only_a_later_version_has_marked`. The case of `ReadHeadBeforePins` in the transition check's test used this function to drop a
named snapshot, and now drops it directly.
