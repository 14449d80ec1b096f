# K260: a sleep hid the writes of a filesystem that an error had stopped

**Found by** a review of the fix for [K247](k247-failed-writeback-above-loop-device.md). An error stopped the host's ext4 with `errors=remount-ro`
before it had written a file back. The sleep succeeded without that file.

**Cause.** A stopped filesystem keeps its dirty pages and sends no write that could fail. `syncfs` skips a read-only superblock.

**Fix.** A read-only filesystem also gets `fsync` of its mount point, which returns `EROFS` after an abort.

That first attempt did not detect it on Debian's Linux 6.1, whose ext4 no longer marks the superblock read-only, and returns 0 from both calls.
An ext4 with a nonzero `errors_count` therefore gets `EXT4_IOC_CHECKPOINT`, which fails once the journal is aborted. The count alone would
not do, since it includes the errors of earlier mounts. A probe that starts a transaction would wait for a frozen filesystem.

**Limits.** If the daemon can open no mount point of a filesystem directly on the device, it detects this only for a writable ext4, by that count.
On that kernel it does not detect a stopped ext4 that has no journal.

**Tests.** `guests/sleep_hides_filesystem_stopped_by_error.py` and `guests/healthy_filesystems_allow_sleep.py`.
