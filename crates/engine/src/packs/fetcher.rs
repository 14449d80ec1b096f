//! Reads pack entries from the store, and keeps them in the local cache.
//!
//! Neighbouring entries share one GET, and so do concurrent requests for the same entry.

mod cache_jobs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wakedisk_cache::{Cache, FrameKey, Lookup, NewFrame};
use wakedisk_format::{BLOCK_SIZE, BlockMask, CHUNK_SIZE, Fragment, Location, keys};
use wakedisk_store::{Environment, Pool, Requester};

use self::cache_jobs::{CacheJobs, STALL_THRESHOLD};
use super::in_flight::{ClaimedRange, EntryData, InFlight, Source};
use super::reader::{MAX_GAP_BYTES, PackReader, coalesce_ranges, decode_entry, decode_frame, has_intact_entries};
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::pacing::hedging::{MAX_HEDGED_BYTES, is_urgent};
use crate::tenants::{DecodedFrame, DiskKeys};
use crate::util::memory::MemoryPool;

/// Decoding this many frames takes about as long as handing them to another thread.
pub(super) const MAX_INLINE_DECODE_COUNT: usize = 4;
/// An encoded frame is also cached decoded after this many reads on average. Most frames are read only once or twice.
const MEAN_DECODE_COUNT: u64 = 16;
/// A read of one chunk needs at most this many GETs. One that needs more would use up the host's hedging budget.
const MAX_HEDGED_RANGE_COUNT: usize = BlockMask::BITS as usize;
/// These bound the threads that a hung cache device can block. Reads never queue behind writes.
const MAX_CACHE_READS: usize = 64;
const MAX_CACHE_WRITES: usize = 16;
/// A cache that is slower than this is slower than the store.
const CACHE_READ_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Frame,
    Page,
}

/// How the cache holds an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Decoded,
    /// As stored, which saves space and memory traffic, and leaves the decoding to each read.
    Encoded,
    /// As stored, and verified.
    Page,
}

/// Frames with their data, as the cache takes them.
pub(crate) type Frames = Vec<NewFrame>;

/// For the cache. An entry as it is stored has its own encryption, if it needs any.
fn describe_stored_entry(key: FrameKey, entry: Bytes) -> NewFrame {
    NewFrame { key, parts: vec![entry], cipher: None }
}

fn describe_decoded_frame(location: Location, DecodedFrame { data, cipher }: DecodedFrame) -> NewFrame {
    NewFrame { key: get_frame_key(location), parts: vec![data], cipher }
}

pub(super) fn describe_encoded_frame(location: Location, entry: &[u8]) -> NewFrame {
    describe_stored_entry(get_encoded_key(location), pad_entry(location, entry))
}

pub(crate) fn get_frame_key(location: Location) -> FrameKey {
    let position = location.pack.position;
    FrameKey {
        disk_id: location.pack.disk_id.into(),
        epoch: position.epoch,
        sequence: position.sequence,
        offset: location.offset,
    }
}

/// Inverts `epoch`. Every real epoch is below 2^63, so the result never equals the key of a decoded frame.
fn get_encoded_key(location: Location) -> FrameKey {
    FrameKey { epoch: !location.pack.position.epoch, ..get_frame_key(location) }
}

pub(super) fn get_padded_length(location: Location) -> usize {
    (location.length as usize).next_multiple_of(BLOCK_SIZE)
}

/// Returns whole blocks that begin with the entry at the start of `bytes`. Decoding ignores the padding.
/// They are a copy, because a slice would keep the whole response in memory.
fn pad_entry(location: Location, bytes: &[u8]) -> Bytes {
    let length = get_padded_length(location);
    let mut padded = Vec::with_capacity(length);
    padded.extend_from_slice(&bytes[..bytes.len().min(location.length as usize)]);
    padded.resize(length, 0);
    padded.into()
}

/// Returns the frames at `locations` that `read_frame` finds in encoded form, unless they are damaged.
fn decode_frames(
    keys: &DiskKeys,
    locations: &BTreeSet<Location>,
    read_frame: impl Fn(&FrameKey, &mut [u8]) -> bool,
) -> BTreeMap<Location, DecodedFrame> {
    let read_and_decode = |&location: &Location| {
        let mut encoded = vec![0; get_padded_length(location)];
        read_frame(&get_encoded_key(location), &mut encoded).then_some(())?;
        Some((location, decode_frame(keys, location, &encoded).ok()?))
    };
    locations.iter().filter_map(read_and_decode).collect()
}

