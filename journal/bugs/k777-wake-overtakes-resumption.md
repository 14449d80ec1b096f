# K777: a wake on a restarted host overtook a postponed resumption

**Found by** an independent test of the operator's tools.

**Symptom.** A daemon restarted during an outage of the key store, and a client repeated `wake` there. When the key returned, 4 of 4 guests were ended.

**Cause.** A resumption waits between attempts without the disk's lock. Other hosts learn of it by a probe, but a host never asks itself.

**Fix.** A wake looks up the head's attachment among the pending resumptions, under the disk's lock, and fails with the cause of the postponement, whichever
it is. `--force` passes, unless the key is what is missing. Restore and delete refuse such a disk because of K771's fix.

**Cost.** One read of the head for each wake, only while the host has a pending resumption.

**Tests.** `sleeps::wake_fails_with_the_cause_of_a_postponed_resumption_and_then_returns_its_attachment`, and for deletions
`encryption::guests_that_wait_for_their_key_block_neither_a_purge_nor_a_drain`.
The first was seen to fail with the fix disabled.
