# K275: a running host deleted the packs of a restored bucket

An independent test of backup and restore found it. A disk was purged by mistake, and MinIO was stopped, restored and started.
The host retried its pending DELETE through the outage, and the restored disk failed its reads.

**Cause.** A DELETE was justified by one read of a head, and then queued and retried without a limit.

**Fix.** `RollbackGuard` wraps the main bucket's backend, so it sees every attempt of every DELETE. An attempt needs heartbeats
without a gap of 2 s or a failed request since the last check, or else a check of the process's own descriptors and markers. A lower `swap_count`
than the process has written, or a missing marker of a log that is not recovered, shows a rollback. The process then refuses
all deletes, as if the store denied them. Dropping only the pending ones would not do: inventories, running collections and the
truncation of logs also hold conclusions from the earlier state.

**A failed attempt.** At first, any successful heartbeat confirmed the bucket. That passed on the simulated store and failed on MinIO,
where the next heartbeat created the absent descriptor again despite its `If-Match`.

**Limits.** S3 has no condition for a bulk DELETE, so one that is in transit during the whole restore still runs. A restore that
copies key by key into a reachable bucket is noticed only once it has reached the descriptor.

**Tests.** `restored_bucket.rs` and `leads/running_host_deletes_restored_packs.py`.