fn read_page(location: Location, read: impl FnOnce(&FrameKey, &mut [u8]) -> bool) -> Option<Bytes> {
    let mut entry = vec![0; location.length as usize];
    read(&get_frame_key(location), &mut entry).then(|| entry.into())
}

fn count_frame_bytes(frames: &Frames) -> usize {
    frames.iter().flat_map(|frame| &frame.parts).map(Bytes::len).sum()
}

/// Hands the entries in `bytes`, which start at the first entry of `range`, to their waiters. Returns them for the cache,
/// in `form`, together with `range`, which the caller keeps until they are there.
fn complete_range(
    disk_keys: &DiskKeys,
    range: ClaimedRange,
    bytes: Option<Bytes>,
    form: Form,
) -> (Frames, ClaimedRange) {
    let (key, start) = (keys::format_pack_key(range.get_pack()), range.entries[0].0.offset);
    let mut frames = Frames::new();
    // A request that has overtaken this one also caches its entries.
    for (location, cell) in range.entries.iter().filter(|(_, cell)| !matches!(cell.get(), Some(Some(Ok(_))))) {
        let offset = (location.offset - start) as usize;
        let entry = match bytes.as_ref().filter(|bytes| offset <= bytes.len()).map(|bytes| bytes.slice(offset..)) {
            None => Err(EngineError::from_missing_object(&key)),
            Some(encoded)
                if form == Form::Encoded && get_padded_length(*location) < CHUNK_SIZE.strict_as::<usize>() =>
            {
                let encoded = pad_entry(*location, &encoded);
                frames.push(describe_stored_entry(get_encoded_key(*location), encoded.clone()));
                Ok(EntryData::Encoded(encoded))
            }
            Some(encoded) if form == Form::Page => {
                // A slice would keep the gaps between the entries in memory.
                let entry = Bytes::copy_from_slice(&encoded[..encoded.len().min(location.length as usize)]);
                decode_entry(*location, &entry).map(|_| {
                    frames.push(describe_stored_entry(get_frame_key(*location), entry.clone()));
                    EntryData::Encoded(entry)
                })
            }
            Some(encoded) => match decode_frame(disk_keys, *location, &encoded) {
                // A waiter may have the key by the time that it decodes the frame.
                Err(EngineError::KeyUnavailable(_)) => Ok(EntryData::Encoded(pad_entry(*location, &encoded))),
                result => result.map(|frame| {
                    frames.push(describe_decoded_frame(*location, frame.clone()));
                    EntryData::Decoded(frame.data)
                }),
            },
        };
        drop(cell.set(Some(entry)));
    }
    (frames, range)
}

pub(crate) struct Fetcher {
    pub(super) reader: Arc<PackReader>,
    cache: Arc<Cache>,
    environment: Arc<dyn Environment>,
    /// A frame stays here until it is in the cache.
    pub in_flight: Arc<InFlight>,
    cache_reads: CacheJobs,
    cache_writes: CacheJobs,
    prefetch_writes: CacheJobs,
    /// Bounds the bytes waiting to be written to the cache.
    insert_bytes: Arc<Semaphore>,
    /// Any write job stores all of these, because a busy runtime starts fewer jobs than it completes GETs.
    queued_inserts: Arc<Mutex<VecDeque<QueuedInsert>>>,
}

struct QueuedInsert {
    owner: u128,
    kind: EntryKind,
    frames: Frames,
    _reservation: OwnedSemaphorePermit,
}

impl Fetcher {
    pub fn new(
        config: &EngineConfig,
        reader: Arc<PackReader>,
        cache: Arc<Cache>,
        environment: Arc<dyn Environment>,
    ) -> Self {
        Self {
            reader,
            cache,
            environment,
            in_flight: Arc::default(),
            queued_inserts: Arc::default(),
            cache_reads: CacheJobs::new("read", Pool::Io, MAX_CACHE_READS, CACHE_READ_TIMEOUT),
            cache_writes: CacheJobs::new("write", Pool::Io, MAX_CACHE_WRITES, STALL_THRESHOLD),
            prefetch_writes: CacheJobs::new("prefetch", Pool::BackgroundIo, MAX_CACHE_WRITES, STALL_THRESHOLD),
            insert_bytes: Arc::new(Semaphore::new((config.memory_limit / 4) as usize)),
        }
    }

