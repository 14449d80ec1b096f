//! Keeps the log supplied with a lane group whose members are exactly the log stores that work.
//!
//! A takeover needs all members of each group but one. If a failed store stayed a member, two failures that are months
//! apart would together make the log unrecoverable.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, select_all};
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{LOG_STORE_COUNT, WRITE_QUORUM};
use wakedisk_store::Class;

use super::group::Group;
use super::state::SharedGroup;
use crate::log::{Log, LogWriter};

/// A store that leaves a request undecided for this long is excluded from its group.
pub(super) const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_ATTEMPT_COUNT: u32 = 8;
/// Bounds the lanes that a recoverer seals while retired groups wait for checkpoints.
const MAX_GROUP_COUNT: usize = 3;
/// A store's failures are forgotten once it has worked for this long after its quarantine.
const MAX_QUARANTINE: Duration = Duration::from_secs(300);

/// Keeps a store that fails repeatedly out of new groups, for a time that doubles with each failure.
#[derive(Clone, Copy)]
struct Quarantine {
    end: Instant,
    next_duration: Duration,
}

impl Quarantine {
    fn record_failure(&mut self, now: Instant) {
        let duration = if now > self.end + MAX_QUARANTINE { Duration::ZERO } else { self.next_duration };
        let next_duration = (duration * 2).clamp(FAILURE_TIMEOUT * 2, MAX_QUARANTINE);
        *self = Self { end: now + duration, next_duration };
    }
}

pub(in crate::log) async fn maintain_groups(writer: &LogWriter, log: &Log) {
    // Rule `WriteMarkerOnce`: only a group that has not been proposed gets markers.
    let (mut next_number, mut marked_stores) = (0, BTreeSet::new());
    let mut quarantines = [Quarantine { end: Instant::now(), next_duration: Duration::ZERO }; LOG_STORE_COUNT];
    loop {
        check_groups(writer, log).await;
        let usable_stores = log.list_usable_log_stores();
        for index in std::mem::take(&mut log.zonal.state.lock().failed_stores) {
            marked_stores.remove(&index);
            quarantines[index].record_failure(Instant::now());
        }
        let (free_group_count, member_count) = {
            let mut state = log.zonal.state.lock();
            if usable_stores.len() < WRITE_QUORUM && state.retire_failed_group() {
                tracing::warn!(?usable_stores, "too few log stores work, so flushes go to the main bucket");
                log.notify_committers();
            }
            let free_group_count = if state.has_proposal() { 0 } else { MAX_GROUP_COUNT - state.list_groups().len() };
            (free_group_count, state.active.as_ref().map(|group| group.lock().get_member_count()))
        };
        // The last free group is kept for replacing one that has a failed member.
        let needs_replacement = member_count != Some(usable_stores.len());
        if free_group_count > usize::from(!needs_replacement) && usable_stores.len() < LOG_STORE_COUNT {
            let is_eligible = |index: &usize| member_count.is_none() || Instant::now() >= quarantines[*index].end;
            let unmarked_stores =
                (0..LOG_STORE_COUNT).filter(|index| !marked_stores.contains(index) && is_eligible(index));
            let results = join_all(unmarked_stores.map(|index| mark_store(writer, log, next_number, index))).await;
            marked_stores.extend(results.into_iter().flatten());
            if marked_stores.len() >= if needs_replacement { WRITE_QUORUM } else { LOG_STORE_COUNT } {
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
    timeout(FAILURE_TIMEOUT, log_store.write_marker(log.id, group_number, store_index))
        .await
        .ok()?
        .then_some(store_index)
}

/// Checks the marker of every member of every group, and excludes the members that fail.
async fn check_groups(writer: &LogWriter, log: &Log) {
    let check_member = async |group: &SharedGroup, store_index: usize| {
        let (log_store, number) = (&writer.log_stores[store_index], group.lock().number);
        // Further attempts keep a store that drops only some requests from counting as lost.
        let attempts = (0..CHECK_ATTEMPT_COUNT).map(|attempt| {
            Box::pin(async move {
                sleep(FAILURE_TIMEOUT * attempt / CHECK_ATTEMPT_COUNT).await;
                let started_at = Instant::now();
                let result = log_store.check_marker(Class::Heartbeat, log.id, number, store_index).await;
                result.map(|()| started_at.elapsed()).map_err(|error| error.to_string())
            })
        });
        let result = match timeout(FAILURE_TIMEOUT, select_all(attempts)).await {
            Ok((result, ..)) => result,
            Err(_) => Err(log_store.describe_stall()),
        };
        group.lock().get_member(store_index).is_lost = result.is_err();
        match result {
            // The store that gets no commits has no other samples.
            Ok(latency) => group.lock().get_member(store_index).record_latency(latency),
            Err(cause) => exclude_store(writer, log, group, store_index, &cause),
        }
    };
    let groups = log.zonal.state.lock().list_groups().to_vec();
    let members =
        groups.iter().flat_map(|group| group.lock().list_stores().into_iter().map(move |index| (group, index)));
    join_all(members.map(|(group, index)| check_member(group, index))).await;
}

pub(super) fn exclude_store(writer: &LogWriter, log: &Log, group: &SharedGroup, store_index: usize, cause: &str) {
    let excluded = group.lock().get_member(store_index).excluded.clone();
    if !excluded.is_cancelled() {
        let address = &writer.log_stores[store_index].address;
        tracing::warn!(log_store = %address, cause, "not using a log store until it works");
        excluded.cancel();
        log.zonal.state.lock().failed_stores.insert(store_index);
    }
}
