# K294: GC keeps the pin of a fork that an earlier release did not finish

Found by an independent test of the fix of [K171](k171-lost-head-releases-pin.md). A host of 0.3.0 was stopped between the PUTs of a
fork's pin and head. The parent's packs then stayed after the purge of all disks, and `fsck` exited with 1.

**Cause.** Since that fix, GC releases a pin without a head of its owner only if it is pending. Earlier releases write no such state.

**Open.** Two histories leave the same objects. In one, 0.3.0 writes the pin and stops. In the other, it writes the pin and the head,
acknowledges the fork, and the head is lost before the fork has a pack. A later disk of that name changes neither. A release of the pin
is right in the first history, and deletes the data of a restorable disk in the second, so GC keeps it.

**Change.** A completed pin now has its own field, so `fsck` recognizes the pin of an earlier release, and names both causes. The operator
deletes that pin and runs `gc`.

**Rejected.** GC completes each such pin whose head it reads, and releases the others. That brings K170 and K171 back for every
existing fork until GC has read its pin, which it does only for a deleted or compacted snapshot or a purged parent.

**Tests.** `fencing/old_fork_keeps_purged_data.py` shows the leak, and `keeps_and_reports_the_unmarked_pin_of_a_lost_head` the second history.

**Closed in 0.5.0** by [reservations](../reservations.md), which replace the fixes above.
