# K327: the rollback guard missed the restore of a very recent snapshot

**Found by** an independent test of the fix of [K275](k275-delete-in-restored-bucket.md). MinIO's directory was copied, a disk was purged, and MinIO crashed during the DELETE of
its packs, 0.1 s after the copy. The copy was restored while the host ran. The retried DELETE removed the restored disk's pack, and reads failed with EIO.

**Cause.** The guard detected a restore by the host's descriptor, and the restored one equalled the last heartbeat. With a copy that was 1.3 s old and a paused host,
a peer's takeover raised the restored `swap_count` to the host's.

**Fix.** The guard keeps the heads that the process has written or read during its last 10 heartbeats, at most 64 versions of each kind. The check that follows
a failed request or a gap in the heartbeats reads them again. A lower `swap_count`, or the same one with another nonce, shows a rollback. So does a descriptor
with lower floors or ends than the process wrote, since a takeover changes neither. A head that is missing, damaged or unreadable for 2 s is skipped, so it blocks no delete.

**A scan evicted the evidence.** An independent test of that fix let a peer purge a disk, and the host's `gc` read 100 other heads while the DELETE was in flight. They evicted the
tombstone from the 64 reads, and the restored disk lost its pack in 4 of 4 runs. The guard now also keeps the id, `swap_count` and nonce of the newest version of each head, for at
least its last 32,768 reads and writes, in at most 65,536 entries. No check reads all of those. A DELETE of packs reads the heads of their disks, either in its own check or, if another
DELETE's check has confirmed the bucket since they were last read, before it is sent. An entry does not expire while a failed DELETE has yet to check it.
A first version read those heads concurrently with the recent ones, and failed its test: they were skipped during the outage, while the longer check ended after the restore.

**Cost.** While requests fail and deletes are pending, at most 128 GETs twice a second, and a delay of each DELETE by up to 0.5 s, or by some seconds if a head is unreadable.
The second fix adds a GET for each disk in such a DELETE, which waits for it for up to 2 s, and one more decoding to each read and write of a head. Before it, the independent test purged 100 disks and ran `gc`.
Each cell is one run without the check of heads, and one with it:

| Store latency | Failed requests | Seconds until no pack remains | Seconds until `gc` ends | GETs of heads |
|---|---|---|---|---|
| 20 to 60 ms | 5% | 15.3, 17.5 | 23.5, 25.5 | 1,071, 3,154 |
| 200 to 400 ms | 10% | 14.1, 34.9 | 21.8, 38.4 | 1,322, 3,274 |
| 600 to 1,000 ms | 5% | 30.0, 38.0 | 36.6, 58.8 | 1,317, 2,854 |
| 900 to 1,200 ms | none | 34.3, 53.8 | 41.9, 72.3 | 1,281, 3,083 |

With the second fix, one run of the first row, under other machine load, gave 20.0 s, 27.7 s and 3,761 GETs.
With a flushing guest, a latency of 600 to 1,000 ms and 10% failures, truncation kept up, but 127 to 212 commit objects were stored instead of 85 to 104.
The check also has false positives: [K373](k373-older-head-stops-deletes.md).

| Rejected | Reason |
|---|---|
| Send a DELETE only after a later heartbeat | If the store stops before that heartbeat, it succeeds in the restored bucket, which has the same descriptor |
| Drop the pending deletes after each outage | Collections and inventories that decided before the outage request further ones |
| Keep tombstones apart from other reads | A scan also reads the tombstones of earlier purges, and the packs of live disks are deleted too |
| Check every remembered head | After a scan, each check would read all heads of the bucket |
| Fail the check while a head is unreadable | One such head would block all deletes without any restore, as in [K312](k312-failing-reads-block-deletes.md) |

**Limits.** These need a snapshot that the descriptor does not reveal. `leads/unreadable_heads_hide_restore.py` shows the first. The second follows from the code. An independent test of the second fix
reproduced the third: `leads/head_scan_hides_restore_of_pin.py` and `leads/head_scan_hides_restore_of_fork.py`. It also measured 8.7 s instead of 2.7 s for a deletion while GETs of heads hang.

- The check cannot read the heads that differ. The host then sees the same responses in two histories: a purge, an outage and a failing read of the head; or a purge, an outage
  with a restore and that failing read. Only blocking the deletes of the first would protect the second.
- Before the check, each such head is swapped beyond the remembered `swap_count`. A head names no earlier version, so a descendant of the restored one looks
  like a descendant of the remembered one.
- The head is evicted by 64 later versions, and the DELETE is of no pack of that disk: it removes a pin, for example, or packs that the disk has inherited. For the disk's own packs, the head must
  be evicted by 32,768 reads and writes, or have expired before the DELETE's first attempt.

**Tests.** `restored_bucket.rs`, `leads/head_scan_hides_restore.py`, `leads/restore_of_recent_snapshot_deletes_packs.py` and `leads/takeover_hides_restore_of_recent_snapshot.py`.

**Resolution.** [Validated deletion](../validated-deletion.md) replaced the guard.
