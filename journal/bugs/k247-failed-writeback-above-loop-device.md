# K247: a sleep hides a failed writeback above a loop device

An independent test of block devices found it. ext4 was on a loop device whose sparse backing file was on the disk's full filesystem.
The sleep's own writeback failed, and the sleep succeeded without that file's data.

**Cause.** `BLKFLSBUF` does not return the errors of the filesystem that it synchronizes.

**Fix.** Every filesystem above the device gets `syncfs`, which returns the superblock's writeback error. Its mount point is searched in the
daemon's mount namespace and then through `/proc/PID/root`, and identified by the open descriptor. The error is
[recorded](k249-repeated-sleep-hides-btrfs-writeback.md), since the kernel reports it once. If no mount point of a filesystem on a loop device can be opened,
the command fails. Directly on the device that is unnecessary for I/O errors, since the daemon itself sees a failed write. For other stacked devices, see
[K289](k289-private-volume-fails-sleep.md).

ext4's `syncfs` sends a flush request, which fails on an idle volume that also spans a sleeping disk. The
[rule for such a request](k241-volume-across-disks-blocks-sleep.md) therefore covers its `EIO` too. At first it discarded every error of any
filesystem, including the result of the check for a stopped one (`guests/sleep_hides_stopped_filesystem_across_disks.py`).

`fsopen` would reach a superblock without a path. It was rejected: after a concurrent unmount it would mount the volume anew.

**Limits.** Once another program's `syncfs` has received an error, no descriptor that is opened later reports it.

**Tests.** `guests/sleep_hides_failed_writeback_above_loop_device.py`, `guests/repeated_snapshot_hides_failed_writeback_in_container.py`
and `guests/service_cannot_check_hidden_filesystem.py`.