    /// Returns for how long the cache device has left an operation unanswered, if that counts as a stall.
    pub fn detect_cache_stall(&self) -> Option<Duration> {
        [&self.cache_reads, &self.cache_writes, &self.prefetch_writes]
            .into_iter()
            .filter_map(CacheJobs::detect_stall)
            .max()
    }

    /// For the methods that do not block. [`Self::read_cache`] and [`Self::insert_frames`] run the others.
    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    pub fn is_cached(&self, location: Location) -> bool {
        self.cache.contains(&get_frame_key(location)) || self.cache.contains(&get_encoded_key(location))
    }

    /// Returns whether a read of the frame would have to send a request that nothing has planned.
    pub fn is_missing(&self, location: Location) -> bool {
        // A frame leaves `in_flight` after it has entered the cache.
        !self.in_flight.contains(location) && !self.is_cached(location)
    }

    pub fn is_page_cached(&self, location: Location) -> bool {
        self.cache.contains_page(&get_frame_key(location))
    }

    /// Returns the pages at `locations` as they are stored, in the same order.
    pub async fn fetch_pages(self: &Arc<Self>, requester: Requester, locations: &[Location]) -> Result<Vec<Bytes>> {
        self.fetch_with_neighbors(requester, &DiskKeys::PLAINTEXT, EntryKind::Page, locations, &[]).await
    }

    /// Like [`Self::fetch_pages`], but from the local cache.
    pub async fn read_cached_pages(&self, locations: &[Location]) -> Vec<Option<Bytes>> {
        let is_inline = locations.len() <= MAX_INLINE_DECODE_COUNT;
        let mut entries = vec![None; locations.len()];
        let mut slow_locations = Vec::new();
        for (index, &location) in locations.iter().enumerate().filter(|(_, location)| self.is_page_cached(**location)) {
            if is_inline {
                entries[index] =
                    read_page(location, |key, buffer| self.cache.try_read_page(key, buffer) == Lookup::Hit);
            }
            if entries[index].is_none() {
                slow_locations.push((index, location));
            }
        }
        if !slow_locations.is_empty() {
            let job = move |cache: &Cache| -> Vec<_> {
                let read = |(index, location)| (index, read_page(location, |key, buffer| cache.read_page(key, buffer)));
                slow_locations.into_iter().map(read).collect()
            };
            self.read_cache(job).await.into_iter().flatten().for_each(|(index, entry)| entries[index] = entry);
        }
        entries
    }

    /// Starts writing `pages`, as they are stored, to the cache.
    pub fn spawn_page_insert(self: &Arc<Self>, owner: u128, pages: Vec<(Location, Bytes)>) {
        let pages =
            pages.into_iter().map(|(location, entry)| describe_stored_entry(get_frame_key(location), entry)).collect();
        let fetcher = self.clone();
        self.environment.spawn(async move { fetcher.insert_entries(owner, EntryKind::Page, pages).await });
    }

    /// Returns the verified entries at `locations`, in the same order: frames uncompressed, and pages as they are stored.
    /// Extends the GETs that it sends to those of `neighbors` that are close by.
    pub async fn fetch_with_neighbors(
        self: &Arc<Self>,
        requester: Requester,
        keys: &DiskKeys,
        kind: EntryKind,
        locations: &[Location],
        neighbors: &[Location],
    ) -> Result<Vec<Bytes>> {
        if locations.is_empty() {
            return Ok(Vec::new());
        }
        let source = if is_urgent(requester.class) { Source::Demand } else { Source::Background };
        let is_small = locations.iter().map(|location| u64::from(location.length)).sum::<u64>() <= MAX_GAP_BYTES;
        let range_count = coalesce_ranges(locations.iter().map(|location| (*location, ())).collect()).len();
        let is_hedged = range_count <= MAX_HEDGED_RANGE_COUNT;
        'claim: loop {
            let may_overtake =
                is_small && is_hedged && self.reader.hedges.may_overtake_prefetch(requester, locations[0].pack);
            let (cells, mut claimed) = self.in_flight.claim_entries(locations, &source, may_overtake);
            let needed: BTreeSet<Location> = claimed.iter().map(|(location, _)| *location).collect();
            if may_overtake {
                let is_close = |neighbor: &&Location| {
                    claimed.iter().any(|(location, _)| {
                        location.pack == neighbor.pack
                            && u64::from(location.offset.abs_diff(neighbor.offset)) <= MAX_GAP_BYTES
                    })
                };
                let close_neighbors: Vec<Location> = neighbors.iter().filter(is_close).copied().collect();
                claimed.extend(self.in_flight.claim_entries(&close_neighbors, &source, true).1);
            }
            for entries in coalesce_ranges(claimed) {
                let needed_entries = entries.iter().filter(|(location, _)| needed.contains(location));
                let needed_bytes = needed_entries.map(|(location, _)| u64::from(location.length)).sum();
                let range = self.in_flight.guard_range(entries);
                self.environment.spawn(self.clone().fetch_range(
                    requester,
                    keys.clone(),
                    kind,
                    range,
                    needed_bytes,
                    is_hedged,
                ));
            }
            let mut entries = Vec::with_capacity(cells.len());
            for (location, cell) in locations.iter().zip(cells) {
                let Some(entry) = cell.wait().await else { continue 'claim };
                entries.push(match entry.clone()? {
                    EntryData::Decoded(data) => data,
                    EntryData::Encoded(encoded) if kind == EntryKind::Page => encoded,
                    EntryData::Encoded(encoded) => decode_frame(keys, *location, &encoded)?.data,
                });
            }
            return Ok(entries);
        }
    }

