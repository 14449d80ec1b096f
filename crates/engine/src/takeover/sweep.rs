//! Finds the slots that the clean-up of their log has missed: they arrived later, their log store was down, or the host
//! that was deleting them has stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use wakedisk_format::LogId;
use wakedisk_store::Class;

use super::Recoverer;
use super::clean_up::NeededParts;
use super::servers::run_stream_sweeps;
use crate::bucket::{LogStore, StoredDescriptor};

/// A sweep waits this long for the listing of a log store, and for the clean-ups, which then continue by themselves.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_DELAY: Duration = Duration::from_secs(1);
const CONCURRENT_LOG_COUNT: usize = 16;

pub(super) async fn run_sweeps(recoverer: Arc<Recoverer>) {
    if !recoverer.config.log_servers.is_empty() {
        recoverer.supervisor.spawn_service("stream sweeps", run_stream_sweeps(recoverer.clone()));
    }
    loop {
        sleep(recoverer.config.gc.audit_interval).await;
        // Seals are never deleted, so each sweep takes a bounded sample of the logs.
        recoverer.sweep_logs(Some(recoverer.environment.generate_id())).await;
    }
}

impl Recoverer {
    /// Cleans up each `Recovered` log that has more than its seals in the main bucket or a log store known to this host.
    /// Returns those that keep records in log stores or on log servers until their retention has passed. With `start`, examines a
    /// bounded number of the main bucket's logs.
    pub async fn sweep_logs(self: &Arc<Self>, start: Option<LogId>) -> Vec<LogId> {
        let ((main_logs, zonal_logs), (_, mut retained_logs)) =
            futures::join!(self.list_logs_with_commits(start), self.sweep_streams());
        let mut cleaned_logs = BTreeSet::new();
        let log_ids = Vec::from_iter(main_logs.union(&zonal_logs).copied());
        let read_descriptor = |log_id| self.descriptors.read_descriptor(Class::Gc, log_id);
        let descriptors: Vec<_> =
            stream::iter(log_ids).map(read_descriptor).buffered(CONCURRENT_LOG_COUNT).collect().await;
        // A log store also has the logs of other copies of the main bucket.
        for StoredDescriptor { log_id, descriptor, .. } in descriptors.into_iter().flatten() {
            let needed_parts = self.find_needed_parts(log_id, &descriptor).await;
            if needed_parts == NeededParts::All {
                self.start_key_repair(log_id, &descriptor);
                continue;
            }
            self.start_clean_up(log_id);
            if zonal_logs.contains(&log_id) {
                self.begin_retention(log_id).await;
            }
            if zonal_logs.contains(&log_id) && !self.config.gc.log_retention.is_zero() {
                retained_logs.push(log_id);
            } else if needed_parts == NeededParts::None {
                cleaned_logs.insert(log_id);
            }
        }
        let wait_for_clean_ups = async {
            while !cleaned_logs.is_empty() {
                sleep(POLL_DELAY).await;
                let (main_logs, zonal_logs) = self.list_logs_with_commits(start).await;
                cleaned_logs.retain(|log_id| main_logs.contains(log_id) || zonal_logs.contains(log_id));
            }
        };
        _ = timeout(STEP_TIMEOUT, wait_for_clean_ups).await;
        retained_logs
    }

    /// Returns those of the main bucket, and those of the log stores.
    async fn list_logs_with_commits(&self, start: Option<LogId>) -> (BTreeSet<LogId>, BTreeSet<LogId>) {
        let log_stores = Vec::from_iter(self.log_stores.connected.lock().values().cloned());
        let list_log_store = |log_store: Arc<LogStore>| async move {
            timeout(STEP_TIMEOUT, log_store.slots.list_logs_with_commits(Class::Gc, None)).await.unwrap_or_default()
        };
        let zonal_logs = join_all(log_stores.into_iter().map(list_log_store));
        let (main_logs, zonal_logs) = futures::join!(self.slots.list_logs_with_commits(Class::Gc, start), zonal_logs);
        (main_logs, zonal_logs.into_iter().flatten().collect())
    }
}
