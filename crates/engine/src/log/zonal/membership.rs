//! Keeps the log supplied with a lane group while all log stores work.
//!
//! A group with a failed member is retired, and dropped after early checkpoints. A takeover needs all members of each
//! group but one, so two failures that are months apart would otherwise together make the log unrecoverable.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{CommitHeader, LANES_PER_RANGE, LOG_STORE_COUNT, encode_object, keys};
use wakedisk_store::{Class, Method};

use super::group::Group;
use super::state::{SharedGroup, ZonalLog};
use crate::bucket::SlotId;
use crate::log::{Log, LogWriter};

/// A store that leaves a request undecided for this long is excluded from its group.
pub(super) const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_ATTEMPT_COUNT: u32 = 8;
/// Bounds the lanes that a recoverer seals while retired groups wait for checkpoints.
const MAX_GROUP_COUNT: usize = 3;
/// A store's failures are forgotten once it has worked for this long after its quarantine.
const MAX_QUARANTINE: Duration = Duration::from_secs(300);
/// A store that has failed joins a group only after this many writes, each within `FAILURE_TIMEOUT`.
const TEST_WRITE_COUNT: u64 = 64;
const CONCURRENT_TEST_WRITES: usize = 16;
/// Below the lanes of every group, so no takeover reads it in a log store.
const TEST_LANE: usize = LANES_PER_RANGE - 1;
/// The error responses to PUTs that those writes may get. At that rate, the retries of a commit succeed in time.
const MAX_TEST_ERROR_COUNT: u64 = 8;

/// Keeps a store that fails repeatedly out of new groups, for a time that doubles with each failure.
#[derive(Clone, Copy)]
struct Quarantine {
    end: Instant,
    next_duration: Duration,
    /// The store has not passed `test_writes` since its last failure.
    needs_write_test: bool,
}

impl Quarantine {
    fn record_failure(&mut self, now: Instant) {
        let duration = if now > self.end + MAX_QUARANTINE { Duration::ZERO } else { self.next_duration };
        let next_duration = (duration * 2).clamp(FAILURE_TIMEOUT * 2, MAX_QUARANTINE);
        *self = Self { end: now + duration, next_duration, needs_write_test: true };
    }
}

