# K322: a soft deletion succeeded but retained nothing

An independent test of the fix of [K296](k296-used-fork-keeps-pending-pin.md) found it. A `delete` of a fork with a pending pin had read the
head when that was lost. The parent was purged, and GC put a tombstone at the head's key. The `delete` succeeded, and `undelete` failed with `not_found`.

**Cause.** After a conflict, `edit_released_head` accepted any head that the edit would not change, without comparing the disk ids.

**Fix.** It accepts only a head of the same disk, or the tombstone of `--purge --damaged`, whose predecessor may have had any id. Otherwise the request
resolves the name again, which gives `not_found` for a tombstone of GC.

A search for the same mistake found it in `purge_head`: after a conflict, the purge of a retained disk continued with another retained disk that had
taken the key of its lost head. It now fails with `not_found`.

**Tests.** `fencing/delete_of_lost_head_succeeds.py`, `fails_a_soft_deletion_whose_head_is_lost_and_replaced_by_a_tombstone` and
`purge_by_id_keeps_another_disk_that_has_taken_the_key_of_a_lost_head`.
