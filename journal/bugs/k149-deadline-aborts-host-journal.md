# K149: a sleep succeeded after a request deadline had aborted the host's ext4 journal

**Found by** an independent test of the [fix of K30](k30-dropped-page-cache.md).

**Cause.** Only a block device's writes were exempt from `--request-deadline`. A failed flush made a filesystem that the host had
mounted drop its transaction, and the next sleep saw no error.

**Fix.** Flushes, zeroing and reads are exempt too; a filesystem reads metadata during writeback. Failed zeroing ends the attachment,
as a failed write does. Ending the attachment at each deadline was rejected: a short outage would end every guest.

**Cost.** The setting has no effect on block devices, whose requests stall through an outage.

**Tests.** `page_cache_of_a_mounted_ext4_survives_an_outage_beyond_the_request_deadline` and
`guests/repeated_sleep_hides_aborted_journal.py`.