    /// Requests the missing frames of `fragments`, which a guest is about to read, if the budget has copies for them.
    pub fn start_hedged_fetch(self: &Arc<Self>, requester: Requester, keys: &DiskKeys, fragments: &[Fragment]) {
        let locations = fragments.iter().map(|fragment| fragment.location);
        let missing = Vec::from_iter(locations.filter(|location| self.is_missing(*location)));
        if missing.first().is_some_and(|first| self.reader.hedges.may_overtake_prefetch(requester, first.pack)) {
            for entries in coalesce_ranges(self.in_flight.claim_entries(&missing, &Source::Demand, false).1) {
                let range = self.in_flight.guard_range(entries);
                self.environment.spawn(self.clone().fetch_range(
                    requester,
                    keys.clone(),
                    EntryKind::Frame,
                    range,
                    0,
                    true,
                ));
            }
        }
    }

    /// The caller accounts for `needed_bytes` of the response. The rest, which is gaps and neighbors, is reserved here.
    async fn fetch_range(
        self: Arc<Self>,
        requester: Requester,
        keys: DiskKeys,
        kind: EntryKind,
        range: ClaimedRange,
        needed_bytes: u64,
        is_hedged: bool,
    ) {
        let bytes = range.get_bytes();
        let byte_count = bytes.end - bytes.start;
        let pool = if is_urgent(requester.class) { MemoryPool::SharedResponses } else { MemoryPool::Scans };
        let reservation = match byte_count.saturating_sub(needed_bytes) {
            0 => None,
            excess_bytes => Some(self.reader.memory.reserve(pool, excess_bytes).await),
        };
        // A frame that is fetched although it is cached may be damaged there. Its decoded form then takes precedence.
        let is_encoded =
            byte_count <= MAX_HEDGED_BYTES && !range.entries.iter().any(|(location, _)| self.is_cached(*location));
        let form = match kind {
            EntryKind::Page => Form::Page,
            EntryKind::Frame if is_encoded => Form::Encoded,
            EntryKind::Frame => Form::Decoded,
        };
        let copy_count = match kind {
            _ if !is_hedged => 1,
            EntryKind::Frame => self.reader.hedges.choose_frame_copy_count(requester.class, byte_count),
            EntryKind::Page => self.reader.hedges.choose_copy_count(requester.class, byte_count),
        };
        let bytes = self.reader.read_span(requester, &range.entries, copy_count).await;
        let (frames, _range) = match form {
            Form::Decoded | Form::Page => {
                self.environment.run_blocking(move || complete_range(&keys, range, bytes, form)).await
            }
            Form::Encoded => complete_range(&keys, range, bytes, form),
        };
        drop(reservation);
        self.insert_entries(requester.owner, kind, frames).await;
    }

    /// [`complete_range`] for the unverified `bytes` of a prefetch, at a lower priority than flushes. Returns `None` if
    /// any entry is damaged.
    pub async fn complete_prefetch(
        &self,
        keys: DiskKeys,
        range: ClaimedRange,
        bytes: Bytes,
        form: Form,
    ) -> Option<(Frames, ClaimedRange)> {
        let job =
            move || has_intact_entries(&range.entries, &bytes).then(|| complete_range(&keys, range, Some(bytes), form));
        self.environment.run_job(Pool::Background, job).await
    }

