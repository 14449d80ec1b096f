# K167: a sleep whose second flush failed ended the guest

**Found by** a review of the [flush that closes a block device](k39-writes-in-page-cache.md). If that flush failed, as when the daemon could not
start its process or open the device's node, the attachment ended as in a crash, and the writes since the first flush were lost.

**Cause.** `Export::close` cannot fail, because it also serves disks that are lost or cannot be suspended.

**Fix.** A sleep or drain that cannot close the page cache makes the device writable again and fails, as after a failure of its first flush.

**Cost.** Writes fail while the device is read-only. If it cannot be made writable, that is logged, and a later sleep still saves every write.

**Tests.** `sleep_whose_second_page_cache_flush_fails_leaves_the_disk_awake` and `guests/failed_second_flush_ends_guest.py`.
