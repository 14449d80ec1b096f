# A lost response to a suspension or hand-over ended the guest

Found by an independent test of restarts and upgrades, first in a run with random faults.

The swap had landed, and its retry found a head that another host had changed since. Compaction replaces the wake nonce of
a suspended disk, so the holder took itself for fenced. After a hand-over, a takeover of the successor's log and an edit
cleared the holder, which both processes required.

**Fix.** A release succeeds if the head can be resumed with this attachment: nothing else makes it resumable. A hand-over
accepts a head without a holder that has its attachment and wake nonce, and the successor re-attaches it. Neither changes
a rule of the protocol.

The test of the hand-over showed a third case: if the last commit is lost too, the holder never read the head again.
Opening the disk on the sealed log, and leaving the rest to its checkpointer, failed the assertion that its head names that log.

**Cost.** One read of the head when a release finds its disk lost.

**Tests.** `suspension_whose_response_is_lost_succeeds_after_a_compaction`,
`handover_whose_response_is_lost_succeeds_after_a_takeover_and_an_edit`.
