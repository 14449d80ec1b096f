# K116: the wake of a new disk returned the purged disk of that name

An independent test of the fix for K58 found it. After `delete --purge --damaged` of an awake disk and a `create` of that name,
a wake on the former holder returned the old attachment. The guest read purged data, and its flushes were lost.

**Cause.** A host trusted an open disk by its name and its log's lease. The purge is the only operation that frees a name without
sealing the holder's log, which only the damaged head named. An idle disk never reads its head.

**Fix.** A wake that finds the disk open reads its head, and closes the disk as fenced if the head has another disk id. The wake
then opens the new disk, as after a takeover. The host that purges closes its own open disk at once.

**Cost.** One GET for each repeated wake, which therefore waits for the store, and fails while the head is damaged.

**Tests.** `wake_does_not_return_an_open_disk_whose_head_was_purged`, and `fencing/wake_returns_disk_with_purged_head.py`.
