//! Garbage collection and compaction. `docs/internals/garbage-collection.md` describes them.
//!
//! One version of a head names every root and the watermark, and what it shows to be garbage stays garbage. A
//! collector therefore needs no lock: any number may run at once, and pause for any time. Only a restore of the bucket
//! undoes a version, so each DELETE has that version as its precondition.

mod audit;
mod awake;
mod awake_disks;
mod compaction;
mod compatible_passes;
mod deletions;
mod entries;
mod examinations;
mod follow_up;
mod fork_chains;
mod gaps;
mod id_scans;
mod inheritance;
mod jobs;
mod late_puts;
mod maintenance;
mod pins;
mod purge_notices;
mod references;
mod relocation;
mod requested_pass;
mod retention;
mod roots;
mod sleeping;
mod snapshot_merges;
mod snapshot_pages;
mod successors;
mod timers;
mod tombstones;
mod unflushed;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::SaturatingAs;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, GcEntry, Head, Successor, keys};
use wakedisk_store::{Class, Direction, ETag, Environment, ListedObject, MAX_KEYS_PER_REQUEST, Requester, Store};

pub(crate) use self::awake::run_awake_collection;
use self::awake_disks::AwakeDisks;
use self::deletions::PendingDeletion;
use self::examinations::ExaminationLocks;
use self::follow_up::FollowUp;
use self::jobs::Job;
use self::purge_notices::PendingNotice;
pub(crate) use self::purge_notices::run_cache_erasure;
pub use self::requested_pass::GcOptions;
use self::timers::VersionTimers;
use crate::bucket::{
    DeleteError, Deleter, DescriptorStore, FormatGate, GcQueue, HeadIndex, HeadStore, KeyGroup, Precondition,
    StoredHead,
};
use crate::config::{EngineConfig, GcConfig};
use crate::error::{EngineError, Result};
use crate::log::OwnLogs;
use crate::metrics::Metric;
use crate::pacing::compaction::HostExcess;
use crate::pacing::gc_rate::{GcPriority, RateLimit, RateLimiter};
use crate::packs::PackStore;
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::supervisor::Supervisor;

/// Bounds the heads that passes skip until the bucket is finalized, at about 50 bytes each.
const MAX_EXAMINED_VERSION_COUNT: u64 = 1 << 20;
const MAX_CACHED_PARENT_COUNT: u64 = 1024;
const MAX_CACHED_SUCCESSOR_COUNT: u64 = 32_768;
const CONCURRENT_DISK_COUNT: usize = 64;
/// Enough for one disk to use the whole rate at the store's usual latency.
const CONCURRENT_DELETE_COUNT: usize = 8;
/// An awake disk observes its timers once in each pass interval, or this much later during a compaction.
const MAX_OBSERVATION_DELAY: Duration = Duration::from_secs(3600);
const MAX_REPORTED_ERROR_COUNT: usize = 100;
/// The most by which throttling multiplies the cost of the PUTs for sleeping disks.
const MAX_THROTTLED_COST: f64 = 16.0;
/// A PUT costs about ten times as much as a GET, and competes with commits.
const PUT_COST: usize = 10;
/// The packs of awake disks that a host moves at once, which bounds the memory of compaction. One disk may use them all.
const AWAKE_STEP_COUNT: usize = 6;

/// What collecting a disk leaves for later.
#[derive(Debug, Default)]
struct DiskOutcome {
    /// The newest version of the head that the collection worked from.
    version: Option<ETag>,
    /// Whether there is nothing more to do for as long as `version` stays.
    is_settled: bool,
    /// Ancestors and descendants on which this collection may have left garbage.
    affected_disks: Vec<DiskKey>,
    /// The disk that already owned this one's packs: its last successor, or the destination of its undelete.
    owner: Option<DiskKey>,
    has_transferred: bool,
    has_released_successor: bool,
    /// The purge of this disk has left work on another one. See [`RateLimiter::add_read_credit`].
    is_follow_up_credited: bool,
    has_unpublished_uploads: bool,
    is_maintenance_due: bool,
    maintenance_entry: Option<GcEntry>,
}

/// Why a disk is examined.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// An operation has left work on it. Listings that only find what a crash has left are omitted.
    Entry,
    /// A background scan has reached it. An awake disk is left to its holder.
    Scan,
    /// An operator has requested a pass.
    Request,
}

