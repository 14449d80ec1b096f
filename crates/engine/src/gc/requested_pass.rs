//! The pass over all heads that an operator requests.

use std::num::NonZeroU64;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskName, GcEntry};
use wakedisk_store::Class;
use xxhash_rust::xxh3::xxh3_64;

use super::{CONCURRENT_DISK_COUNT, Collector, GcContext, GcReport, Scope};
use crate::bucket::ListedHead;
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

impl Collector {
    /// See [`crate::Engine::collect_garbage`].
    pub async fn collect_garbage(
        self: &Arc<Self>,
        options: GcOptions,
        awake_disks: Vec<Arc<Disk>>,
        report: &Mutex<GcReport>,
    ) {
        // An operator may have restored a head.
        self.heads.clear_missing_ancestors();
        let (started_at, is_own) = (Instant::now(), move |hash: u64| hash % options.shard_count == options.shard_index);
        let select_head = move |ListedHead { key, .. }| {
            std::future::ready(is_own(hash_disk_name(&key.name)).then(|| GcEntry::from_key(&key)))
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
        context.process_entries(stream_heads(self).filter_map(select_head).boxed()).await;
        context.sweep_export_pins(|disk_id| is_own(hash_disk_id(disk_id))).await;
        if !self.config.gc.is_enabled && !options.is_dry_run {
            context.process_all_batches(is_own).await;
        }
        self.remove_idle_timers(started_at.elapsed());
    }
}

impl GcContext<'_> {
    /// Stands in for the polls where no host collects by itself, and the clock therefore stands still. A pass has just
    /// examined every disk, so only the timers of the entries matter.
    async fn process_all_batches(self, is_own: impl Fn(u64) -> bool) {
        let collector = self.collector;
        for key in collector.queue.list_all_batches().await.into_iter().filter(|key| is_own(key.nonce)) {
            if let Some((batch, _)) = collector.queue.read_batch(key).await {
                collector.restore_timers(&batch.entries).await;
                let entries = batch.entries.iter().filter(|entry| !entry.timers.is_empty()).cloned();
                self.process_entries(stream::iter(Vec::from_iter(entries)).boxed()).await;
                collector.finish_batches(vec![batch]).await;
            }
        }
    }
}
