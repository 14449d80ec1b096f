# K515: a disk was current without its replica, keys or completed writes

**Found by** independent tests of backups and tenants. `backup run` succeeded, and the restore failed or lacked a write.

**Cause.** A pass compared only the source's fingerprint with the record, and trusted `content_version` despite `may_lack_writes`.

**Fix.** A pass also lists the replicas, compares their `snapshots_version` with the record's, and lists the tenants. One with the source's own keys is unusable. An interrupted disk is snapshotted like an awake one, and its point is marked. Hosts with `backup-source` refuse to delete a replica or its snapshots, and `backup status NAME` checks that they exist.

**Cost.** One listing of the replicas per pass, which reads the heads that have changed or exceed the cache of 100,000. One job per pass for each interrupted disk, and one for every disk after the upgrade.

**Test.** `refuses_to_delete_a_replica_and_replaces_one_that_is_gone`, `a_disk_whose_keys_the_target_lacks_is_behind`, `marks_the_point_of_an_interrupted_disk_until_it_has_every_write`. Seen to fail with the fix disabled.
