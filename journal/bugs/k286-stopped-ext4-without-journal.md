# K286: a sleep hid the writes of a stopped ext4 without a journal

**Found by** an independent test of the fix for [K260](k260-stopped-filesystem-hidden-by-sleep.md). The sleep succeeded without a file.

**Cause.** On Linux 6.1 the filesystem stays writable in the mount table, and the checkpoint fails with another error than `EIO`, which was accepted.

**Fix.** An ext4 with `errors=remount-ro` and a nonzero `errors_count` counts as stopped unless a checkpoint succeeds.

**Cost.** Without a journal, the errors of an earlier mount also fail snapshots and sleeps, until `e2fsck` clears them.

**Test.** `guests/sleep_hides_stopped_ext4_without_journal.py`.
