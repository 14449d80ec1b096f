# K807: GC deletes a compaction's packs while the head is rolled back to before it

Open. An independent test of GC's fixes found it. The previous version of a compacted, sleeping disk's head was put back. GC deleted the only copy of the compacted data, so the
newest head no longer opened either.

**Cause.** `is_pack_of_later_version` exempts the maintenance packs of the next epoch, which then count as orphans.

**Test.** `tests/reproductions/k807_rollback_deletes_compacted_packs.py`.
