# K163: a forced wake during a hand-over lost the unflushed writes

**Found by** a review of the hand-over. It shows when an API request in flight delays the transfer; 88 wakes during undelayed upgrades did not hit it.

**Cause.** The successor refuses requests for its predecessor's log, so that the sender reads the head again. A forced wake took that
refusal for a holder that does not answer, and evicted it at once. The successor also held the probe of its store until all disks had arrived.

**Fix.** After that refusal, the wake waits for the disk to move, within the 1.5 s that a holder has, and then asks the successor. That answers the probe at once.

**Cost.** A forced wake during a stalled hand-over takes 1.5 s longer.

**Tests.** `forced_wake_during_a_handover_keeps_the_unflushed_writes` and `upgrade/forced_wake_during_handover_loses_writes.py`.
