# K840: a host of 0.5.0 that starts later omits the disks of a batch

**Found by** an independent test of [batches of entries](../holder-batches.md).

**Cause.** 0.5.0 lists only `held/`. Hosts write no batch while they see its log, and expand theirs when it appears, but a lost host cannot, and its peers wait for its log's recovery.
`abandon-log` on 0.5.0 then reported 8 of 24 disks. No flush is lost: the log is kept, and the wake of a reported disk repairs the others.

**Fix.** Batches need [format 6](../format-6.md), on which 0.5.0 cannot start. That deleted the marker's field, the listing beside each batch, and the early expansion.

**Cost.** Until `finalize`, a burst of wakes takes two PUTs for each, as on 0.5.0.

**Tests.** `each_wake_writes_its_entry_while_an_older_host_can_start`, seen to fail without the condition, and `previous_release_cannot_start_on_a_finalized_bucket`.
