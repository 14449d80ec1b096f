//! Passes over the heads in the bucket.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, DiskName, LogId, LogState};
use wakedisk_store::Class;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::deletions::run_deletions;
use super::{Collector, GcContext, GcReport, compute_hash};
use crate::bucket::{ListedHead, StoredDescriptor};
use crate::disk::Disk;
use crate::error::EngineError;
use crate::pacing::gc_rate::{GcPriority, HEAD_PAGE_COST};
use crate::util::supervisor::Supervisor;

const CONCURRENT_DISK_COUNT: usize = 64;
/// An awake disk observes its timers once in each pass interval, or this much later during a compaction.
const MAX_OBSERVATION_DELAY: Duration = Duration::from_secs(3600);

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
fn hash_disk_name(name: &DiskName) -> u64 {
    xxh3_64(name.as_str().as_bytes())
}

fn hash_disk_id(disk_id: DiskId) -> u64 {
    xxh3_64(&u128::from(disk_id).to_le_bytes())
}

/// The host whose `log_id` has the highest score collects the disk `name`.
fn compute_rendezvous_score(name: &DiskName, log_id: LogId) -> u64 {
    xxh3_64_with_seed(&u128::from(log_id).to_le_bytes(), hash_disk_name(name))
}

/// Lists every head, within the rate limit.
fn stream_heads(collector: &Collector) -> impl Stream<Item = ListedHead> + Send {
    collector
        .heads
        .stream_heads(Class::Gc, || collector.state.limiter.take_tokens(GcPriority::Sleeping, HEAD_PAGE_COST))
}

pub(crate) fn start_collector(collector: &Arc<Collector>, supervisor: &Arc<Supervisor>) {
    if collector.config.gc.is_enabled {
        supervisor.spawn_service("GC passes", run_passes(collector.clone()));
        supervisor.spawn_service("GC requests", run_requests(collector.clone()));
        supervisor.spawn_service("GC maintenance", run_maintenance(collector.clone()));
        supervisor.spawn_service("GC deletions", run_deletions(collector.clone()));
    }
}

/// Collects the disks that are assigned to this host, by rendezvous hashing, and skips those that have not changed.
async fn run_passes(collector: Arc<Collector>) {
    let (collector, config) = (&collector, &collector.config.gc);
    let audit_probability = config.pass_interval.div_duration_f64(config.audit_interval);
    loop {
        tokio::time::sleep(collector.environment.add_jitter(config.pass_interval * 4 / 3)).await;
        let own_log_id = collector.logs.wait_for_active().await.id;
        let log_ids = list_other_collectors(collector, own_log_id).await;
        let select_head = |ListedHead { key, etag, is_final_tombstone }| {
            let own_score = compute_rendezvous_score(&key.name, own_log_id);
            let is_own = log_ids.iter().all(|log_id| compute_rendezvous_score(&key.name, *log_id) <= own_score);
            let is_settled = || {
                let now = collector.environment.get_unix_time().as_secs();
                is_final_tombstone
                    || collector
                        .state
                        .settled
                        .lock()
                        .get(&compute_hash((&key, &etag)))
                        .is_some_and(|until| now < *until)
            };
            let is_audited = || collector.environment.generate_random() as f64 / (u64::MAX as f64) < audit_probability;
            std::future::ready((is_own && (!is_settled() || is_audited())).then_some(key))
        };
        let keys = stream_heads(collector).filter_map(select_head);
        let context = GcContext { is_maintenance_deferred: true, ..GcContext::new(collector, GcPriority::Sleeping) };
        context.run_pass(keys.boxed(), false, |_| true).await;
    }
}

/// Returns the other logs to which disks are assigned. One that cannot be recovered gets none, although it stays listed.
async fn list_other_collectors(collector: &Collector, own_log_id: LogId) -> Vec<LogId> {
    let select_log = |log_id: LogId| async move {
        collector.state.limiter.take_tokens(GcPriority::Sleeping, 1).await;
        let is_collecting = match collector.descriptors.read_descriptor(Class::Gc, log_id).await {
            Ok(StoredDescriptor { descriptor, .. }) => {
                descriptor.state == LogState::Active
                    && !descriptor.is_gc_disabled
                    && !collector.gate.is_excluded(descriptor.features)
            }
            // A host of a later release has written it.
            Err(error) => matches!(error, EngineError::UnsupportedFormat(_)),
        };
        Vec::from_iter(is_collecting.then_some(log_id))
    };
    let mut log_ids = collector.descriptors.list_logs(Class::Gc).await;
    log_ids.retain(|log_id| *log_id != own_log_id);
    stream::iter(log_ids).map(select_log).buffered(CONCURRENT_DISK_COUNT).concat().await
}

/// Collects the disks that this host's operations have left garbage on.
async fn run_requests(collector: Arc<Collector>) {
    loop {
        collector.state.request_added.notified().await;
        tokio::time::sleep(collector.config.gc.awake_interval).await;
        let requests = std::mem::take(&mut *collector.state.requests.lock());
        let context = GcContext { is_maintenance_deferred: true, ..GcContext::new(&collector, GcPriority::Sleeping) };
        for is_awake_swept in [false, true] {
            let keys = requests.iter().filter(|(_, is_swept)| **is_swept == is_awake_swept).map(|(key, _)| key.clone());
            context.collect_disks(stream::iter(Vec::from_iter(keys)).boxed(), is_awake_swept).await;
        }
    }
}

