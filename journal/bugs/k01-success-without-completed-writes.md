# K1: sleep, drain, snapshots, forks and exports succeeded without completed writes

It was a documented caveat. Independent tests showed it with a holder that was paused for a few seconds.

**Cause.** That of [K28](k28-other-disks-count-as-asleep.md): a head that a takeover had released counted as asleep.

**Fix.** If the former holder cannot re-attach the disk, these commands fail with `unflushed_writes`. So does `resize`,
which would end the attachment and so hide the loss from them. A wake, or `sleep` or `drain` with `--discard-unflushed`,
accepts the last flush. `drain` also finds the disks of its host's crashed process that were already recovered.

**Cost.** After a crash these commands fail until the loss is accepted, even if the guest had flushed everything: the
store cannot show that.

**Tests.** `requests_that_need_the_writes_of_a_paused_holder_fail_until_it_returns` and
`drain_after_a_crash_needs_discard_unflushed`. The simulator and the fault campaign no longer excuse a snapshot during a
takeover, and in the simulator a plain sleep no longer excuses the end of an interrupted attachment.
