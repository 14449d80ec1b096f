//! Reads pack entries from the store, and keeps frames in the local cache.
//!
//! Neighbouring entries share one GET, and so do concurrent requests for the same entry.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot};
use wakedisk_cache::{Cache, FrameKey};
use wakedisk_format::{Location, decode_pack_entry, keys};
use wakedisk_store::{Class, Environment, Requester, Store};

use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::token_bucket::TokenBucket;

/// Transferring a gap of this size takes far less time than another request.
const MAX_GAP_BYTES: u64 = 128 << 10;
const MAX_RANGE_BYTES: u64 = 4 << 20;
/// Larger reads are limited by bandwidth, which hedging wastes.
const MAX_HEDGED_BYTES: u64 = 512 << 10;
const HEDGES_PER_SECOND: f64 = 200.0;
/// Bounds the threads that a hung cache device can block.
const MAX_CACHE_JOBS: usize = 64;
/// A cache that is slower than this is slower than the store.
const CACHE_READ_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Frame,
    Page,
}

/// Frames with their uncompressed data, as the cache takes them.
pub(crate) type Frames = Vec<(FrameKey, Vec<Bytes>)>;

type PendingEntry = Shared<oneshot::Receiver<Result<Bytes>>>;

/// Entries of one pack, in order of offset, with the senders that complete them.
type ClaimedRange = Vec<(Location, oneshot::Sender<Result<Bytes>>)>;

pub(crate) fn get_frame_key(location: Location) -> FrameKey {
    let position = location.pack.position;
    FrameKey {
        disk_id: location.pack.disk_id.into(),
        epoch: position.epoch,
        sequence: position.sequence,
        offset: location.offset,
    }
}

/// Groups items into runs that one GET each can fetch.
pub(crate) fn coalesce_ranges<T>(mut items: Vec<(Location, T)>) -> Vec<Vec<(Location, T)>> {
    items.sort_by_key(|(location, _)| *location);
    let mut ranges: Vec<Vec<(Location, T)>> = Vec::new();
    for item in items {
        match ranges.last_mut() {
            Some(range)
                if range[0].0.pack == item.0.pack
                    && u64::from(item.0.offset) <= range[range.len() - 1].0.get_end() + MAX_GAP_BYTES
                    && item.0.get_end() <= u64::from(range[0].0.offset) + MAX_RANGE_BYTES =>
            {
                range.push(item);
            }
            _ => ranges.push(vec![item]),
        }
    }
    ranges
}

pub(crate) struct Fetcher {
    store: Arc<Store>,
    cache: Arc<Cache>,
    environment: Arc<dyn Environment>,
    /// A frame stays here until it is in the cache.
    in_flight: Mutex<FxHashMap<Location, PendingEntry>>,
    cache_jobs: Arc<Semaphore>,
    /// Bounds the bytes waiting to be written to the cache.
    insert_bytes: Arc<Semaphore>,
    hedge_count: usize,
    hedges: Mutex<TokenBucket>,
}

