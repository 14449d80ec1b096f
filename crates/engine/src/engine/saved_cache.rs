//! Keeps the local cache over a restart or a crash.
//!
//! A copy or a restored backup of a bucket can assign a pack id again, if a release before 0.4.0 writes to
//! it. A saved cache is therefore restored only if the store has the final descriptor of the process that saved it.
//! A process that still runs, and has passed the cache on itself, needs only a log in the store. So does one that has
//! crashed, if the bucket is finalized: no such release can write to that.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_cache::StoreVersion;
use wakedisk_format::{LogDescriptor, LogId};
use wakedisk_store::Class;

use crate::bucket::{DescriptorStore, FormatGate};
use crate::log::OwnLogs;
use crate::packs::fetcher::Fetcher;

/// Guests are paused while the cache is saved.
const SAVE_TIMEOUT: Duration = Duration::from_millis(250);
/// A crash loses the segments that the cache has begun to use within this time.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces the nonce of the final descriptor while the process runs.
const RUNNING_NONCE: u64 = 0;

/// `descriptor` is the `Recovered` one of `log_id`, this process's last log.
pub(super) async fn save_cache(fetcher: &Fetcher, log_id: LogId, descriptor: &LogDescriptor) {
    let version = StoreVersion { log_id: log_id.into(), nonce: descriptor.nonce };
    _ = tokio::time::timeout(SAVE_TIMEOUT, fetcher.update_cache(move |cache| cache.save(version))).await;
}

/// Restores the cache, and then keeps it restorable.
pub(super) async fn persist_cache(
    fetcher: Arc<Fetcher>,
    descriptors: Arc<DescriptorStore>,
    gate: Arc<FormatGate>,
    logs: Arc<OwnLogs>,
) {
    let is_finalized = || gate.has_format_5();
    restore_cache(&fetcher, &descriptors, is_finalized()).await;
    let mut saved_bytes = 0;
    loop {
        let (log_id, used_bytes) =
            (logs.wait_for_active().await.id.into(), fetcher.cache().get_statistics().used_bytes);
        // A hand-over that has failed leaves a nonce that no later process knows.
        let is_replaced = fetcher.cache().get_saved_version().is_some_and(|version| version.nonce != RUNNING_NONCE);
        if is_finalized() && (std::mem::replace(&mut saved_bytes, used_bytes) != used_bytes || is_replaced) {
            fetcher.update_cache(move |cache| cache.save(StoreVersion { log_id, nonce: RUNNING_NONCE })).await;
        }
        tokio::time::sleep(SAVE_INTERVAL).await;
    }
}

async fn restore_cache(fetcher: &Fetcher, descriptors: &DescriptorStore, is_finalized: bool) {
    let Some(saved) = fetcher.update_cache(|cache| cache.find_saved()).await.flatten() else { return };
    let StoreVersion { log_id, nonce } = saved.store_version;
    let needs_only_log = saved.is_inherited() || nonce == RUNNING_NONCE && is_finalized;
    let log_id = LogId::from(log_id);
    if !descriptors
        .read_descriptor(Class::Control, log_id)
        .await
        .is_ok_and(|stored| needs_only_log || stored.descriptor.nonce == nonce)
    {
        tracing::warn!(log = %log_id, "discarding the saved cache: the store lacks the final descriptor of its log");
        return;
    }
    let mut remaining = Some(saved);
    while let Some(mut saved) = remaining {
        remaining = fetcher.update_cache(move |_| saved.restore_batch().then_some(saved)).await.flatten();
    }
    tracing::info!(byte_count = fetcher.cache().get_statistics().used_bytes, "restored the cache");
}
