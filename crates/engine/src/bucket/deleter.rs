//! Deletes objects at the rate that the store allows.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use wakedisk_store::{Requester, Store, StoreError};

use crate::error::Result;
use crate::pacing::deletion::DeletionPacer;
use crate::pacing::gc_rate::GcPriority;

const CONCURRENT_BATCH_COUNT: usize = 32;
/// So many rounds wait for the pacer at once, which keeps it busy between two rounds.
const ADMITTED_ROUND_COUNT: usize = 8;
/// A throttled batch has a few keys, and takes seconds.
const CONCURRENT_ROUND_BATCH_COUNT: usize = 256;
/// A request takes one more batch for each so many unfinished ones, which bounds them however long each is throttled.
const REQUESTS_PER_MERGED_BATCH: usize = 32;

pub(crate) struct Deleter {
    store: Arc<Store>,
    pacer: DeletionPacer,
    /// Each unfinished request holds a clone.
    request_token: Arc<()>,
}

impl Deleter {
    pub fn new(store: Arc<Store>) -> Arc<Self> {
        Arc::new(Self { store, pacer: DeletionPacer::new(), request_token: Arc::default() })
    }

    /// Deletes `keys` at the pace that the store allows, ahead of the garbage of sleeping disks.
    pub async fn delete_keys(&self, requester: Requester, keys: &[String]) {
        self.admit_batches(GcPriority::Awake, keys.len())
            .for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| {
                self.count_request(self.store.delete(requester, &keys[batch]))
            })
            .await;
    }

    /// Like [`Self::delete_keys`] for each of `rounds`. A slow request holds up neither its round nor a later one.
    pub async fn delete_rounds(&self, requester: Requester, rounds: BoxStream<'_, Vec<String>>) {
        let admit_round = |keys: Vec<String>| {
            self.admit_batches(GcPriority::Awake, keys.len()).map(move |batch| keys[batch].to_vec()).boxed()
        };
        let delete_batch =
            |keys: Vec<String>| async move { self.count_request(self.store.delete(requester, &keys)).await };
        let batches = rounds.flat_map_unordered(ADMITTED_ROUND_COUNT, admit_round).boxed();
        batches.for_each_concurrent(CONCURRENT_ROUND_BATCH_COUNT, delete_batch).await;
    }

    /// Like [`Self::delete_keys`], but stops at the first request that the store rejects.
    pub async fn try_delete_keys(
        &self,
        requester: Requester,
        priority: GcPriority,
        keys: &[String],
    ) -> Result<(), StoreError> {
        self.admit_batches(priority, keys.len())
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| self.try_delete_batch(requester, &keys[batch]))
            .await
    }

    /// Deletes `keys`, which [`Self::admit_batches`] has admitted.
    pub async fn try_delete_batch(&self, requester: Requester, keys: &[String]) -> Result<(), StoreError> {
        self.count_request(self.store.try_delete(requester, keys)).await
    }

    async fn count_request<T>(&self, request: impl Future<Output = T>) -> T {
        let _token = self.request_token.clone();
        request.await
    }

    /// Yields consecutive index ranges of `key_count` keys, each when it may be deleted.
    pub fn admit_batches(&self, priority: GcPriority, key_count: usize) -> impl Stream<Item = Range<usize>> {
        stream::unfold(0, move |start: usize| async move {
            if start == key_count {
                return None;
            }
            let mut end = start;
            for _ in 0..=Arc::strong_count(&self.request_token) / REQUESTS_PER_MERGED_BATCH {
                if end < key_count {
                    end += self.pacer.admit_batch(&self.store, priority, key_count - end).await;
                }
            }
            Some((start..end, end))
        })
    }
}
