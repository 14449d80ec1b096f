# K291: an unrelated loop device's error was recorded for a disk

**Found by** an independent test of the fix for [K243](k243-loop-device-not-found.md). A loop device on an overlay above a full tmpfs
failed the disk's snapshots and sleeps, even after it was detached.

**Cause.** Every loop device with an unknown backing device counted as above each disk with a filesystem of the host. Its error was
therefore recorded for each.

**Fix.** That of [K288](k288-unrelated-loop-device-fails-sleep.md).

**Test.** `guests/unrelated_writeback_error_outlasts_loop_device.py`.
