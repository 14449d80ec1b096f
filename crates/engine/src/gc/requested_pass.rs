//! The pass over all disks that an operator requests.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskName, GcEntry};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST};
use xxhash_rust::xxh3::xxh3_64;

use super::{CONCURRENT_DISK_COUNT, Collector, GcContext, GcReport, Scope, compute_hash};
use crate::bucket::{KeyRange, ListedHead};
use crate::disk::Disk;
use crate::pacing::gc_rate::{GcPriority, HEAD_PAGE_COST};

#[derive(Debug, Clone, Copy)]
pub struct GcOptions {
    /// Changes nothing, and reports what would be done.
    pub is_dry_run: bool,
    /// Several hosts can divide a pass: each takes one of `shard_count` disjoint sets of disks.
    pub shard_index: u64,
    pub shard_count: NonZeroU64,
}

impl Default for GcOptions {
    fn default() -> Self {
        Self { is_dry_run: false, shard_index: 0, shard_count: NonZeroU64::MIN }
    }
}

/// Hosts divide the disks by this value, so it must be the same in every build. `std::hash::Hash` does not ensure that.
pub(super) fn hash_disk_name(name: &DiskName) -> u64 {
    xxh3_64(name.as_str().as_bytes())
}

fn hash_disk_id(disk_id: DiskId) -> u64 {
    xxh3_64(&u128::from(disk_id).to_le_bytes())
}

/// Lists every head, within the rate limit.
pub(super) fn stream_heads(collector: &Collector) -> impl Stream<Item = ListedHead> + Send {
    collector
        .heads
        .stream_heads(Class::Gc, || collector.state.limiter.take_tokens(GcPriority::Sleeping, HEAD_PAGE_COST))
}

/// Lists the heads that are not finished, within the rate limit. A head in both indexes is yielded twice.
fn stream_indexed_keys(collector: &Collector) -> impl Stream<Item = DiskKey> + Send {
    let stream_index = move |kind: IndexKind| {
        let list_page = move |range: Option<KeyRange>| async move {
            let range = range?;
            collector.state.limiter.take_tokens(GcPriority::Sleeping, 1).await;
            let page = collector.index.list_page(Class::Gc.into(), kind, &range, MAX_KEYS_PER_REQUEST).await;
            Some((stream::iter(page.keys), page.next_after.map(|after| range.with_after(after))))
        };
        stream::unfold(Some(KeyRange::default()), list_page).flatten()
    };
    // Rule `ListLiveBeforeDeleted`.
    stream_index(IndexKind::Live).chain(stream_index(IndexKind::Deleted))
}

impl Collector {
    /// See [`crate::Engine::collect_garbage`]. `find_leftovers` yields the work on the heads that the indexes omit.
    pub async fn collect_garbage(
        self: &Arc<Self>,
        options: GcOptions,
        awake_disks: Vec<Arc<Disk>>,
        find_leftovers: impl Future<Output = Vec<GcEntry>>,
        report: &Mutex<GcReport>,
    ) {
        // An operator may have restored a head.
        self.heads.clear_missing_ancestors();
        let (started_at, is_own) = (Instant::now(), move |hash: u64| hash % options.shard_count == options.shard_index);
        let mut listed_hashes = BTreeSet::new();
        let select_key = move |key: DiskKey| {
            let is_selected = is_own(hash_disk_name(&key.name)) && listed_hashes.insert(compute_hash(&key));
            std::future::ready(is_selected.then(|| GcEntry::from_key(&key)))
        };
        let context = GcContext {
            is_dry_run: options.is_dry_run,
            scope: Scope::Request,
            report: Some(report),
            ..GcContext::new(self, GcPriority::Sleeping)
        };
        if !options.is_dry_run {
            let expire_snapshots = |disk: Arc<Disk>| async move { context.expire_awake_snapshots(&disk).await };
            stream::iter(awake_disks).for_each_concurrent(CONCURRENT_DISK_COUNT, expire_snapshots).await;
        }
        let is_indexed = self.index.is_complete();
        let keys = if is_indexed {
            stream_indexed_keys(self).boxed()
        } else {
            stream_heads(self).map(|listed| listed.key).boxed()
        };
        context.process_entries(keys.filter_map(select_key).boxed()).await;
        if is_indexed && options.shard_index == 0 {
            context.process_entries(stream::iter(find_leftovers.await).boxed()).await;
        }
        context.sweep_export_pins(|disk_id| is_own(hash_disk_id(disk_id))).await;
        if !self.config.gc.is_enabled && !options.is_dry_run {
            context.process_all_batches(is_own).await;
        }
        self.remove_idle_timers(started_at.elapsed());
    }
}

impl GcContext<'_> {
    /// Stands in for the polls where no host collects by itself, and the clock therefore stands still. A pass has just
    /// examined every disk, so only the timers and the entries of labels and tenants matter.
    async fn process_all_batches(self, is_own: impl Fn(u64) -> bool) {
        let collector = self.collector;
        for key in collector.queue.list_all_batches().await.into_iter().filter(|key| is_own(key.nonce)) {
            if let Some((batch, _)) = collector.queue.read_batch(key).await {
                collector.restore_timers(&batch.entries).await;
                let entries = batch
                    .entries
                    .iter()
                    .filter(|entry| {
                        !entry.timers.is_empty() || !entry.label_entries.is_empty() || entry.tenant.is_some()
                    })
                    .cloned();
                self.process_entries(stream::iter(Vec::from_iter(entries)).boxed()).await;
                collector.finish_batches(vec![batch]).await;
            }
        }
    }
}
