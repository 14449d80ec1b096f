# K157: the purge of a damaged head destroys a retained disk with an unfinished undelete

An independent test of the fix for K130 pointed to it. An undelete crashed, and a new disk took its destination. The purge of
that disk's damaged head also reduced the intact retained disk to a redirect.

**Cause.** Only the head at the destination showed that the undelete had failed, until GC recorded that after its grace period.

**First fix.** A create, fork or import records the outcome in the previous incarnation of its name, which it has read anyway, with one
more PUT. That missed an older incarnation, another name, a second undelete and a crash of the creating host.

**Fix.** A replacement tombstone no longer decides an undelete. The source is reduced to a redirect only with proof that the disk has
moved: another head with its id and no destination, or a pack of a later epoch. Otherwise it stays soft-deleted with its destination, so
GC deletes nothing for it. Its purge or expiry makes it a redirect, which leaves the packs. A create also reads the 7 incarnations before the
previous one, and ends their undeletes to its key.

**Failed attempt.** An `undelete` cancelled the old one after it had read every head and found none that is damaged or has the id. That
lost flushed data ([K174 and K175](k174-cancelled-undelete.md)), so it now answers `conflict`.

**Cost.** One scan of all heads for each such source, in the purge and in the undelete. Up to 7 GETs beside the PUT that reuses a name.

**Third fix.** An undelete first writes a marker under its destination's key. A create, fork or import lists those markers beside the PUT
of its head, and records the outcome in each source, whatever its name. A marker is only a hint: the source's `destination` and the id
of the new head decide, as before. This costs a PUT for each undelete, and a LIST for each creation.

**Still open.** Whoever creates the head at the destination may not record the outcome: its host crashes too, it lists the markers just before
the undelete begins, it is another undelete, or either host runs 0.3.0. Once that head is damaged, the objects equal those of an
undelete that took effect and was then woken, whose cancellation is K174. The retained disk cannot be undeleted unless the head is
restored: `fencing/interrupted_create_blocks_retained_disk.py`. Its packs stay stored. Collectors of 0.3.0 cancel the undelete after the purge.

**Rejected.** Cancelling the undelete during the purge restores K130: the damaged head may have been the same disk, and the expiry
would then delete the packs of a live one. A refusal would block the name and still not make the retained disk usable.

**Tests.** `fencing/damaged_destination_blocks_retained_disk.py`,
`fencing/purge_of_damaged_head_destroys_retained_disk.py`, `fencing/purge_of_damaged_head_destroys_older_retained_disk.py`,
`purge_of_a_damaged_head_keeps_the_disk_whose_undelete_it_preempted`, `purge_of_a_damaged_head_keeps_a_retained_disk_of_another_name`,
`purge_of_a_damaged_head_keeps_an_older_disk_whose_undelete_it_preempted`,
`source_of_an_undelete_is_not_retained_once_its_destination_has_been_written` and
`undelete_with_an_unknown_outcome_never_gives_packs_a_second_owner`.

**Closed in 0.5.0** by [reservations](../reservations.md), which replace the fixes above.
