//! Fetches frames into the local cache before a guest reads them. `docs/reads.md` describes the policy.

mod history;
mod streams;
mod tracker;
mod wake;
mod window;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::Instant;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, CHUNKS_PER_LEAF, Fragment, Leaf, Location};
use wakedisk_store::{Class, Direction, Requester};

pub(crate) use self::tracker::{Hint, ReadTracker};
pub(crate) use self::wake::WakePrefetch;
pub(crate) use self::window::Window;
use crate::config::EngineConfig;
use crate::context::Context;
use crate::error::Result;
use crate::fetcher::{Form, coalesce_ranges};
use crate::in_flight::{ClaimedRange, Source};
use crate::manifest::Manifest;
use crate::token_bucket::TokenBucket;

/// Read-around and readahead fetch whole regions of this many chunks.
pub(crate) const REGION_CHUNKS: u32 = u64::BITS;
pub(crate) const REGION_BYTES: u64 = REGION_CHUNKS as u64 * CHUNK_SIZE;
/// Leaves are prefetched in aligned groups of this many, or all at once if there are at most two groups' worth.
const LEAVES_PER_GROUP: u32 = 32;
const MAX_SMALL_FRAGMENT_BLOCKS: u32 = 8;
const MAX_READ_AROUND_CREDIT: u64 = 1 << 30;
/// Read-around narrows by one region for each step of the host's backlog above the threshold.
const BACKLOG_THRESHOLD: u64 = 384 << 20;
const BACKLOG_STEP: u64 = 64 << 20;
/// A request counts as at least this much backlog, since the store limits requests as well as bytes.
const MIN_REQUEST_BACKLOG: u64 = 256 << 10;
/// A backlog above this is a mass wake. Rewrites wait for `MASS_WAKE_COOLDOWN` after it, since other hosts are probably
/// in one too, and the guests are still starting.
const MASS_WAKE_BACKLOG: u64 = 1 << 30;
const MASS_WAKE_COOLDOWN: Duration = Duration::from_secs(30);
/// A history is cached encoded if the backlog with it exceeds this fraction of the cache.
const DECODED_BACKLOG_DIVISOR: u64 = 16;
/// Rewrites are not in the window, so they are kept to a small part of any link.
const MAX_CONCURRENT_REWRITES: usize = 1;
const HISTORY_SAVES_PER_SECOND: f64 = 5.0;

/// The configured sizes, reduced to what the cache can hold.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PrefetchLimits {
    pub recorded_chunk_count: usize,
    /// The most chunks of a history that a wake prefetches.
    pub replayed_chunk_count: usize,
    /// Regions on each side of a read, or `None` if not even its own region is prefetched.
    pub read_around_radius: Option<u32>,
    /// The most bytes that a disk may read around without reading any of them.
    pub read_around_credit: u64,
    pub readahead_chunk_count: u32,
}

impl PrefetchLimits {
    fn new(config: &EngineConfig, cache_capacity: u64) -> Self {
        // In a smaller cache, a wider window evicts the data of earlier windows before it is read.
        let radius = config.read_around_size.min(cache_capacity / 32) / REGION_BYTES;
        let has_read_around = config.read_around_size > 0 && cache_capacity >= 4 * REGION_BYTES;
        Self {
            recorded_chunk_count: (config.history_size / CHUNK_SIZE) as usize,
            replayed_chunk_count: (config.history_size.min(cache_capacity / 4 * 3) / CHUNK_SIZE) as usize,
            read_around_radius: has_read_around.then_some(radius as u32),
            read_around_credit: (2 * cache_capacity).min(MAX_READ_AROUND_CREDIT),
            readahead_chunk_count: (config.readahead_size.min(cache_capacity / 2) / CHUNK_SIZE) as u32,
        }
    }
}

/// What the prefetches of all disks share.
pub(crate) struct Prefetcher {
    pub limits: PrefetchLimits,
    /// One permit for each uncompressed block between its request and the cache.
    memory: Arc<Semaphore>,
    memory_block_count: u32,
    /// The uncompressed bytes that history and read-around have planned and not yet cached.
    backlog_bytes: Arc<AtomicU64>,
    /// When the cooldown of the last mass wake ends.
    idle_from: parking_lot::Mutex<Instant>,
    /// Bounds the checkpoints that only save a history.
    history_saves: Mutex<TokenBucket>,
    /// Bounds the disks whose hot chunks are being rewritten.
    pub rewrites: Semaphore,
}

