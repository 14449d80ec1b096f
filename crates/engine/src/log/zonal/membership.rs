//! Keeps the log supplied with a lane group in as many log stores as work.
//!
//! A store that has lost its marker never counts for that group again. Without a new group, two erasures that are months
//! apart would together make the log unrecoverable.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::WRITE_QUORUM;
use wakedisk_store::Class;

use super::group::Group;
use super::state::SharedGroup;
use crate::log::{Log, LogWriter};

/// A store that leaves a request undecided for this long is excluded from its group.
pub(super) const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the lanes that a recoverer seals while retired groups wait for checkpoints.
const MAX_GROUP_COUNT: usize = 3;

pub(in crate::log) async fn maintain_groups(writer: &LogWriter, log: &Log) {
    // Rule `WriteMarkerOnce`: only a group that has not been proposed gets markers.
    let (mut next_number, mut marked_stores) = (0, BTreeSet::new());
    loop {
        let usable_count = check_active_group(writer, log).await;
        let may_propose = {
            let state = log.zonal.state.lock();
            !state.has_proposal() && state.get_group_count() < MAX_GROUP_COUNT
        };
        if may_propose && usable_count < writer.log_stores.len() {
            let unmarked_stores = (0..writer.log_stores.len()).filter(|index| !marked_stores.contains(index));
            let results = join_all(unmarked_stores.map(|index| mark_store(writer, log, next_number, index))).await;
            marked_stores.extend(results.into_iter().flatten());
            if marked_stores.len() > usable_count.max(WRITE_QUORUM - 1) {
                let group = Group::new(next_number, std::mem::take(&mut marked_stores).into_iter(), &log.sealed);
                tracing::info!(log = %log.id, group = next_number, "opening lanes in the log stores");
                log.zonal.state.lock().propose_group(group);
                log.zonal.needs_heartbeat.notify_one();
                next_number += 1;
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Returns `store_index` if the store has got the marker of the group.
async fn mark_store(writer: &LogWriter, log: &Log, group_number: u32, store_index: usize) -> Option<usize> {
    let log_store = &writer.log_stores[store_index];
    timeout(FAILURE_TIMEOUT, log_store.probe_once()).await.ok()?.ok()?;
    timeout(FAILURE_TIMEOUT, log_store.write_marker(log.id, group_number)).await.ok()?.then_some(store_index)
}

/// Excludes the stores that have failed, and retires the group if no quorum is left. Returns the remaining count.
async fn check_active_group(writer: &LogWriter, log: &Log) -> usize {
    let Some(group) = log.zonal.state.lock().active.clone() else { return 0 };
    let number = group.lock().number;
    let check_store = async |store_index: usize| {
        let (log_store, started_at) = (&writer.log_stores[store_index], Instant::now());
        match timeout(FAILURE_TIMEOUT, log_store.check_marker(Class::Heartbeat, log.id, number)).await {
            // The store that gets no commits has no other samples.
            Ok(Ok(())) => group.lock().get_member(store_index).record_latency(started_at.elapsed()),
            Ok(Err(error)) => exclude_store(writer, &group, store_index, &error.to_string()),
            Err(_) => exclude_store(writer, &group, store_index, &log_store.describe_stall()),
        }
    };
    let store_indices = group.lock().list_usable_stores();
    join_all(store_indices.into_iter().map(check_store)).await;
    let usable_count = group.lock().list_usable_stores().len();
    if usable_count < WRITE_QUORUM {
        tracing::warn!(usable_count, "too few log stores work, so flushes go to the main bucket");
        log.zonal.state.lock().active.take_if(|active| active.lock().number == number);
        log.zonal.has_work.notify_one();
    }
    usable_count
}

pub(super) fn exclude_store(writer: &LogWriter, group: &SharedGroup, store_index: usize, cause: &str) {
    tracing::warn!(log_store = %writer.log_stores[store_index].address, cause, "not using a log store until it works");
    group.lock().get_member(store_index).excluded.cancel();
}
