# K554: a resize during a takeover was not announced, and a late announcement zeroed a mapped byte

**Found by** an independent test of re-attachment.

**Causes.** Two places stored a disk's size, and only the later one notified the export, if it still found a difference. The next process then announced the size with a
`FUSE_NOTIFY_STORE` of one zero byte, which is harmless only while no mapping has the last page. A crash between a resize and its announcement did the same.

**Fix.** One function changes the size, and always notifies. The announcement no longer stores anything: `fuse_notify_store` extends the size before it copies the data,
so the byte is passed at an invalid address. That also protects the files that 0.5.0 hands over with a missed announcement. It was run on Linux 6.1 and 7.3.

| Other option | Why not |
|---|---|
| Store the real last byte | The read can stall in an outage, and races with a write of that byte |
| Invalidate the page afterwards | A private mapping can copy the page in between |
| Let the daemon `stat` the file | A daemon that waits for its own request cannot be killed |

The check of a head's transitions called the predicate of the resize that it checked. It now states the rule by itself, and the resize requires an interrupted attachment.

**Cost.** None.

**Tests.** `resize_during_a_takeover_is_announced_on_every_path_of_the_reattachment` and `late_announcement_of_the_size_changes_no_mapped_byte`. Each fails without its fix.
