//! Deletes the garbage of awake disks. The inventories no longer have it, so a delete is repeated until it succeeds, or
//! its disk is collected again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use az::SaturatingAs;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;
use wakedisk_format::DiskKey;

use super::{Collector, GcContext};
use crate::bucket::{DeleteError, KeyGroup, Precondition};
use crate::pacing::gc_rate::GcPriority;

/// Failed deletes are repeated at this multiple of `awake_interval`.
const RETRY_INTERVAL_FACTOR: u32 = 5;
/// A throttled request has a few keys, and takes seconds.
const CONCURRENT_REQUEST_COUNT: usize = 256;
/// Garbage that `GcConfig::rate` cannot delete in this many seconds is deleted as fast as the host creates objects.
const MAX_BACKLOG_SECONDS: f64 = 10.0;

/// What the objects have in common that one collection of an awake disk has found.
struct GarbageSource {
    disk_key: DiskKey,
    preconditions: Vec<Precondition>,
}

#[derive(Clone)]
pub(super) struct PendingDeletion {
    /// Its key and size.
    object: (String, u64),
    source: Arc<GarbageSource>,
}

/// The garbage of each disk that had an object in a failed request.
type FailedDeletions = Mutex<BTreeMap<DiskKey, Vec<PendingDeletion>>>;

fn group_by_source(deletions: &[PendingDeletion]) -> Vec<&[PendingDeletion]> {
    deletions.chunk_by(|left, right| Arc::ptr_eq(&left.source, &right.source)).collect()
}

fn list_objects(deletions: &[PendingDeletion]) -> Vec<(String, u64)> {
    deletions.iter().map(|deletion| deletion.object.clone()).collect()
}

impl Collector {
    /// Queues `objects`, given by key and size, which are garbage of the awake disk at `disk_key`.
    pub(super) fn queue_deletions(
        &self,
        disk_key: &DiskKey,
        objects: Vec<(String, u64)>,
        preconditions: Vec<Precondition>,
    ) {
        let source = Arc::new(GarbageSource { disk_key: disk_key.clone(), preconditions });
        let deletions = objects.into_iter().map(|object| PendingDeletion { object, source: source.clone() });
        self.state.pending_deletions.lock().extend(deletions);
    }
}

pub(super) async fn run_deletions(collector: Arc<Collector>) {
    let (context, failed) = (GcContext::new(&collector, GcPriority::Awake), FailedDeletions::default());
    futures::join!(context.delete_shared_batches(&failed), context.repeat_deletes(&failed));
}

impl GcContext<'_> {
    /// Deletes the garbage of all disks in shared requests. A slow request holds up no later one.
    async fn delete_shared_batches(self, failed: &FailedDeletions) {
        let take_round = move |previous_count| async move {
            tokio::time::sleep(self.collector.config.gc.awake_interval).await;
            let created_count = self.collector.store.get_created_object_count();
            Some((stream::iter(self.take_batches(failed, created_count - previous_count)), created_count))
        };
        let admit_batch = move |(batch, charged_count): (Vec<PendingDeletion>, usize)| async move {
            self.charge_deletions(charged_count).await;
            self.collector.deleter.admit_batches(self.priority, batch.len()).map(move |range| batch[range].to_vec())
        };
        let send_request = move |batch| self.delete_shared_batch(batch, failed);
        let batches = stream::unfold(self.collector.store.get_created_object_count(), take_round).flatten().boxed();
        batches.then(admit_batch).flatten().boxed().for_each_concurrent(CONCURRENT_REQUEST_COUNT, send_request).await;
    }

    async fn delete_shared_batch(self, batch: Vec<PendingDeletion>, failed: &FailedDeletions) {
        let groups = group_by_source(&batch);
        let list_keys =
            |group: &&[PendingDeletion]| Vec::from_iter(group.iter().map(|deletion| deletion.object.0.clone()));
        let keys = Vec::from_iter(groups.iter().map(list_keys));
        let key_groups = Vec::from_iter(
            keys.iter()
                .zip(&groups)
                .map(|(keys, group)| KeyGroup { keys, preconditions: &group[0].source.preconditions }),
        );
        let results = self.collector.deleter.try_delete_groups(self.get_requester(), &key_groups).await;
        for (group, result) in groups.into_iter().zip(results) {
            let disk_key = &group[0].source.disk_key;
            match result {
                Ok(()) => self.report_deletions(&list_objects(group)),
                Err(DeleteError::PreconditionFailed { .. }) => self.collector.request_collection(disk_key),
                Err(_) => failed.lock().entry(disk_key.clone()).or_default().extend_from_slice(group),
            }
        }
    }

    /// Takes the pending garbage, except that of the disks in `failed`, and returns it in batches, each with its cost in
    /// operations. The host has created `created_count` objects since the previous call.
    fn take_batches(self, failed: &FailedDeletions, created_count: u64) -> Vec<(Vec<PendingDeletion>, usize)> {
        let (state, mut deletions) = (&self.collector.state, Vec::new());
        for deletion in std::mem::take(&mut *state.pending_deletions.lock()) {
            failed.lock().get_mut(&deletion.source.disk_key).unwrap_or(&mut deletions).push(deletion);
        }
        let max_backlog_count = (self.collector.config.gc.rate * MAX_BACKLOG_SECONDS).saturating_as::<usize>();
        let mut uncharged_count = deletions.len().saturating_sub(max_backlog_count).min(created_count.saturating_as());
        let create_batch = |batch: &[PendingDeletion]| {
            let charged_count = batch.len().saturating_sub(uncharged_count);
            uncharged_count -= batch.len() - charged_count;
            (batch.to_vec(), charged_count)
        };
        deletions.chunks(state.limiter.get_batch_size()).map(create_batch).collect()
    }

    /// Gives each disk requests of its own, so that its undeletable objects or unreadable head keep no other garbage.
    async fn repeat_deletes(self, failed: &FailedDeletions) {
        let mut rounds = tokio::time::interval(self.collector.config.gc.awake_interval * RETRY_INTERVAL_FACTOR);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut running_keys, mut retries) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(disk_key) = retries.next() => drop(running_keys.take(&disk_key)),
                _ = rounds.tick() => {
                    for disk_key in failed.lock().keys().filter(|key| running_keys.insert((*key).clone())) {
                        retries.push(self.repeat_disk_deletes(disk_key.clone(), failed));
                    }
                }
            }
        }
    }

    /// Returns `disk_key` once its entry is removed from `failed`, or after an error.
    async fn repeat_disk_deletes(self, disk_key: DiskKey, failed: &FailedDeletions) -> DiskKey {
        let batch_size = self.collector.state.limiter.get_batch_size();
        loop {
            let batch = {
                let mut failed = failed.lock();
                let deletions = failed.entry(disk_key.clone()).or_default();
                let Some(count) =
                    group_by_source(&deletions[..batch_size.min(deletions.len())]).first().map(|group| group.len())
                else {
                    failed.remove(&disk_key);
                    return disk_key;
                };
                Vec::from_iter(deletions.drain(..count))
            };
            match self.try_delete_objects(&list_objects(&batch), &batch[0].source.preconditions).await {
                Ok(()) => {}
                Err(DeleteError::PreconditionFailed { .. }) => self.collector.request_collection(&disk_key),
                Err(error) => {
                    self.report_error(&disk_key, &error.into_engine_error());
                    failed.lock().entry(disk_key.clone()).or_default().extend(batch);
                    return disk_key;
                }
            }
        }
    }
}
