# K247: a sleep hides a failed writeback above a loop device

An independent test of block devices found it. ext4 was on a loop device whose sparse backing file was on the disk's full filesystem.
The sleep's own writeback failed, and the sleep succeeded without that file's data.

**Cause.** `BLKFLSBUF` does not return the errors of the filesystem that it synchronizes.

**Still open.** No fix has been attempted yet. `syncfs` on a mount of each stacked device would report them.

**Test.** `guests/sleep_hides_failed_writeback_above_loop_device.py` is an expected failure.