pub(in crate::log) async fn maintain_groups(writer: &LogWriter, log: &Log, zonal: &ZonalLog) {
    // Rule `WriteMarkerOnce`: only a group that has not been proposed gets markers.
    let mut next_number = 0;
    let mut quarantines =
        [Quarantine { end: Instant::now(), next_duration: Duration::ZERO, needs_write_test: false }; LOG_STORE_COUNT];
    loop {
        let current_group = zonal.state.lock().get_current_group();
        for index in std::mem::take(&mut zonal.state.lock().failed_stores) {
            quarantines[index].record_failure(Instant::now());
        }
        if let Some(group) = current_group {
            join_all((0..LOG_STORE_COUNT).map(|index| check_member(writer, log, zonal, &group, index))).await;
        } else if try_propose_group(writer, log, zonal, next_number, &mut quarantines).await {
            next_number += 1;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Writes the markers of group `number` to the stores whose quarantine has ended, and proposes the group if all stores
/// have theirs. Returns whether `number` can no longer be used.
async fn try_propose_group(
    writer: &LogWriter,
    log: &Log,
    zonal: &ZonalLog,
    number: u32,
    quarantines: &mut [Quarantine],
) -> bool {
    let stores = quarantines.iter_mut().enumerate();
    let results = join_all(stores.map(|(index, quarantine)| mark_store(writer, log, number, index, quarantine))).await;
    let marked_stores = BTreeSet::from_iter((0..LOG_STORE_COUNT).filter(|index| results[*index] == Some(true)));
    {
        let mut state = zonal.state.lock();
        if marked_stores.len() < LOG_STORE_COUNT {
            state.working_stores = marked_stores;
        } else if state.list_groups().len() < MAX_GROUP_COUNT {
            tracing::info!(log = %log.id, group = number, "opening lanes in the log stores");
            state.propose_group(Group::new(number, &log.sealed));
            log.needs_heartbeat.notify_one();
            return true;
        }
    }
    // An address that has changed its bucket finds the marker of another index, which is never replaced.
    let has_conflict = results.contains(&Some(false));
    if has_conflict {
        let marker_keys = [keys::format_group_marker_key(log.id, number)];
        let deletions =
            writer.log_stores.iter().map(|log_store| log_store.store.delete(Class::Gc.into(), &marker_keys));
        _ = timeout(FAILURE_TIMEOUT, join_all(deletions)).await;
    }
    has_conflict
}

/// Returns whether the store has its marker of the group, or `None` if the store has failed or is in quarantine.
async fn mark_store(
    writer: &LogWriter,
    log: &Log,
    group_number: u32,
    store_index: usize,
    quarantine: &mut Quarantine,
) -> Option<bool> {
    if Instant::now() < quarantine.end {
        return None;
    }
    let log_store = &writer.log_stores[store_index];
    timeout(FAILURE_TIMEOUT, log_store.probe_once()).await.ok()?.ok()?;
    let is_marked = timeout(FAILURE_TIMEOUT, log_store.write_marker(log.id, group_number, store_index)).await.ok()?;
    if is_marked && quarantine.needs_write_test {
        if let Err(cause) = test_writes(writer, log, store_index).await {
            tracing::warn!(log_store = %log_store.address, cause, "this log store still fails some requests");
            quarantine.record_failure(Instant::now());
            return None;
        }
        quarantine.needs_write_test = false;
    }
    Some(is_marked)
}

/// Creates empty commit objects in `TEST_LANE`, and deletes them. A store that fails only some requests soon accepts one
/// marker, and each group in which it then fails costs a checkpoint of every disk.
async fn test_writes(writer: &LogWriter, log: &Log, store_index: usize) -> Result<(), String> {
    let (log_store, log_id) = (&writer.log_stores[store_index], log.id);
    let counters = log_store.store.get_counters(Class::Control, Method::Put);
    let count_errors = || counters.error_count.load(Relaxed) + counters.throttled_count.load(Relaxed);
    let initial_error_count = count_errors();
    let test_write = |slot: SlotId| async move {
        let key = slot.format_key(log_id);
        // With `ends`, it is larger than a seal, so that a sweep finds one that arrives after the log's clean-up.
        let header = CommitHeader::Records {
            entries: Vec::new(),
            ends: vec![0],
            store_index: None,
            group_ends: Vec::new(),
            mode: Default::default(),
        };
        let write = log_store.store.create(Class::Control.into(), &key, vec![encode_object(&key, &header)]);
        timeout(FAILURE_TIMEOUT, write).await.map_err(|_| log_store.describe_stall())?;
        match count_errors() - initial_error_count {
            ..=MAX_TEST_ERROR_COUNT => Ok(()),
            error_count => Err(format!("{error_count} PUTs failed, expected at most {MAX_TEST_ERROR_COUNT}")),
        }
    };
    let first_slot = writer.environment.generate_random() / 2;
    let slots = Vec::from_iter((0..TEST_WRITE_COUNT).map(|index| SlotId { lane: TEST_LANE, slot: first_slot + index }));
    let result =
        stream::iter(slots.clone()).map(test_write).buffer_unordered(CONCURRENT_TEST_WRITES).try_collect().await;
    let store = log_store.slots.clone();
    writer.supervisor.spawn_task("test deletion", async move {
        // The log's clean-up deletes those that remain.
        _ = timeout(MAX_QUARANTINE, store.delete_slots(Class::Gc, log_id, &slots, &[])).await;
    });
    result
}

/// Excludes the member `store_index` unless it returns its marker.
async fn check_member(writer: &LogWriter, log: &Log, zonal: &ZonalLog, group: &SharedGroup, store_index: usize) {
    let (log_store, number) = (&writer.log_stores[store_index], group.lock().number);
    // Further attempts keep a store that drops only some requests from counting as lost.
    let attempts = (0..CHECK_ATTEMPT_COUNT).map(|attempt| {
        Box::pin(async move {
            sleep(FAILURE_TIMEOUT * attempt / CHECK_ATTEMPT_COUNT).await;
            log_store.check_marker(Class::Heartbeat, log.id, number, store_index).await
        })
    });
    match timeout(FAILURE_TIMEOUT, select_all(attempts)).await {
        Ok((Ok(()), ..)) => {}
        Ok((Err(error), ..)) => exclude_store(writer, log, zonal, group, store_index, &error.to_string()),
        Err(_) => exclude_store(writer, log, zonal, group, store_index, &log_store.describe_stall()),
    }
}

pub(super) fn exclude_store(
    writer: &LogWriter,
    log: &Log,
    zonal: &ZonalLog,
    group: &SharedGroup,
    store_index: usize,
    cause: &str,
) {
    let exclusion = group.lock().exclusions[store_index].clone();
    if !exclusion.is_cancelled() {
        let address = &writer.log_stores[store_index].address;
        tracing::warn!(log_store = %address, cause, "flushes go to the main bucket until this log store works");
        exclusion.cancel();
        zonal.state.lock().record_failure(group, store_index);
        log.dispatch_records();
    }
}