/// What a collection has done so far, or in a dry run would have done.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GcReport {
    /// Heads examined, including tombstones.
    pub disk_count: u64,
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
    /// Live bytes that compaction moved to new packs.
    pub moved_bytes: u64,
    /// Disks that an error made GC skip.
    pub error_count: u64,
    /// The first of those errors.
    pub errors: Vec<String>,
}

impl GcReport {
    fn add_error(&mut self, error: String) {
        self.error_count += 1;
        if self.errors.len() < MAX_REPORTED_ERROR_COUNT {
            self.errors.push(error);
        }
    }
}

/// A host's GC state. Losing it only costs requests.
pub(crate) struct GcState {
    limiter: RateLimiter,
    totals: Mutex<GcReport>,
    /// The hashes of the head versions that passes skip until the bucket is finalized.
    examined_versions: BoundedMap<u64, ()>,
    timers: VersionTimers,
    awake_disks: AwakeDisks,
    /// When each parent of awake disks was last read, and the id of its successor then.
    parent_successors: BoundedMap<DiskId, (Instant, Option<DiskId>)>,
    /// The last known successor in the chain of each tombstone, with the boot time before it was read.
    last_successors: BoundedMap<DiskId, (Duration, Successor)>,
    /// Bounds the memory of all jobs.
    examinations: Semaphore,
    examination_locks: ExaminationLocks,
    /// Set once [`GcContext::wait_for_id_scan`] has succeeded.
    id_scan: OnceCell<()>,
    /// Those for `GcContext::is_followed_owner`, which serve no other examination.
    owner_locks: ExaminationLocks,
    /// The sleeping disks whose merges and compactions are running.
    maintained_keys: Mutex<BTreeSet<Option<DiskKey>>>,
    /// The garbage of awake disks, which is deleted in shared requests.
    pending_deletions: Mutex<Vec<PendingDeletion>>,
    pending_notice: PendingNotice,
    excess: HostExcess,
    /// Bound the memory of compaction.
    awake_steps: Semaphore,
    sleeping_steps: Semaphore,
    relocations: Semaphore,
    awake_relocations: Semaphore,
}

impl GcState {
    pub fn new(config: &GcConfig) -> Self {
        Self {
            limiter: RateLimiter::new(config.rate),
            totals: Mutex::default(),
            examined_versions: create_bounded_map(MAX_EXAMINED_VERSION_COUNT),
            timers: VersionTimers::default(),
            awake_disks: AwakeDisks::new(),
            parent_successors: create_bounded_map(MAX_CACHED_PARENT_COUNT),
            last_successors: create_bounded_map(MAX_CACHED_SUCCESSOR_COUNT),
            examinations: Semaphore::new(CONCURRENT_DISK_COUNT),
            examination_locks: ExaminationLocks::default(),
            id_scan: OnceCell::new(),
            owner_locks: ExaminationLocks::default(),
            maintained_keys: Mutex::default(),
            pending_deletions: Mutex::default(),
            pending_notice: PendingNotice::default(),
            excess: HostExcess::default(),
            awake_steps: Semaphore::new(AWAKE_STEP_COUNT),
            sleeping_steps: Semaphore::new(4),
            relocations: Semaphore::new(4),
            awake_relocations: Semaphore::new(4),
        }
    }
}

pub(crate) struct Collector {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub store: Arc<Store>,
    pub deleter: Arc<Deleter>,
    pub gate: Arc<FormatGate>,
    pub heads: Arc<HeadStore>,
    pub index: Arc<HeadIndex>,
    pub descriptors: Arc<DescriptorStore>,
    pub packs: Arc<PackStore>,
    pub logs: Arc<OwnLogs>,
    pub queue: Arc<GcQueue>,
    pub supervisor: Arc<Supervisor>,
    pub state: GcState,
}

impl Collector {
    /// Asks for the disk to be collected soon, for work that no swap of its head has announced.
    pub fn request_collection(&self, key: &DiskKey) {
        self.queue.request_collection(key, None);
    }

    /// Removes the timers that no examination has observed during the last `pass_duration`, or recently before it.
    fn remove_idle_timers(&self, pass_duration: Duration) {
        let max_idle_duration = self.config.gc.pass_interval.saturating_add(pass_duration + MAX_OBSERVATION_DELAY);
        self.state.timers.remove_idle_timers(max_idle_duration);
    }

