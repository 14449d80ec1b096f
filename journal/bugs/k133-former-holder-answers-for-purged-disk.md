# K133: a former holder answered for a new disk from the purged one

An independent test of the fix for K116 found it. After `delete --purge --damaged` through a peer and a `create` of that name,
the holder refused snapshots, resizes, restores and deletes with the state of the purged disk, and accepted limits for it.

**Cause.** Only a wake compared the stored head with the open disk.

**Fix.** Every edit of a head and every change of limits does so first. `status` does not, since it must answer during an outage.

**Cost.** One more sequential GET for each of these requests on an awake disk, including snapshots, forks and exports.

**Tests.** `edits_do_not_use_an_open_disk_whose_head_was_purged`, and `fencing/former_holder_answers_for_purged_disk.py`.
