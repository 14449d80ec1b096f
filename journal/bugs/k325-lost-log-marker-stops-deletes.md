# K325: a lost log marker is taken for a restore

Open. An independent test of the fix of [K275](k275-delete-in-restored-bucket.md) found it. Another tool deleted `hosts/<log id>` of a running host. After one failed request,
the host reported a restore and sent no more DELETEs, so its log grew. No data was lost.

**Cause.** After a gap in the heartbeats, `check_bucket` in `rollback_guard.rs` takes a missing marker of a log that is not recovered for a restore.

**Lead.** The descriptor cannot rule a restore out, since on MinIO a heartbeat can create it again ([K279](k279-if-match-on-absent-key.md)). The host could open a new log and
delete only what it has written since. [K311](k311-rollback-guard-blocks-deletes.md) has the same effect.

**Test.** `leads/lost_log_marker_stops_deletes.py`.

**Resolution.** [Validated deletion](../validated-deletion.md) replaced the guard.
