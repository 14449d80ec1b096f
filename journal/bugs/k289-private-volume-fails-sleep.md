# K289: a volume with a root of mode 700 failed the service's snapshots and sleeps

**Found by** an independent test of the fix for [K247](k247-failed-writeback-above-loop-device.md). The ext4 on a device-mapper volume
was healthy.

**Cause.** Any filesystem on a stacked device failed the command if the daemon could not open a mount point for `syncfs`.

**Fix.** `BLKFLSBUF` writes the filesystem back without a mount point, and the daemon sees the writes that its own device fails. The command fails only if
a loop device is below the filesystem, as in K247, or if an ext4 has counted errors or warnings. ext4 logs a warning for each failed write
(`guests/service_hides_failed_writeback_of_private_ext4.py`).

**Open.** For another filesystem, a write that the device-mapper itself fails, as a full thin pool does, is not detected.
`guests/service_hides_failed_writeback_of_private_vfat.py` is expected to fail.

**Test.** `guests/service_with_private_volume.py`.
