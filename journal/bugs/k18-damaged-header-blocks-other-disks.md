# K18: one damaged commit header blocked every disk of its host

**Found by** an independent test of the documented caveats. One flipped bit in the header of a busy disk's commit object kept an
idle disk of the same crashed host from waking.

**Cause.** Only the header said whose records an object has. A record's checksum covers its id, but the record does not store it.
Without the header, any disk may have its last flush there, and releasing one could lose that flush silently.

| Option | Result |
|---|---|
| Skip the object if its records all match copies in other slots | Under load some records have no copy, or only truncated ones, and matching tries every id of equal length |
| Search for the one flipped bit that restores the checksum | It repairs no other damage |
| A new version of the header | Release 0.3.0 would refuse the log, and offer to discard it ([K117](k117-old-host-discards-new-log.md)) |
| **Repeat the header after the records** | Release 0.3.0 reads a prefix for the header, and for the records only the ranges that it lists, so it never sees the copy |

**Fix.** A commit object in the main bucket ends with a copy of its header and the size of that copy. A reader that has confirmed the
damage of a header reads the whole object, and uses the copy if the sizes add up. `fsck --verify-data` reports damage to either. The
version stays 3. Log stores get no trailer, because each of the three has the object, and a takeover does without any one.

**Cost.** The header's size again, about 16 to 45 bytes for each record, in each commit to the main bucket. `fsck --verify-data` sends
one more GET for each slot.

**What still blocks every disk.** An object that is missing or has both copies damaged, a damaged seal, and a damaged header that an
earlier release wrote or reads. Nothing else says which disks have a flush in a lane's last object, so no disk can be released safely.

**Tests.** `recovers_every_disk_from_the_trailers_of_damaged_commit_headers`,
`damaged_header_blocks_wakes_if_the_trailer_is_damaged_absent_or_displaced`,
`fsck_reports_a_damaged_header_or_trailer_and_accepts_a_commit_without_a_trailer` and `caveats/damaged_header_blocks_other_disks.py`.
Tests that need an unreadable header now damage both copies, and those that damage a record no longer count from the object's end.
