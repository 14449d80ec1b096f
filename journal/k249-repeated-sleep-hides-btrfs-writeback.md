# K249: a repeated sleep hides the failed writeback of a btrfs

An independent test of block devices found it. A raid0 btrfs across two disks was written after one had slept. The other's sleep
failed once with EIO, and its repetition succeeded without the file.

**Cause.** The kernel reports the error once, and that failure does not end the attachment, unlike one of a stacked device
([K242](k242-read-only-flag-drops-loop-writes.md)).

**Still open.** No fix has been attempted yet.

**Test.** `guests/repeated_sleep_hides_failed_btrfs_writeback.py` is an expected failure.
