//! Fetches frames into the local cache before a guest reads them. `docs/internals/reads.md` describes the policy.

mod fragments;
mod history;
mod streams;
mod tracker;
mod wake;

use std::sync::Arc;

use az::{SaturatingAs, StrictAs};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore};
use wakedisk_cache::Cache;
use wakedisk_format::keys::format_pack_key;
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, Fragment, Location};
use wakedisk_store::{Class, Direction, Environment, Requester, Store};

use self::fragments::get_frame_size;
pub(crate) use self::fragments::{EXTENSION_CHUNK_COUNT, is_small_fragment, select_extensions, select_small_fragments};
pub(crate) use self::tracker::{Distance, Hint, ReadTracker};
pub(crate) use self::wake::{Admission, WakePrefetch, preload_index};
use crate::config::EngineConfig;
use crate::pacing::backlog::{Backlog, BacklogCharge};
use crate::pacing::wakes::WakeAdmission;
use crate::pacing::window::PrefetchWindow;
use crate::packs::PackStore;
use crate::packs::fetcher::Form;
use crate::packs::in_flight::{ClaimedRange, Source};
use crate::packs::reader::coalesce_ranges;
use crate::tenants::DiskKeys;
use crate::util::batches::split_batches;
use crate::util::memory::MemoryPool;
use crate::util::supervisor::Supervisor;
use crate::util::token_bucket::TokenBucket;

/// Read-around and readahead fetch whole regions of this many chunks.
pub(crate) const REGION_CHUNKS: u32 = u64::BITS;
pub(crate) const REGION_BYTES: u64 = REGION_CHUNKS as u64 * CHUNK_SIZE;
/// Leaves are prefetched in aligned groups of this many, or all at once if there are at most two groups' worth.
const CHUNKS_PER_GROUP: u32 = 1 << 15;
/// Bounds the uncompressed frames of one GET, however well they compress.
const MAX_DECODED_RANGE_BYTES: u64 = 16 << 20;
/// A GET is extended up to this size, whose transfer takes a small part of a request's latency.
const MAX_EXTENDED_RANGE_BYTES: u64 = 1 << 20;
/// The cache owner of extended GETs. A full cache would evict them first if they counted as part of their disk's scan.
const EXTENSION_OWNER: u128 = u128::MAX - 1;
/// The memory that tracks one claimed frame.
const CLAIM_SIZE: u64 = 384;
const MAX_READ_AROUND_CREDIT: u64 = 3 << 30;
/// A request counts as at least this much backlog, since the store limits requests as well as bytes.
const MIN_REQUEST_BACKLOG: u64 = 256 << 10;
/// A history is cached encoded if the backlog with it exceeds this fraction of the cache.
const DECODED_BACKLOG_DIVISOR: u64 = 16;
/// Rewrites are not in the window, so they are kept to a small part of any link.
const MAX_CONCURRENT_REWRITES: usize = 1;
const HISTORY_SAVES_PER_SECOND: f64 = 5.0;
/// The history of a memory snapshot has up to this multiple of `history_size`: page faults use little of each chunk.
const MEMORY_HISTORY_FACTOR: u64 = 4;

/// The configured sizes, reduced to what the cache can hold.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PrefetchLimits {
    pub recorded_chunk_count: usize,
    /// Replaces `recorded_chunk_count` for a memory snapshot.
    pub recorded_memory_chunk_count: usize,
    /// The most chunks of a history that a wake prefetches.
    pub replayed_chunk_count: usize,
    /// Regions on each side of a read, or `None` if not even its own region is prefetched.
    pub read_around_radius: Option<u32>,
    /// The most bytes that a disk may read around without reading any of them.
    pub read_around_credit: u64,
    /// [`Prefetcher::get_readahead_chunk_count`] reduces it to what the cache can hold at the time.
    readahead_size: u64,
}

impl PrefetchLimits {
    fn new(config: &EngineConfig, cache: &Cache) -> Self {
        let cache_capacity = cache.capacity();
        // In a smaller cache, a wider window evicts the data of earlier windows before it is read.
        let max_size = (cache_capacity / 32).min(4 * REGION_BYTES).max(cache_capacity / 80);
        let radius = config.read_around_size.min(max_size) / REGION_BYTES;
        let has_read_around = config.read_around_size > 0 && cache_capacity >= 4 * REGION_BYTES;
        let memory_history_size = config.history_size.saturating_mul(MEMORY_HISTORY_FACTOR);
        Self {
            recorded_chunk_count: (config.history_size / CHUNK_SIZE) as usize,
            recorded_memory_chunk_count: (memory_history_size / CHUNK_SIZE) as usize,
            replayed_chunk_count: (memory_history_size.min(cache_capacity / 4 * 3) / CHUNK_SIZE) as usize,
            read_around_radius: has_read_around.then_some(radius.saturating_as::<u32>()),
            read_around_credit: (2 * cache_capacity).min(MAX_READ_AROUND_CREDIT),
            readahead_size: config.readahead_size,
        }
    }
}

