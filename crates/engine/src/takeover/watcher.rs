//! Detects dead hosts. Each host watches the logs whose ids follow its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use wakedisk_format::LogId;
use wakedisk_store::Class;

use crate::context::Context;
use crate::log::StoredDescriptor;

const WATCHED_LOG_COUNT: usize = 3;
const CHECKS_PER_FAILURE_TIMEOUT: u32 = 5;
/// The list of logs is read again after this many checks, or as soon as a watched log is recovered.
const CHECKS_PER_LISTING: u32 = 8;

pub(crate) async fn run_watcher(context: Arc<Context>) {
    let mut watched: BTreeMap<LogId, Option<StoredDescriptor>> = BTreeMap::new();
    loop {
        let own_id = context.logs.wait_for_active().await.id;
        let mut log_ids = context.list_logs(Class::Heartbeat).await;
        log_ids.retain(|log_id| *log_id != own_id);
        log_ids.sort_by_key(|log_id| u128::from(*log_id).wrapping_sub(own_id.into()));
        log_ids.truncate(WATCHED_LOG_COUNT);
        watched = log_ids.into_iter().map(|log_id| (log_id, watched.remove(&log_id).flatten())).collect();
        for _ in 0..CHECKS_PER_LISTING {
            join_all(watched.iter_mut().map(|(log_id, observed)| check_log(&context, *log_id, observed))).await;
            tokio::time::sleep(context.config.failure_timeout / CHECKS_PER_FAILURE_TIMEOUT).await;
            if watched.values().flatten().any(StoredDescriptor::is_recovered) {
                break;
            }
        }
    }
}

/// Recovers or cleans up the log if its descriptor has stood still while this host could reach the store.
async fn check_log(context: &Arc<Context>, log_id: LogId, observed: &mut Option<StoredDescriptor>) {
    let started_at = context.environment.get_boot_time();
    let result = match observed.take() {
        Some(previous) => context.refresh_descriptor(Class::Heartbeat, previous).await,
        None => context.read_descriptor(Class::Heartbeat, log_id).await,
    };
    let stored = match result {
        Ok(stored) => observed.insert(stored),
        Err(error) => return tracing::error!(log = %log_id, %error, "cannot watch log"),
    };
    let Some(healthy_since) = context.logs.get_newest().and_then(|log| log.get_healthy_since()) else { return };
    if started_at < stored.observed_at.max(healthy_since) + context.config.failure_timeout {
        return;
    }
    let stored = observed.take().expect("it was inserted above");
    if stored.is_recovered() {
        let task_context = context.clone();
        context.spawn_background(async move { task_context.clean_up_log(Class::Gc, log_id, &stored.descriptor).await });
    } else {
        drop(context.start_recovery(log_id, Some(stored), None));
    }
}
