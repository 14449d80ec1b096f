# K266: a successor that failed to start was killed before it logged the cause

**Found by** a test of [K128](k128-forced-wake-during-upgrade.md). `upgrade` failed with "its log says why", and the log had no such line.

**Cause.** The successor closes its control connection as its error propagates. The predecessor then killed it at once.

**Fix.** The predecessor first waits up to 5 s for its exit.

**Test.** `upgrade/forced_wake_during_move_to_loopback_exposes_disk.py` requires the cause in the log.