/// What the prefetches of all disks share.
pub(crate) struct Prefetcher {
    pub limits: PrefetchLimits,
    environment: Arc<dyn Environment>,
    supervisor: Arc<Supervisor>,
    store: Arc<Store>,
    window: Arc<PrefetchWindow>,
    packs: Arc<PackStore>,
    backlog: Backlog,
    /// One permit for each uncompressed block between its request and the cache.
    memory: Arc<Semaphore>,
    memory_block_count: u32,
    /// One permit for each claimed frame. Plans omit the ranges that get none.
    claims: Arc<Semaphore>,
    /// Bounds the checkpoints that only save a history.
    history_saves: Mutex<TokenBucket>,
    /// Bounds the disks whose hot chunks are being rewritten.
    pub rewrites: Semaphore,
    wakes: WakeAdmission,
}

impl Prefetcher {
    pub fn new(
        config: &EngineConfig,
        environment: Arc<dyn Environment>,
        supervisor: Arc<Supervisor>,
        store: Arc<Store>,
        window: Arc<PrefetchWindow>,
        backlog: Backlog,
        packs: Arc<PackStore>,
    ) -> Self {
        let memory_block_count = (config.memory_limit / 2 / BLOCK_SIZE as u64).clamp(1, 1 << 18) as u32;
        Self {
            limits: PrefetchLimits::new(config, packs.fetcher.cache()),
            wakes: WakeAdmission::new(window.clone()),
            environment,
            supervisor,
            store,
            window,
            packs,
            memory: Arc::new(Semaphore::new(memory_block_count as usize)),
            memory_block_count,
            claims: Arc::new(Semaphore::new((config.memory_limit / 4 / CLAIM_SIZE).strict_as::<usize>())),
            backlog,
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

    pub fn get_readahead_chunk_count(&self) -> u32 {
        let size = self.limits.readahead_size.min(self.packs.fetcher.cache().get_probation_capacity());
        (size / CHUNK_SIZE).saturating_as()
    }

    /// Returns the most bytes of small fragments that a stream may have cached beyond its readahead.
    pub fn get_extension_size(&self) -> u64 {
        // The GETs of all packs are repeated at about the same time, while their previous frames are still needed.
        self.limits.readahead_size.min(self.packs.fetcher.cache().get_probation_capacity() / 2)
    }

    pub fn is_idle(&self) -> bool {
        self.backlog.is_idle()
    }

    /// See [`Backlog::get_spare_size`].
    pub fn get_spare_size(&self) -> i64 {
        self.backlog.get_spare_size()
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
    decoded_size: u64,
    cache_owner: u128,
    /// Notified by a read that waits for one of the range's frames.
    demanded: Arc<Notify>,
    _charges: (BacklogCharge, OwnedSemaphorePermit),
}

/// A frame that a plan may claim.
struct Candidate {
    /// The index among the requested fragments, or `None` for an extension.
    index: Option<usize>,
    decoded_size: u64,
}

/// Returns the requested frames of `range` with the extensions that fit, or `None` if it has only extensions.
fn trim_extensions(range: &[(Location, Candidate)]) -> Option<&[(Location, Candidate)]> {
    let is_requested = |(_, candidate): &(Location, Candidate)| candidate.index.is_some();
    let range = &range[range.iter().position(is_requested)?..];
    let max_end = u64::from(range[0].0.offset) + MAX_EXTENDED_RANGE_BYTES;
    let extended_count = range.partition_point(|(location, _)| location.get_end() <= max_end);
    Some(&range[..extended_count.max(range.iter().rposition(is_requested)? + 1)])
}

/// Claimed frames, as ranges in the order in which to request them. Dropping the plan releases them.
pub(crate) struct Plan {
    prefetcher: Arc<Prefetcher>,
    owner: u128,
    keys: DiskKeys,
    form: Form,
    ranges: Vec<PlannedRange>,
}

impl Plan {
    /// Claims the frames of `fragments` that are neither cached nor claimed. Earlier ones are fetched first.
    pub fn claim_frames(
        prefetcher: &Arc<Prefetcher>,
        owner: u128,
        keys: &DiskKeys,
        fragments: impl Iterator<Item = Fragment>,
        purpose: Purpose,
    ) -> Self {
        Self::claim_extended_frames(prefetcher, owner, keys, fragments, Vec::new(), purpose)
    }

    /// Like [`Self::claim_frames`], and also claims those of `extensions` that need no further GET.
    pub fn claim_extended_frames(
        prefetcher: &Arc<Prefetcher>,
        owner: u128,
        keys: &DiskKeys,
        fragments: impl Iterator<Item = Fragment>,
        extensions: Vec<Fragment>,
        purpose: Purpose,
    ) -> Self {
        // A sequential reader keeps its window full for as long as it runs, which is no sign of congestion.
        let is_backlog = purpose != Purpose::Readahead;
        let fetcher = &prefetcher.packs.fetcher;
        let requested = fragments.enumerate().map(|(index, fragment)| (Some(index), fragment));
        let missing = requested
            .chain(extensions.into_iter().map(|fragment| (None, fragment)))
            .filter(|(_, fragment)| fetcher.is_missing(fragment.location))
            .map(|(index, fragment)| (fragment.location, Candidate { index, decoded_size: get_frame_size(&fragment) }));
        let coalesced = coalesce_ranges(missing.collect());
        let mut groups: Vec<_> = coalesced
            .iter()
            .filter_map(|range| trim_extensions(range))
            .flat_map(|range| split_batches(range, MAX_DECODED_RANGE_BYTES, |(_, candidate)| candidate.decoded_size))
            .collect();
        groups.sort_by_cached_key(|group| {
            group.iter().filter_map(|(_, candidate)| candidate.index).min().unwrap_or(usize::MAX)
        });
        let claim_group = |group: &[(Location, Candidate)]| {
            let claims = prefetcher.claims.clone().try_acquire_many_owned(group.len().strict_as::<u32>()).ok()?;
            let demanded = Arc::new(Notify::new());
            let locations: Vec<Location> = group.iter().map(|(location, _)| *location).collect();
            let (_, entries) = fetcher.in_flight.claim_entries(&locations, &Source::Prefetch(demanded.clone()), false);
            let range = (!entries.is_empty()).then(|| fetcher.in_flight.guard_range(entries))?;
            let decoded_size: u64 = group.iter().map(|(_, candidate)| candidate.decoded_size).sum();
            let backlog_bytes = if is_backlog { decoded_size.max(MIN_REQUEST_BACKLOG) } else { 0 };
            let backlog = prefetcher.backlog.charge_bytes(backlog_bytes);
            let is_extended = group.iter().any(|(_, candidate)| candidate.index.is_none());
            let cache_owner = if is_extended { EXTENSION_OWNER } else { owner };
            Some(PlannedRange { range, decoded_size, cache_owner, demanded, _charges: (backlog, claims) })
        };
        let ranges = groups.into_iter().filter_map(claim_group).collect();
        let is_cache_constrained =
            prefetcher.backlog.get_byte_count() > fetcher.cache().capacity() / DECODED_BACKLOG_DIVISOR;
        let form = match purpose {
            Purpose::ReadAround => Form::Encoded,
            Purpose::History if is_cache_constrained => Form::Encoded,
            Purpose::History | Purpose::Readahead => Form::Decoded,
        };
        Self { prefetcher: prefetcher.clone(), owner, keys: keys.clone(), form, ranges }
    }

    /// Returns the read-around credit that the plan uses. A region of an aged disk takes over 100 GETs of one block.
    pub fn get_cost(&self) -> u64 {
        self.ranges.iter().map(|range| range.decoded_size.max(CHUNK_SIZE)).sum()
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
        // The response and its frames are both in memory only while a thread decodes them.
        let memory_size = planned.decoded_size.max(bytes.end - bytes.start);
        let acquire_window = |is_demanded| prefetcher.window.acquire_permit(bytes.end - bytes.start, is_demanded);
        let key = format_pack_key(planned.range.get_pack());
        let acquire_request = |class| store.acquire_permit(Requester { class, owner }, Direction::Read, &key);
        let wait_for_capacity = async {
            let memory = {
                let _turn = turn.lock().await;
                let block_count = memory_size.div_ceil(BLOCK_SIZE as u64).saturating_as::<u32>();
                prefetcher.memory.clone().acquire_many_owned(block_count.min(prefetcher.memory_block_count)).await.ok()
            };
            (memory, acquire_window(false).await, None, acquire_request(Class::Prefetch).await)
        };
        let (memory, window, reservation, permit) = tokio::select! {
            biased;
            capacity = wait_for_capacity => capacity,
            // Queued ranges may hold all of `prefetcher.memory`, so a range that a read waits for uses another pool.
            () = planned.demanded.notified() => {
                let window = acquire_window(true).await;
                let reservation = prefetcher.packs.reader.memory.reserve(MemoryPool::SharedResponses, memory_size).await;
                (None, window, Some(reservation), acquire_request(Class::DemandRead).await)
            }
        };
        let (reader, fetcher) = (prefetcher.packs.reader.clone(), prefetcher.packs.fetcher.clone());
        let keys = self.keys.clone();
        prefetcher.environment.spawn(async move {
            let PlannedRange { range, cache_owner, _charges, .. } = planned;
            // After a failure, the reads that wait for the range send their own requests.
            let Some(bytes) = reader.try_read_span(permit, &range.entries).await else { return };
            drop(window);
            let Some((frames, range)) = fetcher.complete_prefetch(keys, range, bytes, form).await else { return };
            drop(reservation);
            match memory {
                Some(_memory) => fetcher.insert_reserved_frames(cache_owner, &range, frames).await,
                None => fetcher.insert_frames(cache_owner, frames).await,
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
