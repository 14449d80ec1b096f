# K249: a repeated sleep hides the failed writeback of a btrfs

An independent test of block devices found it. A raid0 btrfs across two disks was written after one had slept. The other's sleep
failed once with EIO, and its repetition succeeded without the file.

**Cause.** The kernel reports the error once, and that failure does not end the attachment, unlike one of a stacked device
([K242](k242-read-only-flag-drops-loop-writes.md)).

**Fix.** The process that receives an error records it in `/dev/wakedisk/ID.error`, for every attachment below the filesystem or volume. Each
later flush of those attachments fails, so a snapshot fails and a sleep needs `--discard-unflushed`. A lock for each shared volume keeps
another disk's process from flushing it between the error and its record. A lock file that a daemon of another user has left is replaced
(`guests/lock_file_of_root_blocks_service.py`).

Ending the attachment would not have been enough: with three members, the error went to one disk, and the other's sleep succeeded.

**Tests.** `guests/repeated_sleep_hides_failed_btrfs_writeback.py` and `guests/writeback_error_reaches_only_one_disk.py`.
