# K244: without I/O statistics, a sleep missed a filesystem's late writes

**Found by** an independent test of the [flush of stacked devices](k39-writes-in-page-cache.md). With `queue/iostats` set to 0, a sleep succeeded while a
mapped file was being written.

**Cause.** Those writes show only in the device's count of written sectors, which the kernel then does not update.

**Fix.** The flush process enables the statistics for the removal, and disables them afterwards. If it may not, as in the packaged service, the sleep
of a device with a filesystem or a stacked device fails with `unflushed_writes`.

**Test.** `guests/sleep_misses_writes_without_iostats.py`.