    /// Returns those of the frames at `locations` that the cache has in encoded form.
    pub async fn decode_cached_frames(
        self: &Arc<Self>,
        owner: u128,
        keys: &DiskKeys,
        locations: &[Location],
    ) -> BTreeMap<Location, Bytes> {
        let is_cached = |location: &Location| self.cache.contains(&get_encoded_key(*location));
        let mut locations: BTreeSet<Location> = locations.iter().copied().filter(is_cached).collect();
        let mut decoded = BTreeMap::new();
        if locations.len() <= MAX_INLINE_DECODE_COUNT {
            decoded = decode_frames(keys, &locations, |key, buffer| self.cache.try_read(key, 0, buffer) == Lookup::Hit);
            locations.retain(|location| !decoded.contains_key(location));
        }
        if !locations.is_empty() {
            let keys = keys.clone();
            let job = move |cache: &Cache| decode_frames(&keys, &locations, |key, buffer| cache.read(key, 0, buffer));
            decoded.extend(self.read_cache(job).await.unwrap_or_default());
        }
        if !decoded.is_empty() && self.environment.generate_random().is_multiple_of(MEAN_DECODE_COUNT) {
            let frames =
                decoded.iter().map(|(location, frame)| describe_decoded_frame(*location, frame.clone())).collect();
            self.spawn_insert(owner, frames);
        }
        decoded.into_iter().map(|(location, frame)| (location, frame.data)).collect()
    }

    /// Starts [`Self::insert_frames`] without waiting for it.
    pub fn spawn_insert(self: &Arc<Self>, owner: u128, frames: Frames) {
        if !frames.is_empty() {
            let fetcher = self.clone();
            self.environment.spawn(async move { fetcher.insert_frames(owner, frames).await });
        }
    }

    /// Writes `frames` to the cache, unless the cache is too far behind. A hung device keeps them indefinitely, so
    /// they must not share buffers that are charged to the memory budget for writes.
    pub async fn insert_frames(&self, owner: u128, frames: Frames) {
        self.insert_entries(owner, EntryKind::Frame, frames).await;
    }

    async fn insert_entries(&self, owner: u128, kind: EntryKind, frames: Frames) {
        if let Ok(reservation) =
            self.insert_bytes.clone().try_acquire_many_owned(count_frame_bytes(&frames).strict_as::<u32>())
        {
            let queue = self.queued_inserts.clone();
            queue.lock().push_back(QueuedInsert { owner, kind, frames, _reservation: reservation });
            let write_queue = move |cache: &Arc<Cache>| {
                let insert_count = queue.lock().len();
                for insert in std::iter::from_fn(|| queue.lock().pop_front()).take(insert_count) {
                    let QueuedInsert { owner, kind, frames, .. } = &insert;
                    match kind {
                        EntryKind::Frame => cache.insert_frames(*owner, false, frames),
                        EntryKind::Page => {
                            frames.iter().for_each(|page| cache.insert_page(*owner, &page.key, &page.parts[0]))
                        }
                    }
                }
            };
            self.update_cache(write_queue).await;
        }
    }

    /// Writes prefetched `frames`, whose memory the caller accounts for, to the cache, at a lower priority than flushes.
    /// They are those of `range`. Waits for at most `STALL_THRESHOLD`.
    pub async fn insert_reserved_frames(&self, owner: u128, range: &ClaimedRange, frames: Frames) {
        if !frames.is_empty() {
            let cache = self.cache.clone();
            self.prefetch_writes.run_job(&self.environment, move || cache.insert_frames(owner, true, &frames)).await;
            for location in range.list_demanded_entries() {
                [get_frame_key(location), get_encoded_key(location)]
                    .iter()
                    .for_each(|key| self.cache.record_delivery(key));
            }
        }
    }

    /// Runs a blocking job that changes the cache. Returns `None` if the cache device is stalled.
    pub async fn update_cache<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Arc<Cache>) -> T + Send + 'static,
    ) -> Option<T> {
        let cache = self.cache.clone();
        self.cache_writes.run_job(&self.environment, move || job(&cache)).await
    }

    /// Runs blocking cache reads. Returns `None` if the cache device is too slow.
    pub async fn read_cache<T: Send + 'static>(&self, job: impl FnOnce(&Cache) -> T + Send + 'static) -> Option<T> {
        let cache = self.cache.clone();
        self.cache_reads.run_job(&self.environment, move || job(&cache)).await
    }
}