/// Runs the merges and compactions of sleeping disks, which can take minutes, so that no pass or request waits for them.
async fn run_maintenance(collector: Arc<Collector>) {
    let (context, state) = (GcContext::new(&collector, GcPriority::Sleeping), &collector.state);
    let (mut running_keys, mut collections) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        let free_count = CONCURRENT_DISK_COUNT - running_keys.len();
        let keys: Vec<DiskKey> = state
            .maintenance_requests
            .lock()
            .extract_if(.., |key| !running_keys.contains(key))
            .take(free_count)
            .collect();
        for key in keys {
            running_keys.insert(key.clone());
            collections.push(context.collect_disks(stream::iter([key.clone()]).boxed(), false).map(|()| key));
        }
        tokio::select! {
            biased;
            Some(key) = collections.next() => drop(running_keys.take(&key)),
            () = state.maintenance_requested.notified() => {}
        }
    }
}

impl<'a> GcContext<'a> {
    /// Collects the disks at `keys` and the export pins of the disks that satisfy `is_selected`, and then removes the timers
    /// that this has not observed.
    async fn run_pass(
        self,
        keys: stream::BoxStream<'a, DiskKey>,
        is_awake_swept: bool,
        is_selected: impl Fn(DiskId) -> bool,
    ) {
        let started_at = Instant::now();
        self.collect_disks(keys, is_awake_swept).await;
        self.sweep_export_pins(is_selected).await;
        let max_idle_duration = started_at.elapsed() + self.collector.config.gc.pass_interval + MAX_OBSERVATION_DELAY;
        self.collector.state.timers.remove_idle_timers(max_idle_duration);
    }

    /// Collects the disks at `keys`, and then the disks that this has affected.
    async fn collect_disks(self, mut keys: stream::BoxStream<'a, DiskKey>, is_awake_swept: bool) {
        let mut followed_successors = BTreeSet::new();
        for round in 0.. {
            // The holder of an affected disk may not know of the packs that it has just inherited.
            let is_awake_swept = is_awake_swept || round > 0;
            let collect = |key| async move { (self.collect_disk(&key, is_awake_swept).await, key) };
            let mut outcomes = keys.map(collect).buffer_unordered(CONCURRENT_DISK_COUNT);
            let mut affected_disks = BTreeSet::new();
            while let Some((outcome, key)) = outcomes.next().await {
                if !self.is_dry_run {
                    affected_disks.extend(outcome.affected_disks);
                    // Only the last of a chain of successors collects the packs of an affected disk. A transfer does
                    // not change the successor's head, and the host that made it may have stopped since.
                    if let Some(successor) = outcome.successor {
                        let (hash, mut settled) =
                            (compute_hash((&key, &successor)), self.collector.state.settled.lock());
                        let is_new = !is_awake_swept && settled.get(&hash).is_none();
                        settled.insert(hash, u64::MAX);
                        if (round > 0 || is_new) && followed_successors.insert(successor.clone()) {
                            affected_disks.insert(successor);
                        }
                    }
                    if let Some(etag) = outcome.version.filter(|_| outcome.is_settled) {
                        self.collector
                            .state
                            .settled
                            .lock()
                            .insert(compute_hash((&key, &etag)), outcome.next_expiry.unwrap_or(u64::MAX));
                    }
                }
            }
            if affected_disks.is_empty() {
                return;
            }
            keys = stream::iter(affected_disks).boxed();
        }
    }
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
        let select_head = move |ListedHead { key, .. }| {
            std::future::ready((hash_disk_name(&key.name) % options.shard_count == options.shard_index).then_some(key))
        };
        let keys = stream_heads(self).filter_map(select_head);
        let context = GcContext {
            is_dry_run: options.is_dry_run,
            report: Some(report),
            ..GcContext::new(self, GcPriority::Sleeping)
        };
        if !options.is_dry_run {
            let expire_snapshots = |disk: Arc<Disk>| async move { context.expire_awake_snapshots(&disk).await };
            stream::iter(awake_disks).for_each_concurrent(CONCURRENT_DISK_COUNT, expire_snapshots).await;
        }
        let is_selected = |disk_id| hash_disk_id(disk_id) % options.shard_count == options.shard_index;
        context.run_pass(keys.boxed(), true, is_selected).await;
    }
}

/// The expected values come from the reference implementation of XXH3.
#[test]
fn assigns_disks_by_hashes_that_are_stable_between_builds() {
    let name: DiskName = "agent-1".parse().unwrap();
    assert_eq!(hash_disk_name(&name), 0xa4fa_c5cd_b831_c7ae);
    assert_eq!(compute_rendezvous_score(&name, 7.into()), 0x4c8b_0adf_2c36_8d7d);
}
