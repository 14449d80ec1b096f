# K523: points expired only after a complete job

**Found by** an independent test of backups. A busy disk's points never expired, and a backup stopped for good at 10,000 snapshots of its replica.

**Cause.** Expiry ran only at the end of a transfer, and nothing handled the limit.

**Fix.** Every job expires points, and spares what its transfer has copied. A full replica is followed by a new one.

**Cost.** A full copy of the disk at the limit.

**Test.** `points_expire_while_a_transfer_keeps_failing`, `continues_in_a_new_replica_at_the_limit_of_snapshots`. Seen to fail with the fix disabled.
