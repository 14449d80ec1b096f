# K526: a damaged record, schedule or replica was never repaired

**Found by** an independent test of backups. Each failed every later pass, and a record also the restores of other disks with its name.

**Cause.** Nothing replaced an unreadable object, and a refused purge failed the job.

**Fix.** A record is rebuilt from its replicas' snapshots, in memory for a restore. The schedule, settings and clock are replaced. Damage needs two reads of one version. A replica that cannot be purged stays in the record.

**Cost.** One GET of the marker in the first job of a disk.

**Test.** `reports_and_rebuilds_a_lost_or_damaged_record`, `replaces_a_damaged_schedule_clock_or_settings`, `a_damaged_replica_with_a_fork_fails_no_pass`. Seen to fail with the fix disabled.
