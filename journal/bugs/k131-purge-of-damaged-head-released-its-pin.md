# K131: the purge of a damaged head missed disks that needed its data

A review found the first case, and an independent test of the fix for K119 the others.

| Missed disk | Test | Script in `fencing/` |
|---|---|---|
| The destination of an undelete, created after the purge of its source | `purge_of_a_damaged_source_keeps_the_data_of_a_stalled_undelete` | |
| The damaged destination of a damaged redirect | `purge_of_a_damaged_redirect_keeps_the_data_of_its_damaged_destination` | `purge_of_damaged_redirect_erases_undeleted_disk.py` |
| A fork whose head was restored between the two scans | `purge_is_refused_for_a_fork_whose_head_is_restored_meanwhile` | `purge_of_damaged_head_misses_restored_fork.py` |
| The damaged fork of a disk without a parent | `damaged_head_without_a_parent_is_not_purged_before_its_damaged_forks` | `purge_of_damaged_root_ignores_damaged_fork.py` |

In the first three, GC deleted the disk's data. In the last, `fsck` reported its packs as belonging to no head.

**Cause.** The tombstone let GC release the pin, so safety rested on a scan, which cannot see an unreadable or future head.

**Fix.** The purge keeps the pin, by making it name a new redirect with the owner's id. GC is unchanged. `fsck` reports the pin
once every head is readable and none has that id. An undelete whose source was purged returns the disk that it created. The purge
scans damaged forks before intact ones, and takes a damaged head without a pin for the parent of any damaged fork whose parent is unknown.

**Rejected.** The undelete could rewrite the pin afterwards, but GC may have deleted the data by then.

**Cost.** The parent's snapshot stays stored until the operator deletes the pin. Each such purge leaves one more permanent head.
`fsck` lists all pins.
