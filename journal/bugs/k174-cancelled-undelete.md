# K174 and K175: the cancellation of an undelete that had taken effect lost data

Found by an independent test of the fix for [K157](k157-purge-destroys-retained-disk.md), before its release. A host crashed in an undelete
after it had created the new head. That head was used, damaged and purged, and the disk was undeleted again. GC then deleted its flushed
writes (K174), or had already deleted its older packs (K175). Reads failed with EIO.

**Cause.** The second undelete cancelled the first if it found no head or later pack with the disk id. But a wake, a restore or a purge
leaves neither. The disk then reused epochs that a collector or the holder of the lost head treated as its own.

**Fix.** An undelete with an unknown outcome is never cancelled. The disk stays retained, and `undelete` answers `conflict`. That error
names no other disk, whereas the earlier one named any damaged head, also to a token with a prefix.

**Rejected.** A far higher epoch and a check that the packs exist: a delayed collector of a restored or purged head still deletes them
afterwards. A refusal of the purge blocks the name, and does not make the retained disk usable either.

**Cost.** Part of K157 is open again.

**Tests.** `undelete_that_took_effect_is_not_cancelled_although_its_destination_left_no_pack`, and in `fencing/`:
`delayed_collector_erases_writes_after_cancelled_undelete.py`, `former_holder_erases_writes_after_cancelled_undelete.py`,
`cancelled_undelete_returns_disk_without_packs.py` and `undelete_conflict_names_foreign_disk.py`.