    pub fn get_metrics(&self) -> [Metric; 5] {
        let totals = self.state.totals.lock();
        [
            Metric::from_count("gc_examined_disks", "Sleeping and deleted disks that GC examined", totals.disk_count),
            Metric::from_count("gc_deleted_objects", "Packs and pins that GC deleted", totals.deleted_object_count),
            Metric::from_count("gc_deleted_bytes", "Bytes that GC deleted", totals.deleted_bytes),
            Metric::from_count("gc_moved_bytes", "Live bytes that compaction rewrote", totals.moved_bytes),
            Metric::from_count(
                "gc_errors",
                "Disks that GC skipped because of damage, and deletions that failed",
                totals.error_count + self.deleter.get_retried_error_count(),
            ),
        ]
    }
}

pub(crate) fn start_collector(collector: &Arc<Collector>) {
    let supervisor = &collector.supervisor;
    supervisor.spawn_service("GC queue writer", collector.queue.clone().run_writer());
    supervisor.spawn_service("purge notices", purge_notices::run_writer(collector.clone()));
    supervisor.spawn_service("GC requests", jobs::run_requests(collector.clone()));
    supervisor.spawn_service("GC of late PUTs", late_puts::run_late_puts(collector.clone()));
    if collector.config.gc.is_enabled {
        supervisor.spawn_service("GC clock", jobs::run_clock(collector.clone()));
        supervisor.spawn_service("GC queue", jobs::run_polls(collector.clone()));
        supervisor.spawn_service("GC audit", audit::run_audit(collector.clone()));
        supervisor.spawn_service("GC deletions", deletions::run_deletions(collector.clone()));
        supervisor.spawn_task("GC passes", compatible_passes::run_compatible_passes(collector.clone()));
    }
}

/// Mixes well in all bits, which FxHash alone does not.
fn compute_hash(value: impl Hash) -> u64 {
    let hash = FxBuildHasher.hash_one(value);
    let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ hash >> 31
}

/// One collection's rate-limited access to the store.
#[derive(Clone, Copy)]
struct GcContext<'a> {
    collector: &'a Arc<Collector>,
    priority: GcPriority,
    /// Unset only for the reads of a check that a sleep may wait for. The wakes bound their rate.
    is_rate_limited: bool,
    is_dry_run: bool,
    scope: Scope,
    /// Whether merges and compactions are reported instead of run.
    is_maintenance_deferred: bool,
    /// The examination of another disk has led to this one, and no late upload.
    is_affected_disk: bool,
    /// The disk has only inherited packs. If it is a tombstone, its own entry transfers them: a job that did so would chase
    /// the end of a fast chain without ever deleting anything.
    is_followed_owner: bool,
    /// The boot time before the first request on which its swaps rely.
    start_time: Duration,
    /// Receives the figures besides the host's totals.
    report: Option<&'a Mutex<GcReport>>,
    job: Option<&'a Job>,
    follow_up: Option<&'a Mutex<FollowUp>>,
}

impl<'a> GcContext<'a> {
    fn new(collector: &'a Arc<Collector>, priority: GcPriority) -> Self {
        let start_time = collector.environment.get_boot_time();
        Self {
            collector,
            priority,
            is_dry_run: false,
            is_rate_limited: true,
            scope: Scope::Entry,
            is_maintenance_deferred: false,
            is_affected_disk: false,
            is_followed_owner: false,
            start_time,
            report: None,
            job: None,
            follow_up: None,
        }
    }

    /// Returns a copy whose swaps rely on no earlier request.
    fn restart(self) -> Self {
        Self { start_time: self.collector.environment.get_boot_time(), ..self }
    }

    fn get_requester(self) -> Requester {
        Requester { class: Class::Gc, owner: self.priority as u128 }
    }

