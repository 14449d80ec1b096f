# K260: a sleep hid the writes of a filesystem that an error had stopped

**Found by** a review of the fix for [K247](k247-failed-writeback-above-loop-device.md). An error stopped the host's ext4 with `errors=remount-ro`
before it had written a file back. The sleep succeeded without that file.

**Cause.** A stopped filesystem keeps its dirty pages and sends no write that could fail. `syncfs` skips a read-only superblock.

**Fix.** A read-only filesystem also gets `fsync` of its mount point, which returns `EROFS` after an abort.

That first attempt did not detect it on Debian's Linux 6.1, whose ext4 no longer marks the superblock read-only, and returns 0 from both calls.
An ext4 with a nonzero `errors_count` therefore gets `EXT4_IOC_CHECKPOINT`, which fails once the journal is aborted. The count alone would
not do, since it includes the errors of earlier mounts. A probe that starts a transaction would wait for a frozen filesystem.

[K285](k285-error-during-writeback-hidden.md), [K286](k286-stopped-ext4-without-journal.md) and [K287](k287-stopped-vfat.md) were gaps of this fix.

**Open.** Linux 6.1 has no general query for a stopped filesystem. The dirty page count of a device is only in debugfs, and includes concurrent writes.
These scripts are expected to fail:

- `guests/sleep_hides_error_that_syncfs_received.py`: the kernel reports a writeback error only once.
- `guests/sleep_hides_earlier_failed_allocation.py`: `errors_count` does not tell an error that discarded pages from a harmless one.
- `guests/sleep_hides_stopped_vfat_with_other_mounts.py`: with a read-only mount, the mount table is that of a deliberate remount. A filesystem that only
  another namespace has is not found unless sysfs lists it or its device is stacked.

**Tests.** `guests/sleep_hides_filesystem_stopped_by_error.py` and `guests/healthy_filesystems_allow_sleep.py`.
