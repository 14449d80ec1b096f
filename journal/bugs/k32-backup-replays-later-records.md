# K32: a backup replayed the original's later records

An independent test of the log stores took over a host in an atomic copy of the main bucket. The wake succeeded, and 48
MiB that the backup had before gave I/O errors. After a resize in the original, the disk instead had hidden blocks
beyond its size.

**Cause.** A copy shares the log stores, so it finds records from after the copy. The takeover published them without
checking that they fit its own bucket.

**Fix.** For a log with log stores, the merged changes must lie within the head's size, and each pack of the holder that
they name must exist. Otherwise the disk is damaged and keeps its head, so `accept-checkpoint` gives the backup's
checkpoint. A failure counts only if the head is unchanged afterwards, because a live holder may have resized the disk
or replaced the packs.

Replaying only the records that fit was rejected: in the original, a lost pack looks the same, and flushes would vanish
without an error.

**Cost.** With log stores, one round of one-byte GETs for a disk whose records name packs.

**Test.** `takeover_in_a_backup_refuses_records_that_need_later_objects`.
