//! Garbage collection and compaction. `docs/lifecycle.md` describes them.
//!
//! One version of a head names every root and the watermark, and what it shows to be garbage stays garbage. A
//! collector therefore needs no lock and no clock: any number may run at once, and pause for any time.

mod awake;
mod compaction;
mod deletion;
mod limiter;
mod pass;
mod pins;
mod roots;
mod sleeping;
mod slots;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, LogId, PackId};
use wakedisk_store::{Class, Direction, ListedObject, MAX_KEYS_PER_REQUEST, Requester};

pub(crate) use self::awake::run_awake_collection;
pub(crate) use self::compaction::{MovedFragment, Rewrite, move_fragments, select_unchanged};
use self::deletion::DeletionPacer;
use self::limiter::{Lane, RateLimiter};
pub use self::pass::GcOptions;
pub(crate) use self::pass::{start_collector, stream_heads};
pub(crate) use self::roots::{Inventory, add_to_inventory, get_manifest_usage};
pub(crate) use self::slots::delete_truncated_slots;
use crate::Metric;
use crate::context::Context;
use crate::error::{EngineError, Result};

/// Bounds the heads that are remembered as having no garbage, at about 50 bytes each.
const MAX_SETTLED_COUNT: u64 = 1 << 20;
const MAX_OBSERVATION_COUNT: u64 = 1 << 17;
/// Requests beyond this are left to the next pass.
const MAX_REQUEST_COUNT: usize = 1 << 16;
const MAX_REPORTED_ERROR_COUNT: usize = 100;
/// The most by which throttling divides the rate limit for sleeping disks.
const MAX_THROTTLED_COST: f64 = 16.0;

#[derive(Debug, Clone)]
pub struct GcConfig {
    /// Whether this host collects by itself. [`crate::Engine::collect_garbage`] works regardless.
    pub is_enabled: bool,
    /// The rate limit, in operations per second. A deleted object, a GET and a LIST are one operation each, and a
    /// page of 1,000 heads is 100. On sleeping disks, a PUT is ten, and each 256 KiB that compaction moves is one.
    pub rate: f64,
    /// The time between passes over this host's share of the sleeping and deleted disks.
    pub pass_interval: Duration,
    /// How often each awake disk is checked for a new checkpoint, and their garbage is deleted.
    pub awake_interval: Duration,
    /// How long an import, export or fork must show no progress before GC cancels it. Zero is safe.
    pub grace_period: Duration,
    /// How long after a takeover GC keeps what the old holder needs to re-attach a disk. Zero loses no flushed data.
    pub reattach_timeout: Duration,
    /// The mean time between examinations of an unchanged disk, which find the late uploads of fenced hosts.
    pub audit_interval: Duration,
    /// A disk is compacted only if that frees at least this many bytes.
    pub min_compaction_bytes: u64,
}

impl Default for GcConfig {
    fn default() -> Self {
        Self {
            is_enabled: true,
            rate: 200.0,
            pass_interval: Duration::from_secs(300),
            awake_interval: Duration::from_secs(2),
            grace_period: Duration::from_secs(600),
            reattach_timeout: Duration::from_secs(24 * 3600),
            audit_interval: Duration::from_secs(24 * 3600),
            min_compaction_bytes: 256 << 10,
        }
    }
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

pub(crate) type BoundedMap<K, T> = Mutex<Cache<K, T, UnitWeighter, FxBuildHasher>>;

pub(crate) fn create_bounded_map<K: Eq + Hash, T>(capacity: u64) -> BoundedMap<K, T> {
    Mutex::new(Cache::with(1024, capacity, UnitWeighter, FxBuildHasher, DefaultLifecycle::default()))
}

/// A host's GC state. Losing it costs only requests.
pub(crate) struct Collector {
    limiter: RateLimiter,
    deletions: DeletionPacer,
    totals: Mutex<GcReport>,
    /// The hashes of head versions that have no garbage.
    settled: BoundedMap<u64, ()>,
    /// When each object version that waits for a timeout was first seen, by its hash.
    observations: BoundedMap<u64, Instant>,
    requests: Mutex<BTreeSet<DiskKey>>,
    request_added: Notify,
    /// The `Recovered` logs whose slots this host is deleting.
    running_clean_ups: Mutex<BTreeSet<LogId>>,
    /// The packs of each awake disk.
    inventories: Mutex<BTreeMap<DiskId, Inventory>>,
    /// The keys and sizes of awake disks' garbage, which is deleted in shared requests.
    pending_deletions: Mutex<Vec<(String, u64)>>,
    /// Bound the memory of compaction.
    awake_steps: Semaphore,
    sleeping_steps: Semaphore,
}

impl Collector {
    pub fn new(config: &GcConfig) -> Self {
        Self {
            limiter: RateLimiter::new(config.rate),
            deletions: DeletionPacer::new(),
            totals: Mutex::default(),
            settled: create_bounded_map(MAX_SETTLED_COUNT),
            observations: create_bounded_map(MAX_OBSERVATION_COUNT),
            requests: Mutex::default(),
            request_added: Notify::new(),
            running_clean_ups: Mutex::default(),
            inventories: Mutex::default(),
            pending_deletions: Mutex::default(),
            awake_steps: Semaphore::new(awake::CONCURRENT_STEP_COUNT),
            sleeping_steps: Semaphore::new(4),
        }
    }

