//! The stored batches of GC's queue. A claim only keeps hosts from repeating each other's work.

use wakedisk_format::{GC_QUEUE_PREFIX, GcBatch, GcBatchKey, GcEntry, encode_object};
use wakedisk_store::{Class, ETag, WriteOutcome};

use super::{GcQueue, add_duration, read_object};
use crate::error::EngineError;

/// An idle host receives this many keys that are not due in each poll.
const KEYS_PER_PAGE: usize = 100;

/// One version of a batch.
#[derive(Clone)]
pub(crate) struct StoredBatch {
    pub key: String,
    pub entries: Vec<GcEntry>,
    etag: ETag,
}

impl GcQueue {
    pub(super) async fn create_batch(
        &self,
        class: Class,
        key: GcBatchKey,
        entries: Vec<GcEntry>,
        is_hedged: bool,
    ) -> Option<StoredBatch> {
        let (key, batch) = (key.format(), GcBatch { entries, ..GcBatch::default() });
        let copy_count = if is_hedged { self.hedges.choose_write_copy_count(class, &key, 0) } else { 1 };
        let outcome = self.store.create_hedged(class.into(), &key, encode_object(&key, &batch), copy_count).await;
        // Otherwise an earlier attempt has landed, and a host has claimed the batch.
        let WriteOutcome::Written(etag) = outcome else { return None };
        Some(StoredBatch { key, entries: batch.entries, etag })
    }

    /// Returns the batches in one page that are due, and the key after which further ones may follow.
    pub async fn list_due_batches(&self, after: Option<&str>) -> (Vec<GcBatchKey>, Option<String>) {
        let now = self.clock.get_reading().await.get_time();
        let mut page = self.store.list_page(Class::Gc.into(), GC_QUEUE_PREFIX, after, KEYS_PER_PAGE).await;
        let mut batch_keys = Vec::from_iter(page.objects.iter().filter_map(|object| GcBatchKey::parse(&object.key)));
        let has_more = page.is_truncated && batch_keys.last().is_none_or(|key| key.due_at <= now);
        batch_keys.retain(|key| key.due_at <= now);
        (batch_keys, page.objects.pop().map(|object| object.key).filter(|_| has_more))
    }

    pub async fn list_all_batches(&self) -> Vec<GcBatchKey> {
        let objects = self.store.list_all(Class::Gc.into(), GC_QUEUE_PREFIX, None).await;
        objects.iter().filter_map(|object| GcBatchKey::parse(&object.key)).collect()
    }

    /// Returns the batch and the time until which it is claimed. A damaged batch has no entries: the audit finds its work.
    pub async fn read_batch(&self, key: GcBatchKey) -> Option<(StoredBatch, u64)> {
        let key = key.format();
        let (GcBatch { entries, claimed_until, .. }, etag) = match read_object(&self.store, &key).await? {
            (Err(EngineError::UnsupportedFormat(_)), _) => return None,
            (batch, etag) => (batch.unwrap_or_default(), etag),
        };
        Some((StoredBatch { key, entries, etag }, claimed_until))
    }

    /// Returns `None` if the batch is gone, or another host works on it. Rule `ExpireClaims`.
    pub async fn read_unclaimed_batch(&self, key: GcBatchKey) -> Option<StoredBatch> {
        let (stored, claimed_until) = self.read_batch(key).await?;
        (claimed_until <= self.clock.get_reading().await.get_time()).then_some(stored)
    }

    /// Also makes the first claim. Returns false if another host has claimed or deleted the batch.
    pub async fn renew_claim(&self, stored: &mut StoredBatch) -> bool {
        let claimed_until = add_duration(self.clock.get_reading().await.get_time(), self.get_claim_duration());
        let batch =
            GcBatch { entries: stored.entries.clone(), claimed_until, nonce: self.environment.generate_random() };
        let body = encode_object(&stored.key, &batch);
        let outcome = self.store.swap(Class::Gc.into(), &stored.key, &stored.etag, body).await;
        let WriteOutcome::Written(etag) = outcome else { return false };
        stored.etag = etag;
        true
    }
}
