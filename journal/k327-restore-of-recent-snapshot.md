# K327: the rollback guard missed the restore of a very recent snapshot

**Found by** an independent test of the fix of [K275](k275-delete-in-restored-bucket.md). MinIO's directory was copied, a disk was purged, and MinIO crashed during the DELETE of
its packs, 0.1 s after the copy. The copy was restored while the host ran. The retried DELETE removed the restored disk's pack, and reads failed with EIO.

**Cause.** The guard detected a restore by the host's descriptor, and the restored one equalled the last heartbeat. With a copy that was 1.3 s old and a paused host,
a peer's takeover raised the restored `swap_count` to the host's.

**Fix.** The guard keeps the heads that the process has written or read during its last 10 heartbeats, at most 64 versions of each kind. The check that follows
a failed request or a gap in the heartbeats reads them again. A lower `swap_count`, or the same one with another nonce, shows a rollback. So does a descriptor
with lower floors or ends than the process wrote, since a takeover changes neither. A head that is missing, damaged or unreadable for 2 s is skipped, so it blocks no delete.

**Cost.** While requests fail and deletes are pending, at most 128 GETs twice a second, and a delay of each DELETE by up to 0.5 s, or by some seconds if a head is unreadable.

| Rejected | Reason |
|---|---|
| Send a DELETE only after a later heartbeat | If the store stops before that heartbeat, it succeeds in the restored bucket, which has the same descriptor |
| Drop the pending deletes after each outage | Collections and inventories that decided before the outage request further ones |
| Fail the check while a head is unreadable | One such head would block all deletes without any restore, as in [K312](k312-failing-reads-block-deletes.md) |

**Limits.** These need a snapshot that the descriptor does not reveal. `leads/unreadable_heads_hide_restore.py` shows the first. The second follows from the code, and was not reproduced.

- The check cannot read the heads that differ. The host then sees the same responses in two histories: a purge, an outage and a failing read of the head; or a purge, an outage
  with a restore and that failing read. Only blocking the deletes of the first would protect the second.
- Before the check, each such head is swapped beyond the remembered `swap_count`, or is evicted by 64 later versions. A head names no earlier version, so a descendant of the restored one looks
  like a descendant of the remembered one.

**Tests.** `restored_bucket.rs`, `leads/restore_of_recent_snapshot_deletes_packs.py` and `leads/takeover_hides_restore_of_recent_snapshot.py`.
