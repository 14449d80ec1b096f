//! Deletes the garbage of awake disks. The inventories no longer have it, so a delete is repeated until it succeeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use az::SaturatingAs;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{Collection, Collector};
use crate::pacing::gc_rate::GcPriority;

/// Failed deletes are repeated at this multiple of `awake_interval`.
const RETRY_INTERVAL_FACTOR: u32 = 5;
const CONCURRENT_DIRECTORY_COUNT: usize = 16;
/// A throttled request has a few keys, and takes seconds.
const CONCURRENT_REQUEST_COUNT: usize = 256;
/// Garbage that `GcConfig::rate` cannot delete in this many seconds is deleted as fast as the host creates objects.
const MAX_BACKLOG_SECONDS: f64 = 10.0;

/// The keys and sizes of the garbage in each directory that had an object in a failed request.
type FailedObjects = Mutex<BTreeMap<String, Vec<(String, u64)>>>;

fn get_directory(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(directory, _)| directory)
}

pub(super) async fn run_deletions(collector: Arc<Collector>) {
    let (collection, failed_objects) = (Collection::new(&collector, GcPriority::Awake), FailedObjects::default());
    futures::join!(collection.delete_shared_batches(&failed_objects), collection.repeat_deletes(&failed_objects));
}

impl Collection<'_> {
    /// Deletes the garbage of all disks in shared requests. A slow request holds up no later one.
    async fn delete_shared_batches(self, failed_objects: &FailedObjects) {
        let deleter = &self.collector.deleter;
        let take_round = move |previous_count| async move {
            tokio::time::sleep(self.collector.config.gc.awake_interval).await;
            let created_count = self.collector.store.get_created_object_count();
            Some((stream::iter(self.take_batches(failed_objects, created_count - previous_count)), created_count))
        };
        let admit_batch = move |(objects, charged_count): (Vec<(String, u64)>, usize)| async move {
            self.charge_operations(charged_count).await;
            deleter.admit_batches(self.priority, objects.len()).map(move |range| objects[range].to_vec())
        };
        let send_request = move |objects: Vec<(String, u64)>| async move {
            let keys: Vec<String> = objects.iter().map(|(key, _)| key.clone()).collect();
            if deleter.try_delete_batch(self.get_requester(), &keys).await.is_ok() {
                return self.report_deletions(&objects);
            }
            // The store's health reports the rejection.
            for object in objects {
                failed_objects.lock().entry(get_directory(&object.0).to_owned()).or_default().push(object);
            }
        };
        let batches = stream::unfold(self.collector.store.get_created_object_count(), take_round).flatten().boxed();
        batches.then(admit_batch).flatten().boxed().for_each_concurrent(CONCURRENT_REQUEST_COUNT, send_request).await;
    }

    /// Takes the pending garbage, except in the directories of `failed_objects`, and returns it in batches, each with
    /// its cost in operations. The host has created `created_count` objects since the previous call.
    fn take_batches(self, failed_objects: &FailedObjects, created_count: u64) -> Vec<(Vec<(String, u64)>, usize)> {
        let (state, mut objects) = (&self.collector.state, Vec::new());
        for object in std::mem::take(&mut *state.pending_deletions.lock()) {
            failed_objects.lock().get_mut(get_directory(&object.0)).unwrap_or(&mut objects).push(object);
        }
        let max_backlog_count = (self.collector.config.gc.rate * MAX_BACKLOG_SECONDS).saturating_as::<usize>();
        let mut uncharged_count = objects.len().saturating_sub(max_backlog_count).min(created_count.saturating_as());
        let create_batch = |batch: &[(String, u64)]| {
            let charged_count = batch.len().saturating_sub(uncharged_count);
            uncharged_count -= batch.len() - charged_count;
            (batch.to_vec(), charged_count)
        };
        objects.chunks(state.limiter.get_batch_size()).map(create_batch).collect()
    }

    /// Gives each directory requests of its own, so that one disk's undeletable objects keep no other garbage.
    async fn repeat_deletes(self, failed_objects: &FailedObjects) {
        let batch_size = self.collector.state.limiter.get_batch_size();
        let delete_directory = |directory: String| async move {
            loop {
                let batch = {
                    let mut failed_objects = failed_objects.lock();
                    let objects = failed_objects.entry(directory.clone()).or_default();
                    if objects.is_empty() {
                        return drop(failed_objects.remove(&directory));
                    }
                    Vec::from_iter(objects.drain(..batch_size.min(objects.len())))
                };
                if self.delete_objects(&batch).await.is_err() {
                    return failed_objects.lock().entry(directory).or_default().extend(batch);
                }
            }
        };
        loop {
            tokio::time::sleep(self.collector.config.gc.awake_interval * RETRY_INTERVAL_FACTOR).await;
            let directories = Vec::from_iter(failed_objects.lock().keys().cloned());
            stream::iter(directories).for_each_concurrent(CONCURRENT_DIRECTORY_COUNT, delete_directory).await;
        }
    }
}
