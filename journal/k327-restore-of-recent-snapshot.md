# K327: the rollback guard misses the restore of a very recent snapshot

Open. An independent test of the fix of [K275](k275-delete-in-restored-bucket.md) found it. MinIO's directory was copied, a disk was purged, and MinIO crashed during the DELETE of
its packs, 0.1 s after the copy. The copy was restored while the host ran. The retried DELETE removed the restored disk's pack, and reads failed with EIO.

**Cause.** The guard detects a restore by the host's descriptor, and the restored one equals the last heartbeat. With a copy that is 1.3 s old and a paused host,
a peer's takeover raises the restored `swap_count` to the host's, and the guard accepts the missing marker of a recovered log.

**Lead.** Send a DELETE only after a heartbeat has succeeded that was sent after the deletion was decided. If the host's log was recovered while requests failed,
read the head that justifies the DELETE again.

**Test.** `leads/restore_of_recent_snapshot_deletes_packs.py` covers the first case.
