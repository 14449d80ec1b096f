//! Passes over the heads in the bucket.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{DiskKey, FINAL_TOMBSTONE_SIZE, keys};
use wakedisk_store::{Class, ListedObject, MAX_KEYS_PER_REQUEST};

use super::limiter::Lane;
use super::{Collection, GcReport, awake, compute_hash};
use crate::Engine;
use crate::context::Context;

const CONCURRENT_DISK_COUNT: usize = 64;
/// Every host lists all heads. This cost keeps its request rate low, and independent of the fleet's size.
const HEAD_PAGE_COST: usize = 100;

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

/// Lists every head. With `Class::Gc`, the requests count against the rate limit.
pub(crate) fn stream_heads(context: &Context, class: Class) -> impl Stream<Item = (DiskKey, ListedObject)> + Send {
    let list_page = move |cursor: Option<Option<String>>| async move {
        let after = cursor?;
        if class == Class::Gc && after.is_some() {
            context.collector.limiter.take_tokens(Lane::Sleeping, HEAD_PAGE_COST).await;
        }
        let page =
            context.store.list_page(class.into(), keys::HEADS_PREFIX, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
        let cursor = page.is_truncated.then(|| page.objects.last().map(|object| object.key.clone()).or(after));
        let parse_object = |object: ListedObject| Some((keys::parse_head_key(&object.key)?, object));
        Some((stream::iter(page.objects.into_iter().filter_map(parse_object).collect::<Vec<_>>()), cursor))
    };
    stream::unfold(Some(None), list_page).flatten()
}

pub(crate) fn start_collector(context: &Arc<Context>) {
    if context.config.gc.is_enabled {
        context.spawn_background(run_passes(context.clone()));
        context.spawn_background(run_requests(context.clone()));
        context.spawn_background(awake::run_deletions(context.clone()));
    }
}

/// Collects this host's share of the disks, by rendezvous hashing, and skips those that have not changed.
async fn run_passes(context: Arc<Context>) {
    let (context, config) = (&context, &context.config.gc);
    let audit_probability = config.pass_interval.div_duration_f64(config.audit_interval);
    loop {
        tokio::time::sleep(context.environment.add_jitter(config.pass_interval * 4 / 3)).await;
        let (own_log_id, log_ids) = (context.logs.wait_for_active().await.id, context.list_logs(Class::Gc).await);
        let select_head = |(key, object): (DiskKey, ListedObject)| {
            let name_hash = compute_hash(&key.name);
            let own_score = compute_hash((name_hash, own_log_id));
            let is_own = log_ids.iter().all(|log_id| compute_hash((name_hash, log_id)) <= own_score);
            let is_settled = || {
                object.size == FINAL_TOMBSTONE_SIZE
                    || context.collector.settled.lock().get(&compute_hash((&key, &object.etag))).is_some()
            };
            let is_audited = || context.environment.generate_random() as f64 / (u64::MAX as f64) < audit_probability;
            std::future::ready((is_own && (!is_settled() || is_audited())).then_some(key))
        };
        let keys = stream_heads(context, Class::Gc).filter_map(select_head);
        Collection::new(context, Lane::Sleeping).collect_disks(keys.boxed(), false).await;
    }
}

/// Collects the disks that this host's operations have left garbage on.
async fn run_requests(context: Arc<Context>) {
    loop {
        context.collector.request_added.notified().await;
        tokio::time::sleep(context.config.gc.awake_interval).await;
        let keys = std::mem::take(&mut *context.collector.requests.lock());
        Collection::new(&context, Lane::Sleeping).collect_disks(stream::iter(keys).boxed(), false).await;
    }
}

impl<'a> Collection<'a> {
    /// Collects the disks at `keys`, and then the ancestors that they stopped pinning.
    async fn collect_disks(self, mut keys: stream::BoxStream<'a, DiskKey>, is_awake_swept: bool) {
        loop {
            let collect = |key| async move { (self.collect_disk(&key, is_awake_swept).await, key) };
            let mut outcomes = keys.map(collect).buffer_unordered(CONCURRENT_DISK_COUNT);
            let mut parents = BTreeSet::new();
            while let Some((outcome, key)) = outcomes.next().await {
                if !self.is_dry_run {
                    parents.extend(outcome.unpinned_parent);
                    if let Some(etag) = outcome.settled {
                        self.context.collector.settled.lock().insert(compute_hash((&key, &etag)), ());
                    }
                }
            }
            if parents.is_empty() {
                return;
            }
            keys = stream::iter(parents).boxed();
        }
    }
}

impl Engine {
    /// Examines every disk now, within the rate limit, and keeps `report` up to date. Disks that are awake lose their
    /// unreferenced packs; the rest of their collection is their holder's.
    pub async fn collect_garbage(&self, options: GcOptions, report: &Mutex<GcReport>) {
        let select_head = move |(key, _): (DiskKey, ListedObject)| {
            std::future::ready((compute_hash(&key.name) % options.shard_count == options.shard_index).then_some(key))
        };
        let keys = stream_heads(&self.context, Class::Gc).filter_map(select_head);
        let collection = Collection {
            context: &self.context,
            lane: Lane::Sleeping,
            is_dry_run: options.is_dry_run,
            report: Some(report),
        };
        collection.collect_disks(keys.boxed(), true).await;
    }
}
