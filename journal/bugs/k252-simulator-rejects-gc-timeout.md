# K252: the simulator rejected a correct report of GC

**Found by** seed 60021748 of the simulator: `GC failed: ["disk disk-2: its head was not swapped within 20s"]`.

**Cause.** The checker was wrong. The host lost every response for packs from 37 s to 57 s, which stalled the disk's checkpoint. A
requested pass waits 20 s for that checkpoint, and then reports that it has skipped the disk's snapshots, as
`requested_pass_does_not_wait_for_a_stalled_checkpoint` requires. The checker accepted no error at all.

**Fix.** A pass that starts while faults are injected may report this one error, if its host was paused during the pass, or had a
store request in flight that a fault failed or delayed. Every other pass, including those of the final check,
must report none, and a checkpoint that stays stalled fails the check of progress.

The first version accepted the error throughout the fault phase, which is when the simulator requests these passes. An independent review
found that it would thus hide a checkpoint that stalls without a fault. The checker still does not ask whether the fault lasted long enough.

**Tests.** `accepts_only_the_timeout_of_a_head_swap_and_only_during_faults` and
`rejects_the_timeout_of_a_head_swap_unless_a_fault_affects_the_host_during_the_pass`.
