# K237: a watcher abandoned the log of a disk whose head was missing

An independent test of the fix of [K235](k235-lost-log-without-disks.md) found it; no release had it. After a crash, a disk's head
and the log's commit objects were absent for 45 s, and then restored. The wake succeeded without three flushes, and `fsck` was clean.

**Cause.** Only the readable commits and the checkpoint table named a missing head, so the log seemed to hold no disk.

**Fix.** K235's first fix was reverted. The second abandons a log only if a complete copy of it names its disks.

**Test.** `leads/abandoned_log_loses_flush_of_missing_head.py`, which fails on feca4a1.
