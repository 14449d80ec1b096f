//! Deletes objects at the rate that the store allows.

use std::ops::Range;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use wakedisk_store::{Requester, Store, StoreError};

use crate::error::Result;
use crate::pacing::deletion::DeletionPacer;
use crate::pacing::gc_rate::GcPriority;

const CONCURRENT_BATCH_COUNT: usize = 32;

pub(crate) struct Deleter {
    store: Arc<Store>,
    pacer: DeletionPacer,
}

impl Deleter {
    pub fn new(store: Arc<Store>) -> Arc<Self> {
        Arc::new(Self { store, pacer: DeletionPacer::new() })
    }

    /// Deletes `keys` at the pace that the store allows, ahead of the garbage of sleeping disks.
    pub async fn delete_keys(&self, requester: Requester, keys: &[String]) {
        self.admit_batches(GcPriority::Awake, keys)
            .for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| self.store.delete(requester, &keys[batch]))
            .await;
    }

    /// Like [`Self::delete_keys`], but stops at the first request that the store rejects.
    pub async fn try_delete_keys(
        &self,
        requester: Requester,
        priority: GcPriority,
        keys: &[String],
    ) -> Result<(), StoreError> {
        self.admit_batches(priority, keys)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| self.store.try_delete(requester, &keys[batch]))
            .await
    }

    /// Yields consecutive index ranges of `keys`, each when it may be deleted.
    fn admit_batches(&self, priority: GcPriority, keys: &[String]) -> impl Stream<Item = Range<usize>> {
        stream::unfold(0, move |start: usize| async move {
            if start == keys.len() {
                return None;
            }
            let end = start + self.pacer.admit_batch(&self.store, priority, keys.len() - start).await;
            Some((start..end, end))
        })
    }
}
