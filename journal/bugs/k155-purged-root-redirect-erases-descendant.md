# K155: GC erased a descendant of a disk whose damaged redirect was purged

An independent test of the fix for K131 found it. The redirect of an undeleted root disk and the head of its fork were damaged.
The redirect was purged and the fork restored. Once both disks were purged, GC deleted the data of the fork's own fork.

**Cause.** `has_ancestors` took the replacement tombstone at the parent's key for the parent's final tombstone, and released the pin.

**Fix.** Only a tombstone with the parent's id counts. The pin is still released with the last descendant.

**Rejected.** Refusing the purge. A damaged head without a pin may be the redirect of any root disk, so every unrelated damaged fork
would block it, and two names could block each other.

**Cost.** The descendants did not inherit the parent's packs until the fix of [K173](k173-purged-redirect-stops-erasure.md).

**Remainder.** Collectors of 0.3.0 have the bug. `fsck` could not reach the parent either: [K172](k172-fsck-misses-moved-parent.md).

**Tests.** `fencing/purge_of_damaged_root_redirect_erases_descendant.py`, and
`tombstone_keeps_its_pin_if_its_parent_key_has_a_replacement_tombstone`.