impl Fetcher {
    pub fn new(config: &EngineConfig, store: Arc<Store>, cache: Arc<Cache>, environment: Arc<dyn Environment>) -> Self {
        Self {
            store,
            cache,
            environment,
            in_flight: Mutex::default(),
            cache_jobs: Arc::new(Semaphore::new(MAX_CACHE_JOBS)),
            insert_bytes: Arc::new(Semaphore::new((config.memory_limit / 4) as usize)),
            hedge_count: config.read_hedge_count,
            hedges: Mutex::new(TokenBucket::new(HEDGES_PER_SECOND, HEDGES_PER_SECOND)),
        }
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// Returns how many identical requests to send for a read of `byte_count` bytes.
    pub fn choose_copy_count(&self, class: Class, byte_count: u64) -> usize {
        let is_hedged = matches!(class, Class::DemandRead | Class::Control)
            && byte_count <= MAX_HEDGED_BYTES
            && self.hedges.lock().try_take(self.hedge_count.saturating_sub(1) as f64).is_ok();
        if is_hedged { self.hedge_count } else { 1 }
    }

    /// Returns the verified, uncompressed entries at `locations`, in the same order.
    pub async fn fetch_entries(
        self: &Arc<Self>,
        requester: Requester,
        kind: EntryKind,
        locations: &[Location],
    ) -> Result<Vec<Bytes>> {
        loop {
            let (pending_entries, claimed) = self.claim_entries(locations);
            for range in coalesce_ranges(claimed) {
                self.environment.spawn(self.clone().fetch_range(requester, kind, range));
            }
            // A dropped sender means that the request was abandoned, so the entry is claimed again.
            if let Ok(results) = futures::future::try_join_all(pending_entries).await {
                return results.into_iter().collect();
            }
        }
    }

    /// Returns a future for each location, and the senders of those that nobody was fetching yet.
    fn claim_entries(&self, locations: &[Location]) -> (Vec<PendingEntry>, ClaimedRange) {
        let mut claimed = Vec::new();
        let mut in_flight = self.in_flight.lock();
        let claim_entry = |location: &Location| {
            let pending_entry = in_flight.entry(*location).or_insert_with(|| {
                let (sender, receiver) = oneshot::channel();
                claimed.push((*location, sender));
                receiver.shared()
            });
            pending_entry.clone()
        };
        (locations.iter().map(claim_entry).collect(), claimed)
    }

    fn release_entries(&self, locations: &[Location]) {
        let mut in_flight = self.in_flight.lock();
        locations.iter().for_each(|location| drop(in_flight.remove(location)));
    }

    async fn fetch_range(self: Arc<Self>, requester: Requester, kind: EntryKind, range: ClaimedRange) {
        let key = keys::format_pack_key(range[0].0.pack);
        let bytes = u64::from(range[0].0.offset)..range[range.len() - 1].0.get_end();
        let copy_count = self.choose_copy_count(requester.class, bytes.end - bytes.start);
        let object = self.store.get_hedged(requester, &key, Some(bytes), copy_count).await;
        self.complete_range(requester.owner, kind, range, object.map(|object| object.bytes)).await;
    }

    /// Decodes `bytes`, which start at the first entry of `range`, and hands the entries to waiters and the cache.
    async fn complete_range(&self, owner: u128, kind: EntryKind, range: ClaimedRange, bytes: Option<Bytes>) {
        let locations: Vec<Location> = range.iter().map(|(location, _)| *location).collect();
        let decode_entries = move || {
            let (key, start) = (keys::format_pack_key(range[0].0.pack), range[0].0.offset);
            let mut frames = Frames::new();
            for (location, sender) in range {
                let entry = match bytes.as_ref().and_then(|bytes| bytes.get((location.offset - start) as usize..)) {
                    Some(encoded) => decode_pack_entry(location, encoded)
                        .map_err(|error| EngineError::from_damaged_object(&key, error)),
                    None => Err(EngineError::from_missing_object(&key)),
                };
                if let (Ok(data), EntryKind::Frame) = (&entry, kind) {
                    frames.push((get_frame_key(location), vec![data.clone()]));
                }
                drop(sender.send(entry));
            }
            frames
        };
        let frames = self.environment.run_blocking(decode_entries).await;
        self.insert_frames(owner, frames).await;
        self.release_entries(&locations);
    }

    /// Writes `frames` to the cache, unless the cache is too far behind.
    pub async fn insert_frames(&self, owner: u128, frames: Frames) {
        let byte_count: usize = frames.iter().flat_map(|(_, parts)| parts).map(Bytes::len).sum();
        if byte_count > 0
            && let Ok(_reservation) = self.insert_bytes.try_acquire_many(byte_count as u32)
        {
            self.run_cache_job(move |cache| cache.insert(owner, &frames)).await;
        }
    }

    /// Runs blocking cache reads. Returns `None` if the cache device is too slow.
    pub async fn read_cache<T: Send + 'static>(&self, job: impl FnOnce(&Cache) -> T + Send + 'static) -> Option<T> {
        tokio::time::timeout(CACHE_READ_TIMEOUT, self.run_cache_job(job)).await.ok()
    }

    async fn run_cache_job<T: Send + 'static>(&self, job: impl FnOnce(&Cache) -> T + Send + 'static) -> T {
        let permit = self.cache_jobs.clone().acquire_owned().await;
        let cache = self.cache.clone();
        self.environment.run_blocking(move || (job(&cache), permit).0).await
    }
}