    /// Asks for the disk to be collected soon, whichever host's share it is in.
    pub fn request_collection(&self, key: &DiskKey) {
        let mut requests = self.requests.lock();
        if requests.len() < MAX_REQUEST_COUNT {
            requests.insert(key.clone());
            self.request_added.notify_one();
        }
    }

    /// Records an uploaded pack, so that the holder of a disk need not list its packs again.
    pub fn record_upload(&self, pack: PackId, size: u64) {
        if let Some(inventory) = self.inventories.lock().get_mut(&pack.disk_id) {
            inventory.insert(pack.position, size);
        }
    }

    pub fn get_metrics(&self) -> [Metric; 5] {
        let totals = self.totals.lock();
        [
            Metric::from_count("gc_examined_disks", "Sleeping and deleted disks that GC examined", totals.disk_count),
            Metric::from_count("gc_deleted_objects", "Packs and pins that GC deleted", totals.deleted_object_count),
            Metric::from_count("gc_deleted_bytes", "Bytes that GC deleted", totals.deleted_bytes),
            Metric::from_count("gc_moved_bytes", "Live bytes that compaction rewrote", totals.moved_bytes),
            Metric::from_count(
                "gc_errors",
                "Disks that GC skipped because of damage or a rejected delete",
                totals.error_count,
            ),
        ]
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
struct Collection<'a> {
    context: &'a Arc<Context>,
    lane: Lane,
    is_dry_run: bool,
    /// Receives the figures besides the host's totals.
    report: Option<&'a Mutex<GcReport>>,
}

impl<'a> Collection<'a> {
    fn new(context: &'a Arc<Context>, lane: Lane) -> Self {
        Self { context, lane, is_dry_run: false, report: None }
    }

    fn get_requester(self) -> Requester {
        Requester { class: Class::Gc, owner: self.lane as u128 }
    }

    fn update_reports(self, update: impl Fn(&mut GcReport)) {
        let totals = (!self.is_dry_run).then_some(&self.context.collector.totals);
        totals.into_iter().chain(self.report).for_each(|report| update(&mut report.lock()));
    }

    fn report_error(self, key: &DiskKey, error: &EngineError) {
        tracing::error!(disk = %key.name, %error, "GC skips the disk");
        self.update_reports(|report| report.add_error(format!("disk {}: {error}", key.name)));
    }

    async fn charge_operations(self, count: usize) {
        // Sleeping disks make no new garbage, so they are the first to give way when the store throttles.
        let factor = self.context.store.get_throttle_factor(Direction::Write);
        let multiplier = if self.lane == Lane::Sleeping { factor.powi(3).min(MAX_THROTTLED_COST) as usize } else { 1 };
        self.context.collector.limiter.take_tokens(self.lane, count * multiplier).await;
    }

    /// Returns whether the object version `version` was first seen at least `timeout` ago.
    fn is_unchanged_for(self, version: impl Hash, timeout: Duration) -> bool {
        let (hash, mut observations) = (compute_hash(version), self.context.collector.observations.lock());
        let first_seen = observations.get(&hash).copied().unwrap_or_else(Instant::now);
        observations.insert(hash, first_seen);
        first_seen.elapsed() >= timeout
    }

    /// Passes each page of the objects under `prefix` to `visit`.
    async fn list_objects(self, prefix: &str, mut visit: impl FnMut(&[ListedObject])) {
        let mut after = None;
        loop {
            self.charge_operations(1).await;
            let store = &self.context.store;
            let mut page = store.list_page(self.get_requester(), prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
            visit(&page.objects);
            if !page.is_truncated {
                return;
            }
            after = page.objects.pop().map(|object| object.key).or(after);
        }
    }

    /// Deletes objects, given by key and size. Fails if the store rejects a request.
    async fn delete_objects(self, objects: &[(String, u64)]) -> Result<()> {
        let delete_batch = async |batch: &[(String, u64)]| {
            if !self.is_dry_run {
                self.charge_operations(batch.len()).await;
                let keys: Vec<String> = batch.iter().map(|(key, _)| key.clone()).collect();
                let result = self.context.try_delete_keys(self.get_requester(), self.lane, &keys).await;
                result.map_err(|error| EngineError::Store(format!("cannot delete garbage: {error}")))?;
            }
            self.update_reports(|report| {
                report.deleted_object_count += batch.len() as u64;
                report.deleted_bytes += batch.iter().map(|(_, size)| size).sum::<u64>();
            });
            Ok::<_, EngineError>(())
        };
        // Eight batches are enough for one disk to use the whole rate at the store's usual latency.
        let batch_size = self.context.collector.limiter.get_batch_size();
        for batches in objects.chunks(batch_size * 8) {
            futures::future::try_join_all(batches.chunks(batch_size).map(delete_batch)).await?;
        }
        Ok(())
    }
}
