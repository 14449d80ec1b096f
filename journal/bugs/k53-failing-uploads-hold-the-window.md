# K53: one disk's failing uploads held the window

**Found by** independent tests of the stores and of takeover. While the store failed the packs of one disk, other disks' large
flushes, sleeps and takeovers hung.

**Cause.** An upload kept its part of the window through all its retries, which never end.

**Fix.** It gives that up after each failure, and queues again behind the other disks. A throttled upload keeps it for four retries,
since the window also limits the load on a store that is throttling.

**Cost.** A retry can wait behind other disks' uploads.

**The same in a takeover.** Its failing packs kept their memory. Once they filled the quarter of `--memory-limit` for decompressed
records, the log's other disks and that host's other takeovers waited.

| Option | Why not |
|---|---|
| Half of the pool for each takeover | Two failing takeovers fill it, and the log's other disks still wait |
| Move failing packs out of the pool | The host would exceed its limit by up to the whole log |
| Fail the disk, and repack it later | After an outage of the store, all disks of a log would be streamed, two at a time |
| **Drop the packs, and encode them again under the same ids** | Change sets and runs that name them stay valid, so nothing else waits or repeats |

A group's packs are dropped if a pack of their disk fails persistently while the pool is exhausted. A pack of one block then tests the
store. Once that is stored, the group's records are read again, and the result must have the same hash. Otherwise, or if the records
are gone, the head is not swapped. Uploads now also end with their takeover's attempt; they used to outlive it.

That costs a second read of those records, a second upload of the group's packs that were stored already, and one small pack of garbage
for each group. For PUTs that hang instead of failing, see [K192](k192-hung-packs-hold-the-takeover-memory.md).

**Tests.** `failing_packs_of_one_disk_block_no_upload_of_another`,
`failing_packs_of_one_disk_block_neither_its_log_nor_another_takeover`,
`disk_whose_dropped_packs_cannot_be_encoded_again_is_not_released` and `takeover/failing_packs_exhaust_takeover_memory.py`.
