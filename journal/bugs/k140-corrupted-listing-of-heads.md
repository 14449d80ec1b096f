# K140: a corrupted listing of heads lost another disk's flushes

**Found by** an independent test of the repair commands. A crashed host's log stores were unreachable, and the operator purged one of
its disks. One bit of a second disk's key was flipped in one LIST. That disk later woke without 10 of 10 flushes, and `fsck` was clean.

**Cause.** An abandoned log names the disks that still need it, and any other head counts as released. That list came from one
listing. The search after [K34](k34-corrupted-listing-of-pins.md) had looked at deletions, and missed this conclusion from an absence.

**Fix.** The heads are listed with `list_confirmed_page`. A GET also checks each key without a tombstone's marker, which exposes a
corruption that both listings share. If it persists, the command fails and the log stays as it was.

**Second attempt.** An independent test of the fix flipped a bit of a listed size instead, and 34 bytes mark a final tombstone of format 1.
This listing now ignores sizes.

**Cost.** Abandoning a log takes two LISTs per page, and two GETs instead of one per head.

**Tests.** `corrupted_listing_of_heads_keeps_the_flushes_in_an_abandoned_log`, and `fencing/corrupted_head_{listing,size}_loses_flushes.py`.