    fn get_rate_limit(self) -> RateLimit<'a> {
        RateLimit { limiter: &self.collector.state.limiter, priority: self.priority }
    }

    fn update_reports(self, update: impl Fn(&mut GcReport)) {
        let totals = (!self.is_dry_run).then_some(&self.collector.state.totals);
        totals.into_iter().chain(self.report).for_each(|report| update(&mut report.lock()));
    }

    fn report_error(self, key: &DiskKey, error: &EngineError) {
        if let EngineError::KeyUnavailable(_) = error {
            return tracing::info!(disk = %key.name, %error, "GC postpones the compaction of the disk");
        }
        tracing::error!(disk = %key.name, %error, "GC skips the disk");
        self.update_reports(|report| report.add_error(format!("disk {}: {error}", key.name)));
    }

    /// Charges reads, which the store limits apart from writes.
    async fn charge_operations(self, count: usize) {
        self.job.inspect(|job| _ = job.operation_count.fetch_add(count, Relaxed));
        if self.is_rate_limited {
            let limiter = &self.collector.state.limiter;
            limiter.take_tokens(self.priority, limiter.take_read_credit(count)).await;
        }
    }

    /// Like [`Self::charge_operations`], for deletions, which `Deleter` paces too.
    async fn charge_deletions(self, count: usize) {
        self.job.inspect(|job| _ = job.operation_count.fetch_add(count, Relaxed));
        self.collector.state.limiter.take_tokens(self.priority, count).await;
    }

    /// Like [`Self::charge_operations`], for work that sends PUTs.
    async fn charge_writes(self, count: usize) {
        // Sleeping disks make no new garbage, so they are the first to give way when the store throttles.
        let factor = self.collector.store.get_throttle_factor(Direction::Write);
        let multiplier = if self.priority == GcPriority::Sleeping {
            factor.powi(3).min(MAX_THROTTLED_COST).saturating_as::<usize>()
        } else {
            1
        };
        self.charge_deletions(count * multiplier).await;
    }

    /// Returns whether the listings of the pins and the pages of snapshots of `head` can be omitted. The audit finds the
    /// pin of a fork or an export that crashed before it added its snapshot.
    fn is_without_snapshots(self, head: &Head) -> bool {
        self.scope == Scope::Entry && head.has_never_had_snapshot && !head.was_never_live
    }

    /// Passes each page of the objects under `prefix` to `visit`.
    async fn list_objects(self, prefix: &str, mut visit: impl FnMut(&[ListedObject])) {
        let mut after = None;
        loop {
            self.charge_operations(1).await;
            let store = &self.collector.store;
            let mut page = store.list_page(self.get_requester(), prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
            visit(&page.objects);
            if !page.is_truncated {
                return;
            }
            after = page.objects.pop().map(|object| object.key).or(after);
        }
    }

    /// Requires the version `head`, which this collection has read, or a later one. A disk in use can change faster than
    /// it is collected.
    fn create_precondition(self, key: &DiskKey, head: &Head) -> Precondition {
        let (logs, start_time) = (self.collector.logs.clone(), self.start_time);
        Precondition::require_head_version(key, head, move || logs.is_continuous_since(start_time))
    }

    fn create_preconditions(self, heads: &[StoredHead]) -> Vec<Precondition> {
        heads.iter().map(|stored| self.create_precondition(&stored.key, &stored.head)).collect()
    }

    fn report_deletions(self, objects: &[(String, u64)]) {
        self.update_reports(|report| {
            let is_counted = |(key, _): &&(String, u64)| !key.starts_with(keys::REFERENCES_PREFIX);
            report.deleted_object_count += objects.iter().filter(is_counted).count() as u64;
            report.deleted_bytes += objects.iter().map(|(_, size)| size).sum::<u64>();
        });
    }

    /// Deletes `objects`, given by key and size. Fails with [`EngineError::Conflict`] if one of `preconditions` does.
    async fn delete_objects(self, objects: &[(String, u64)], preconditions: &[Precondition]) -> Result<()> {
        self.try_delete_objects(objects, preconditions).await.map_err(DeleteError::into_engine_error)
    }

    async fn try_delete_objects(
        self,
        objects: &[(String, u64)],
        preconditions: &[Precondition],
    ) -> Result<(), DeleteError> {
        // A disk waits for the rate with one batch at a time, so the disks with a backlog take turns.
        let charge_batch = move |batch: Vec<(String, u64)>| async move {
            self.charge_deletions(if self.is_dry_run { 0 } else { batch.len() }).await;
            Ok(batch)
        };
        let delete_batch = move |batch: Vec<(String, u64)>| async move {
            if !self.is_dry_run {
                let keys: Vec<String> = batch.iter().map(|(key, _)| key.clone()).collect();
                let group = KeyGroup { keys: &keys, preconditions };
                self.collector.deleter.try_delete_keys(self.get_requester(), self.priority, group).await?;
            }
            self.report_deletions(&batch);
            Ok(())
        };
        let batches = objects.chunks(self.collector.state.limiter.get_batch_size()).map(<[_]>::to_vec);
        stream::iter(batches)
            .then(charge_batch)
            .boxed()
            .try_for_each_concurrent(CONCURRENT_DELETE_COUNT, delete_batch)
            .await
    }
}