impl Prefetcher {
    pub fn new(config: &EngineConfig, cache_capacity: u64) -> Self {
        let memory_block_count = (config.memory_limit / 2 / BLOCK_SIZE as u64).clamp(1, 1 << 18) as u32;
        Self {
            limits: PrefetchLimits::new(config, cache_capacity),
            memory: Arc::new(Semaphore::new(memory_block_count as usize)),
            memory_block_count,
            backlog_bytes: Arc::default(),
            idle_from: Instant::now().into(),
            rewrites: Semaphore::new(MAX_CONCURRENT_REWRITES),
            history_saves: Mutex::new(TokenBucket::new(HISTORY_SAVES_PER_SECOND, 4.0 * HISTORY_SAVES_PER_SECOND)),
        }
    }

    pub async fn wait_for_history_save(&self) {
        let mut saves = self.history_saves.lock().await;
        while let Err(wait) = saves.try_take(1.0) {
            tokio::time::sleep(wait).await;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.backlog_bytes.load(Relaxed) == 0 && Instant::now() >= *self.idle_from.lock()
    }

    fn charge_backlog(&self, byte_count: u64) -> BacklogCharge {
        if self.backlog_bytes.fetch_add(byte_count, Relaxed) > MASS_WAKE_BACKLOG {
            *self.idle_from.lock() = Instant::now() + MASS_WAKE_COOLDOWN;
        }
        BacklogCharge(self.backlog_bytes.clone(), byte_count)
    }

    /// Returns by how many regions read-around should narrow, so that it uses only capacity that is spare.
    pub fn get_congestion(&self) -> u32 {
        self.backlog_bytes.load(Relaxed).saturating_sub(BACKLOG_THRESHOLD).div_ceil(BACKLOG_STEP) as u32
    }
}

/// Counts bytes as backlog until it is dropped.
struct BacklogCharge(Arc<AtomicU64>, u64);

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    History,
    ReadAround,
    Readahead,
}

struct PlannedRange {
    range: ClaimedRange,
    block_count: u32,
    /// Notified by a read that waits for one of the range's frames.
    demanded: Arc<Notify>,
    _backlog: BacklogCharge,
}

/// Claimed frames, as ranges in the order in which to request them. Dropping the plan releases them.
pub(crate) struct Plan {
    context: Arc<Context>,
    owner: u128,
    form: Form,
    ranges: Vec<PlannedRange>,
}

impl Plan {
    /// Claims the frames of `fragments` that are neither cached nor claimed. Earlier ones are fetched first.
    pub fn claim_frames(
        context: &Arc<Context>,
        owner: u128,
        fragments: impl Iterator<Item = Fragment>,
        purpose: Purpose,
    ) -> Self {
        // A sequential reader keeps its window full for as long as it runs, which is no sign of congestion.
        let is_backlog = purpose != Purpose::Readahead;
        let fetcher = &context.fetcher;
        let missing = fragments.enumerate().filter(|(_, fragment)| fetcher.is_missing(fragment.location));
        let missing = missing.map(|(index, fragment)| (fragment.location, (index, fragment.masks.stored.count_ones())));
        let mut groups = coalesce_ranges(missing.collect());
        groups.sort_by_cached_key(|group| group.iter().map(|(_, (index, _))| *index).min());
        let claim_group = |group: Vec<(Location, (usize, u32))>| {
            let demanded = Arc::new(Notify::new());
            let locations: Vec<Location> = group.iter().map(|(location, _)| *location).collect();
            let (_, entries) = fetcher.in_flight.claim_entries(&locations, &Source::Prefetch(demanded.clone()), false);
            let range = (!entries.is_empty()).then(|| fetcher.in_flight.guard_range(entries))?;
            let block_count: u32 = group.iter().map(|(_, (_, block_count))| block_count).sum();
            let backlog_bytes =
                if is_backlog { (u64::from(block_count) * BLOCK_SIZE as u64).max(MIN_REQUEST_BACKLOG) } else { 0 };
            let backlog = context.prefetcher.charge_backlog(backlog_bytes);
            Some(PlannedRange { range, block_count, demanded, _backlog: backlog })
        };
        let ranges = groups.into_iter().filter_map(claim_group).collect();
        let is_scarce =
            context.prefetcher.backlog_bytes.load(Relaxed) > fetcher.cache().capacity() / DECODED_BACKLOG_DIVISOR;
        let form = match purpose {
            Purpose::ReadAround => Form::Encoded,
            Purpose::History if is_scarce => Form::Encoded,
            Purpose::History | Purpose::Readahead => Form::Decoded,
        };
        Self { context: context.clone(), owner, form, ranges }
    }

    /// Returns the uncompressed size of the claimed frames.
    pub fn get_byte_count(&self) -> u64 {
        self.ranges.iter().map(|range| u64::from(range.block_count) * BLOCK_SIZE as u64).sum()
    }

