# K241: a volume across two block devices kept the second from sleeping

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md), which had introduced it. After one disk slept, every
`sleep` and `drain` of the other failed with EIO, also with `--discard-unflushed`.

**Cause.** `fsync` of the volume sends a flush request to every device below it, including the removed one.

**Fix.** The flush of a stacked device now has two steps, and a failure of either no longer skips the devices below.

- If the writeback of its cache fails, the attachment ends as in a crash. The kernel reports that error once, so a later sleep would succeed.
- If only its flush request fails, that is harmless when it has had no write since its last successful one. The flush processes of all disks
  record that count in `/dev/wakedisk/NAME.flushed`. Otherwise a snapshot fails with the disk awake, and a sleep removes the device and
  fails with `unflushed_writes`.

Omitting the flush request was rejected: a thin pool or a cache target commits its metadata only then.

The first attempt trusted the count only if `queue/iostats` was 1, so every such sleep still needed `--discard-unflushed`. The device-mapper
of Linux 6.1 shows 0 there and counts anyway. The count is now trusted if the failed flush request was itself counted.

**Tests.** `page_cache_of_a_volume_across_disks_fails_a_sleep_only_after_a_write` and `guests/volume_across_disks_blocks_sleep.py`.
