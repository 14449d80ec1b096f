# K96: a stale spill hid flushed writes

**Found by** an independent test of a lead from reading `checkpointer/interim.rs`.

**Symptom.** Blocks that a guest had overwritten and flushed read as their older content, on the holder and on every later
host. `fsck` was clean.

**Cause.** Reads put the spilled runs on top of the checkpointed manifest, and only a swap of the head releases a spill. An
interim checkpoint that included a committed spill therefore left the spill above its own, newer run, and the next checkpoint
published that order.

Normally a spill's generation is in no log, which forbids an interim checkpoint. That test compares generations, and it fails
in one history: an edit of the head publishes the spill, its response is lost, a takeover changes the head, and the edit
expires after the re-attachment. The head then has the generation, while the holder still has the spill.

**Fix.** `write_checkpoint` asks the checkpoint itself: one that has a spill always swaps the head. It costs nothing, since
such a checkpoint did so in every other history.

**Test.** `rules::interim::spill_that_survives_a_reattachment_does_not_hide_later_writes` fails without the fix with "block 0
of disk differs". `leads/stale_spill_hides_flushed_writes.py` shows the bug on real processes, but not in every run.
