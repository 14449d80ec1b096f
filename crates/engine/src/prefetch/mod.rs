//! Fetches frames into the local cache before a guest reads them. `docs/reads.md` describes the policy.

mod history;
mod streams;
mod tracker;
mod wake;

use std::cmp::Reverse;
use std::sync::Arc;

use az::SaturatingAs;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Notify, Semaphore};
use wakedisk_cache::Cache;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, ChangeSet, Fragment, Location};
use wakedisk_store::{Class, Direction, Environment, Requester, Store};

pub(crate) use self::tracker::{Hint, ReadTracker};
pub(crate) use self::wake::WakePrefetch;
use crate::config::EngineConfig;
use crate::pacing::backlog::{Backlog, BacklogCharge};
use crate::pacing::window::Window;
use crate::packs::PackStore;
use crate::packs::fetcher::Form;
use crate::packs::in_flight::{ClaimedRange, Source};
use crate::packs::reader::coalesce_ranges;
use crate::util::supervisor::Supervisor;
use crate::util::token_bucket::TokenBucket;

/// Read-around and readahead fetch whole regions of this many chunks.
pub(crate) const REGION_CHUNKS: u32 = u64::BITS;
pub(crate) const REGION_BYTES: u64 = REGION_CHUNKS as u64 * CHUNK_SIZE;
/// Leaves are prefetched in aligned groups of this many, or all at once if there are at most two groups' worth.
const CHUNKS_PER_GROUP: u32 = 1 << 15;
const MAX_SMALL_FRAGMENT_BLOCKS: u32 = 8;
const MAX_READ_AROUND_CREDIT: u64 = 1 << 30;
/// A request counts as at least this much backlog, since the store limits requests as well as bytes.
const MIN_REQUEST_BACKLOG: u64 = 256 << 10;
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
    fn new(config: &EngineConfig, cache: &Cache) -> Self {
        let cache_capacity = cache.capacity();
        // In a smaller cache, a wider window evicts the data of earlier windows before it is read.
        let radius = config.read_around_size.min(cache_capacity / 32) / REGION_BYTES;
        let has_read_around = config.read_around_size > 0 && cache_capacity >= 4 * REGION_BYTES;
        Self {
            recorded_chunk_count: (config.history_size / CHUNK_SIZE) as usize,
            replayed_chunk_count: (config.history_size.min(cache_capacity / 4 * 3) / CHUNK_SIZE) as usize,
            read_around_radius: has_read_around.then_some(radius.saturating_as::<u32>()),
            read_around_credit: (2 * cache_capacity).min(MAX_READ_AROUND_CREDIT),
            readahead_chunk_count: (config.readahead_size.min(cache.get_probation_capacity()) / CHUNK_SIZE)
                .saturating_as::<u32>(),
        }
    }
}

/// What the prefetches of all disks share.
pub(crate) struct Prefetcher {
    pub limits: PrefetchLimits,
    environment: Arc<dyn Environment>,
    supervisor: Arc<Supervisor>,
    store: Arc<Store>,
    window: Arc<Window>,
    packs: Arc<PackStore>,
    backlog: Backlog,
    /// One permit for each uncompressed block between its request and the cache.
    memory: Arc<Semaphore>,
    memory_block_count: u32,
    /// Bounds the checkpoints that only save a history.
    history_saves: Mutex<TokenBucket>,
    /// Bounds the disks whose hot chunks are being rewritten.
    pub rewrites: Semaphore,
}

impl Prefetcher {
    pub fn new(
        config: &EngineConfig,
        environment: Arc<dyn Environment>,
        supervisor: Arc<Supervisor>,
        store: Arc<Store>,
        window: Arc<Window>,
        packs: Arc<PackStore>,
    ) -> Self {
        let memory_block_count = (config.memory_limit / 2 / BLOCK_SIZE as u64).clamp(1, 1 << 18) as u32;
        Self {
            limits: PrefetchLimits::new(config, packs.fetcher.cache()),
            environment,
            supervisor,
            store,
            window,
            packs,
            memory: Arc::new(Semaphore::new(memory_block_count as usize)),
            memory_block_count,
            backlog: Backlog::new(),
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
        self.backlog.is_idle()
    }

    /// See [`Backlog::get_congestion`].
    pub fn get_congestion(&self) -> u32 {
        self.backlog.get_congestion()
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
    prefetcher: Arc<Prefetcher>,
    owner: u128,
    form: Form,
    ranges: Vec<PlannedRange>,
}

impl Plan {
    /// Claims the frames of `fragments` that are neither cached nor claimed. Earlier ones are fetched first.
    pub fn claim_frames(
        prefetcher: &Arc<Prefetcher>,
        owner: u128,
        fragments: impl Iterator<Item = Fragment>,
        purpose: Purpose,
    ) -> Self {
        // A sequential reader keeps its window full for as long as it runs, which is no sign of congestion.
        let is_backlog = purpose != Purpose::Readahead;
        let fetcher = &prefetcher.packs.fetcher;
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
            let backlog = prefetcher.backlog.charge_bytes(backlog_bytes);
            Some(PlannedRange { range, block_count, demanded, _backlog: backlog })
        };
        let ranges = groups.into_iter().filter_map(claim_group).collect();
        let is_cache_constrained =
            prefetcher.backlog.get_byte_count() > fetcher.cache().capacity() / DECODED_BACKLOG_DIVISOR;
        let form = match purpose {
            Purpose::ReadAround => Form::Encoded,
            Purpose::History if is_cache_constrained => Form::Encoded,
            Purpose::History | Purpose::Readahead => Form::Decoded,
        };
        Self { prefetcher: prefetcher.clone(), owner, form, ranges }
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
        let (prefetcher, owner, form) = (&self.prefetcher, self.owner, self.form);
        let store = &prefetcher.store;
        let bytes = planned.range.get_bytes();
        let acquire_permits = async |class| {
            let window = prefetcher.window.acquire_permit(bytes.end - bytes.start, class == Class::DemandRead).await;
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
        let (reader, fetcher) = (prefetcher.packs.reader.clone(), prefetcher.packs.fetcher.clone());
        prefetcher.environment.spawn(async move {
            let PlannedRange { range, _backlog, .. } = planned;
            // After a failure, the reads that wait for the range send their own requests.
            let Some(bytes) = reader.try_read_range(permit, range.get_pack(), bytes).await else { return };
            drop(window);
            let (frames, _range) = fetcher.complete_range(range, Some(bytes), form).await;
            match memory {
                Some(_memory) => fetcher.insert_reserved_frames(owner, frames).await,
                None => fetcher.insert_frames(owner, frames).await,
            }
        });
    }
}

pub(crate) fn get_page_group(chunk: u32) -> u32 {
    chunk / CHUNKS_PER_GROUP
}

pub(crate) fn get_group_chunks(group: u32) -> std::ops::Range<u32> {
    group * CHUNKS_PER_GROUP..(group + 1) * CHUNKS_PER_GROUP
}

/// Returns the fragments that small overwrites have left in `pages`, newest pack first, up to `max_bytes`.
/// Fetched by pack they take few GETs, whereas each read-around window would send one to every such pack.
pub(crate) fn select_small_fragments(pages: &[Arc<ChangeSet>], max_bytes: u64) -> Vec<Fragment> {
    let get_block_count = |fragment: &Fragment| fragment.masks.stored.count_ones();
    let fragments =
        pages.iter().flat_map(|page| page.fragments.iter_fragments(0..u32::MAX)).map(|(_, fragment)| fragment);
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
