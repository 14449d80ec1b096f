# K130: the purge of a damaged head reactivated the source of an unfinished undelete

A review of the fix for K58 pointed to it. A host crashed after creating the destination of an undelete, and the disk then moved
to a third name. Once the damaged middle head was purged, a purge of the first name deleted the packs of the live disk.

**Cause.** The head at the destination decides an undelete by its id. The purge gave it a new id, which reversed the decision.

**Fix.** The purge refuses while a soft-deleted head of another name has the damaged head as its destination. `--damaged` on that
name reduces the source to a redirect, which deletes no pack. That is not automatic, since the destination may be an unrelated disk.

The purge cannot see a source that is damaged too and restored later. Its tombstone therefore has a reserved id prefix, and an
undelete with that destination ends as a redirect.

[K157](k157-purge-destroys-retained-disk.md) later limited both to a disk that is known to have moved.

**Cost.** A second command in that state.

**Remainder.** Hosts of 0.3.0 do not know the prefix, and cancel the undelete of such a restored source.

**Tests.** `fencing/purge_of_damaged_destination_erases_live_disk.py`, and
`purge_of_a_damaged_destination_does_not_reactivate_the_source_of_an_undelete`.
