# K536: an earlier version of one head aborted every host

**Found by** a design review. Each host that took over the log panicked, again after each restart.

**Cause.** Recovery raised the generation of a head and kept `is_quiesced`, and the check of transitions panicked. A head from an
earlier epoch reached another assertion when its holder re-attached.

**Fix.** Recovery and interim checkpoints clear the flag. An illegal transition of a head or descriptor, or a broken invariant,
refuses the swap with `damaged`; only the simulator and tests still panic, through `Environment::report_violation`. A holder
closes a disk whose head is from an earlier epoch or size. The remaining assertions of the transitions were read: each caller
checks the same version first.

**Cost.** None.

**Test.** `takeover_recovers_the_flushes_after_a_restored_quiesced_head`,
`holder_closes_only_the_disk_whose_head_is_from_an_earlier_epoch` and `illegal_transition_fails_only_its_disk`, seen to fail
without the fix.
