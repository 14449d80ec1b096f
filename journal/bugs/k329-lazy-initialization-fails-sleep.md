# K329: a filesystem's background writes fail a sleep

**Found by** CI, where `page_cache_of_a_mounted_partition_survives_a_sleep` failed once. It takes no fault: `mke2fs`, `mount`, one write and
`sleep` gave `unflushed_writes` and "nbd0p1 was written during its removal", although no write of the user was missing.

**Cause.** The kernel thread `ext4lazyinit` starts within 5 s of a mount, and opens a journal transaction for each inode table that it
zeroes. If it does so after the last flush, the check that follows the removal commits that transaction to a device that is gone. The check cannot
tell it from a user's transaction. On the device itself the thread ends at its first write after the read-only flag is set, so the failure is rare.
On a stacked device, which gets no such flag, it continues.

**Fix.** Before its last flushes, a sleep reconfigures each writable ext4 with `noinit_itable`. The kernel waits for the thread's current
step and cancels the rest, including the prefetch of block bitmaps. The next mount continues the work. No check has changed, and an error of the
reconfiguration is ignored, since those checks still see every write. If the sleep is refused after that point, the option stays until a remount.

**Rejected,** by reasoning and not by a test: `FIFREEZE`, which would stop the background writes of every filesystem. A freeze outlasts its process, so a
SIGKILL of the service would leave the filesystem's writers blocked until an operator thaws it, and the next process could not tell that freeze from the
operator's own. A frozen filesystem also blocks the flush of a loop device above it, and the thaw itself writes to the removed device.

**Open.** The same false failure remains for other background writers, such as the log worker of XFS, which writes at intervals of 30 s until the log
is idle, and for an ext4 that has `mmp` (an independent test showed that), recorded errors or no mount point that the daemon can open. It loses no write of a user.

The fix caused [K376](k376-sleep-undoes-read-only-remount.md).

**Tests.** `lazy_initialization_of_an_ext4_does_not_fail_a_sleep` and `guests/lazy_initialization_fails_sleep.py`.
`guests/xfs_log_worker_fails_sleep.py` is expected to fail.
