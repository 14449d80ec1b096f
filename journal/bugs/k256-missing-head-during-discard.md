# K256: a discard released a disk whose head was missing

Found by a review of [K237](k237-abandoned-log-of-missing-head.md), since a request abandons a log in the same way. A host with two disks
crashed, its log was lost, and one head was missing while `accept-checkpoint` discarded the other disk's flushes. Once that head was restored, its
disk woke without its flushes, and `fsck` was clean.

**Cause.** An abandonment lists the heads that it finds as damaged, and a `Recovered` descriptor released every other head.

**Fix.** The descriptor has `is_abandoned`, and then releases no head. The wake of an unlisted disk fails as `damaged` until
`accept-checkpoint`, a restore or a purge, and `fsck` reports it.

**Failed attempt.** Replaying the log for such a disk, in case the log was restored too. In a test, the replay succeeded without the
disk's record. Nothing keeps the log for an unlisted disk, and no end covers the last slot of a mirrored lane, so a log that was cleaned up can look complete.

**Cost.** A wake that was in flight on the log's host during the abandonment can leave a head that needs `accept-checkpoint`, which loses nothing.

**Limit.** Hosts of 0.3.0 and earlier neither write nor read the field.

**Tests.** `leads/discard_releases_missing_head.py` and `head_that_was_missing_during_a_discard_is_damaged`.
