# K930: a host of 0.5.0 can join a bucket of format 6

**Found by** an independent test of [format 6](../format-6.md). **Partly fixed.**

**Cause.** `finalize` relies on a starting host reading the format again after it has opened its log. Release 0.5.0 skips that read on a finalized bucket, and never reads the format when it returns from a pause.

**Fix.** A predecessor reads the format after it has found its successor's log, and hands no disk to 0.5.0 once a finalization has begun. A start without guests reads the format twice, so that the next format has no such race.

**Cost.** One GET for each start without guests, and for each rollback.

**What remains.** A plain start of 0.5.0 that races `finalize`, and an idle host of it that is paused throughout. No object makes that release exit, as [none did for 0.4.0](../format-gate.md#keeping-040-out). It cannot read the other
hosts' descriptors, so it takes over none of them, and it gets no placed wakes. Version 6 for every head would make it refuse all disks too, at the price of rewriting each.

**Tests.** `hands_no_disk_to_a_process_of_0_5_0_that_has_started_during_the_finalization` and `refuses_to_start_if_a_later_release_finalizes_the_bucket_meanwhile`, both seen to fail without the fix.
`k930_paused_old_host_outlasts_finalize.py` is an expected failure for the rest.
