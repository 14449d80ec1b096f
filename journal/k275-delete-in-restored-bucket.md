# K275: a running host deleted the packs of a restored bucket

An independent test of backup and restore found it. A disk was purged by mistake, and MinIO was stopped, restored and started.
The host retried its pending DELETE through the outage, and the restored disk failed its reads.

**Cause.** A DELETE was justified by one read of a head, and then queued and retried without a limit.

**Fix.** `RollbackGuard` wraps the main bucket's backend, so it sees every attempt of every DELETE. An attempt needs a heartbeat
that was sent within 2 s and after the last failed request, or else a read of the process's own descriptors. A lower `swap_count`
than the process has written, or a missing descriptor together with a missing marker, shows a rollback. The process then refuses
all deletes, as if the store denied them. Dropping only the pending ones would not do: inventories, running collections and the
truncation of logs also hold conclusions from the earlier state.

**Still open on MinIO** for a backup without the host's log. It seems to accept a PUT with `If-Match` for an absent key, so the next
heartbeat creates the descriptor again and confirms the bucket. The script still fails.

**Limits.** S3 has no condition for a bulk DELETE, so one that is in transit during the whole restore still runs. A restore that
copies key by key into a reachable bucket is noticed only once it has reached the descriptor.

**Tests.** `restored_bucket.rs` and `leads/running_host_deletes_restored_packs.py`.
