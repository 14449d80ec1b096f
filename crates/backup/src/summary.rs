//! What a pass needs of each record. It is cached by the record's ETag.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use wakedisk_engine::DiskName;
use wakedisk_format::BackupKey;
use wakedisk_store::ETag;

use crate::catalog::Catalog;
use crate::record::Expiry;
use crate::retention::Retention;

const CONCURRENT_READ_COUNT: usize = 64;

/// The default makes a pass run a job.
#[derive(Default)]
pub(crate) struct Summary {
    etag: Option<ETag>,
    pub fingerprint: Option<u64>,
    /// With its `snapshots_version`.
    pub current_replica: Option<(DiskName, u64)>,
    pub next_expiry: Option<Expiry>,
    pub is_deleted: bool,
    pub is_missing: bool,
    /// The newest point has every write that completed before this time.
    pub newest_point_time: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Summaries {
    pub by_key: BTreeMap<BackupKey, Arc<Summary>>,
    /// Each `next_expiry` depends on both.
    retention: Retention,
    clock_id: u64,
}

impl Summaries {
    /// Lists the records, and reads those that have changed since `self`.
    pub async fn load_changes(&self, catalog: &Catalog, retention: &Retention, clock_id: u64) -> Self {
        let is_reusable = self.retention == *retention && self.clock_id == clock_id;
        let summarize = |(key, etag): (BackupKey, Option<ETag>)| async move {
            let previous =
                self.by_key.get(&key).filter(|summary| is_reusable && etag.is_some() && summary.etag == etag);
            if let Some(summary) = previous {
                return (key, summary.clone());
            }
            // The job repairs or reports a record that is unreadable.
            let stored = catalog.read_record(&key).await.unwrap_or_default();
            let record = &stored.value;
            let summary = Summary {
                fingerprint: record.fingerprint,
                current_replica: record
                    .get_current_replica()
                    .map(|replica| replica.name.clone())
                    .zip(record.replica_version),
                next_expiry: record.get_next_expiry(retention, clock_id),
                is_deleted: record.deletion_timer.is_some(),
                is_missing: record.missing_since.is_some(),
                newest_point_time: record.points.last().map(|point| point.get_start_time()),
                etag: stored.etag,
            };
            (key, Arc::new(summary))
        };
        let summaries = catalog.stream_records(None, None).map(summarize).buffer_unordered(CONCURRENT_READ_COUNT);
        Self { by_key: summaries.boxed().collect().await, retention: retention.clone(), clock_id }
    }
}
