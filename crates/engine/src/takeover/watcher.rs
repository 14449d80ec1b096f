//! Detects dead hosts. Each host watches the logs whose ids follow its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use wakedisk_format::{FORMAT_VERSION, LogId, LogState};
use wakedisk_store::Class;

use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::StoredDescriptor;

/// Logs whose hosts cannot recover a host of this release are watched on top of these.
const WATCHED_LOG_COUNT: usize = 3;
const CHECKS_PER_FAILURE_TIMEOUT: u32 = 5;
/// The list of logs is read again after this many checks, or as soon as a watched log turns out to be such a one.
const CHECKS_PER_LISTING: u32 = 8;
/// A recoverer has this many failure timeouts to clean up a log before the log's watchers do.
const CLEAN_UP_TIMEOUT_COUNT: u32 = 3;

pub(crate) async fn run_watcher(recoverer: Arc<Recoverer>) {
    let mut watched: BTreeMap<LogId, Option<StoredDescriptor>> = BTreeMap::new();
    loop {
        let own_id = recoverer.logs.wait_for_active().await.id;
        let mut log_ids = recoverer.descriptors.list_logs(Class::Heartbeat).await;
        log_ids.retain(|log_id| *log_id != own_id);
        log_ids.sort_by_key(|log_id| u128::from(*log_id).wrapping_sub(own_id.into()));
        let passive_count = count_passive_logs(&watched);
        log_ids.truncate(WATCHED_LOG_COUNT + passive_count);
        for log_id in watched.keys().filter(|log_id| !log_ids.contains(log_id)) {
            // Its recoverer may be no witness of the log, or run an older release that keeps the slots if it cannot read
            // the head of a disk that has moved on.
            recoverer.start_clean_up(*log_id);
        }
        watched = log_ids.into_iter().map(|log_id| (log_id, watched.remove(&log_id).flatten())).collect();
        for _ in 0..CHECKS_PER_LISTING {
            join_all(watched.iter_mut().map(|(log_id, observed)| check_log(&recoverer, *log_id, observed))).await;
            tokio::time::sleep(recoverer.config.failure_timeout / CHECKS_PER_FAILURE_TIMEOUT).await;
            if watched.values().flatten().any(StoredDescriptor::is_recovered)
                || count_passive_logs(&watched) > passive_count
            {
                break;
            }
        }
    }
}

/// Counts the logs that are not `Active`, or belong to a host that cannot read this release's format.
fn count_passive_logs(watched: &BTreeMap<LogId, Option<StoredDescriptor>>) -> usize {
    let descriptors = watched.values().flatten().map(|stored| &stored.descriptor);
    descriptors.filter(|log| log.state != LogState::Active || log.host_format_version < FORMAT_VERSION).count()
}

/// Recovers or cleans up the log if its descriptor was unchanged while this host could reach the store.
async fn check_log(recoverer: &Arc<Recoverer>, log_id: LogId, observed: &mut Option<StoredDescriptor>) {
    let started_at = recoverer.environment.get_boot_time();
    let result = match observed.take() {
        Some(previous) => recoverer.descriptors.refresh_descriptor(Class::Heartbeat, previous).await,
        None => recoverer.descriptors.read_descriptor(Class::Heartbeat, log_id).await,
    };
    let stored = match result {
        Ok(stored) => observed.insert(stored),
        Err(error) => return tracing::error!(log = %log_id, %error, "cannot watch log"),
    };
    if stored.descriptor.state == LogState::Active {
        let (witness, stored) = (recoverer.clone(), stored.clone());
        recoverer.supervisor.spawn_task("peer probe", async move { witness.become_witness(&stored).await });
    }
    let Some(healthy_since) = recoverer.logs.get_newest().and_then(|log| log.get_healthy_since()) else { return };
    let timeout = recoverer.config.failure_timeout * if stored.is_recovered() { CLEAN_UP_TIMEOUT_COUNT } else { 1 };
    if started_at < stored.observed_at.max(healthy_since) + timeout {
        return;
    }
    if stored.is_recovered() {
        recoverer.start_clean_up(log_id);
    } else {
        recoverer.start_takeover(TakeoverRequest {
            observed: Some(stored.clone()),
            ..TakeoverRequest::new(log_id, Goal::Recover)
        });
    }
}
