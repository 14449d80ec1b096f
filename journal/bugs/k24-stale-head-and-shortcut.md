# K24: a delayed collector deleted a live fork's inherited packs

**Found by** an independent test of GC. It delayed a collector for 7 s between its reads of a fork's head and of the
parent's, while the ancestors were purged. The fork then gave EIO for good. The collector's own rate limit was delay enough.

**Cause.** The collector skipped a manifest's oldest runs up to the first that a disk in `disk_ids` had written, because
an ancestor's run names only packs of ancestors. That holds only if `disk_ids` is an unbroken chain. A shortcut that was
newer than the head left out an emptied disk, whose run in the old head still named the packs of an older one.

**Fix.** Rule `RetainEveryRunOfSuccessor`: if a disk has inherited any packs, all its runs are roots. If the usage page of
such a run is already deleted, the collection fails and deletes nothing. Reading the head again after the ancestors was
rejected: it leaves a [wrong shortcut](k25-shared-inventory.md) fatal, and starves the collection of a busy disk.

**Why nothing found it.** The models had no shortcuts, and the simulator had too few disks and too short delays for one.
The model `inheritance` now gives this counterexample, and a tenth of the seeds end with a chain of forks whose
collectors pause for several operations.

**Cost.** A successor also reads the usage pages of the runs of its live ancestors. A collector of release 0.3.0 keeps the bug.

**Tests.** `collector_with_a_head_older_than_a_shortcut_keeps_inherited_packs`,
`holder_with_a_head_older_than_a_shortcut_keeps_inherited_packs` and `requires_retain_every_run_of_successor`.