    /// Returns once every request has been sent. Cancelling it releases the ranges that are still queued.
    pub async fn send_requests(mut self) {
        // Only one range of each plan waits for memory at a time, so plans take turns.
        let turn = Mutex::new(());
        let ranges = std::mem::take(&mut self.ranges);
        ranges
            .into_iter()
            .map(|planned| self.admit_range(&turn, planned))
            .collect::<FuturesUnordered<_>>()
            .collect::<()>()
            .await;
    }

    async fn admit_range(&self, turn: &Mutex<()>, planned: PlannedRange) {
        let (context, owner, form) = (&self.context, self.owner, self.form);
        let (prefetcher, store) = (&context.prefetcher, &context.store);
        let bytes = planned.range.get_bytes();
        let acquire_permits = async |class| {
            let window =
                context.fetcher.window.acquire_permit(bytes.end - bytes.start, class == Class::DemandRead).await;
            (window, store.acquire_permit(Requester { class, owner }, Direction::Read).await)
        };
        let wait_for_capacity = async {
            let memory = {
                let _turn = turn.lock().await;
                let block_count = planned.block_count.min(prefetcher.memory_block_count);
                prefetcher.memory.clone().acquire_many_owned(block_count).await.ok()
            };
            (acquire_permits(Class::Prefetch).await, memory)
        };
        let ((window, permit), memory) = tokio::select! {
            biased;
            capacity = wait_for_capacity => capacity,
            () = planned.demanded.notified() => (acquire_permits(Class::DemandRead).await, None),
        };
        let (store, fetcher) = (store.clone(), context.fetcher.clone());
        context.environment.spawn(async move {
            let PlannedRange { range, _backlog, .. } = planned;
            // After a failure, the reads that wait for the range send their own requests.
            let Ok(bytes) = store.try_get_range(permit, &range.get_key(), bytes).await else { return };
            drop(window);
            let (frames, _range) = fetcher.complete_range(range, Some(bytes), form).await;
            match memory {
                Some(_memory) => fetcher.insert_reserved_frames(owner, frames).await,
                None => fetcher.insert_frames(owner, frames).await,
            }
        });
    }
}

pub(crate) fn get_leaf_group(chunk: u32) -> u32 {
    chunk / CHUNKS_PER_LEAF / LEAVES_PER_GROUP
}

/// Loads the leaves of `group`, so that later misses there take one round trip instead of two.
pub(crate) async fn prefetch_leaves(
    context: &Context,
    requester: Requester,
    manifest: &Manifest,
    group: u32,
) -> Result<Vec<Arc<Leaf>>> {
    let top = manifest.load_top(&context.pages, requester).await?;
    let is_small = top.root.iter().nth(2 * LEAVES_PER_GROUP as usize).is_none();
    let indices = if is_small { 0..u32::MAX } else { group * LEAVES_PER_GROUP..(group + 1) * LEAVES_PER_GROUP };
    let locations: Vec<Location> = top.root.iter_range(indices).map(|(_, location, ())| location).collect();
    context.pages.load_pages(requester, &locations).await
}

/// Returns the fragments that small overwrites have left in `leaves`, newest pack first, up to `max_bytes`.
/// Fetched by pack they take few GETs, whereas each read-around window would send one to every such pack.
pub(crate) fn select_small_fragments(leaves: &[Arc<Leaf>], max_bytes: u64) -> Vec<Fragment> {
    let get_block_count = |fragment: &Fragment| fragment.masks.stored.count_ones();
    let fragments = leaves.iter().flat_map(|leaf| leaf.iter_fragments(0..u32::MAX)).map(|(_, fragment)| fragment);
    let mut fragments: Vec<Fragment> =
        fragments.filter(|fragment| get_block_count(fragment) <= MAX_SMALL_FRAGMENT_BLOCKS).collect();
    fragments.sort_unstable_by_key(|fragment| Reverse(fragment.location));
    let mut byte_count = 0;
    fragments.retain(|fragment| {
        byte_count += u64::from(get_block_count(fragment)) * BLOCK_SIZE as u64;
        byte_count <= max_bytes
    });
    fragments
}

#[tokio::test(start_paused = true)]
async fn stays_busy_for_the_cooldown_of_a_mass_wake_only() {
    let prefetcher = Prefetcher::new(&EngineConfig::default(), 0);
    for (disk_count, is_idle_afterwards) in [(2, true), (100, false)] {
        let charges: Vec<_> = (0..disk_count).map(|_| prefetcher.charge_backlog(100 << 20)).collect();
        assert!(!prefetcher.is_idle());
        drop(charges);
        assert_eq!(prefetcher.is_idle(), is_idle_afterwards, "disk_count={disk_count}");
    }
    tokio::time::advance(MASS_WAKE_COOLDOWN).await;
    assert!(prefetcher.is_idle());
}
