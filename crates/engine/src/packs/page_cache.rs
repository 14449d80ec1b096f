//! Loads pages of metadata: from memory, where they are decoded, then from the local cache, then from the store.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;
use tokio::sync::Mutex as AsyncMutex;
use wakedisk_format::{
    AccessHistory, ChangeSet, Directory, DiskId, FormatError, Location, RunUsage, StoredPage, decode_page,
};
use wakedisk_store::Requester;

use super::fetcher::{Fetcher, MAX_INLINE_DECODE_COUNT};
use super::reader::{decode_entry, describe_entry_error};
use crate::error::Result;

/// A decoded page of metadata.
pub(crate) trait Page: StoredPage + Send + Sync + 'static {
    fn get_memory_size(&self) -> usize;
}

impl Page for Directory {
    fn get_memory_size(&self) -> usize {
        Directory::get_memory_size(self)
    }
}

impl Page for RunUsage {
    fn get_memory_size(&self) -> usize {
        (self.live_bytes.len() + self.spreads.len()) * 64
    }
}

impl Page for ChangeSet {
    fn get_memory_size(&self) -> usize {
        size_of_val(self.zeroed.as_slice()) + self.fragments.get_memory_size()
    }
}

impl Page for AccessHistory {
    fn get_memory_size(&self) -> usize {
        size_of_val(self.entries.as_slice())
    }
}

/// Estimates the memory that loading the page at `location` takes: its stored, decompressed and decoded forms.
pub(crate) fn estimate_page_memory(location: Location) -> u64 {
    (8 * u64::from(location.length)).max(32 << 10)
}

/// How a load uses memory and the local cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CacheMode {
    ReadWrite,
    /// For pages that are needed once.
    ReadOnly,
    /// For checking what the store has.
    Bypass,
}

#[derive(Clone)]
struct CachedPage {
    page: Arc<dyn Any + Send + Sync>,
    memory_size: usize,
}

#[derive(Clone)]
struct PageWeighter;

impl Weighter<Location, CachedPage> for PageWeighter {
    fn weight(&self, _: &Location, cached: &CachedPage) -> u64 {
        cached.memory_size as u64 + 256
    }
}

/// The pages of all disks. Locations are immutable, so forks share entries and none is ever stale.
pub(crate) struct PageCache {
    pub(super) fetcher: Arc<Fetcher>,
    /// Held during the GET of a small run, by the location of its directory.
    pub(super) run_locks: Mutex<BTreeMap<Location, Weak<AsyncMutex<()>>>>,
    pages: quick_cache::sync::Cache<Location, CachedPage, PageWeighter, FxBuildHasher>,
}

impl PageCache {
    pub fn new(fetcher: Arc<Fetcher>, capacity: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(8)
            .weight_capacity(capacity)
            .estimated_items_capacity((capacity >> 14) as usize + 1)
            .build()
            .expect("all options are set");
        let lifecycle = DefaultLifecycle::default();
        Self {
            fetcher,
            run_locks: Mutex::default(),
            pages: quick_cache::sync::Cache::with_options(options, PageWeighter, FxBuildHasher, lifecycle),
        }
    }

    /// Returns the page at `location` if it is in memory.
    pub fn get_decoded_page<T: Page>(&self, location: Location) -> Option<Arc<T>> {
        self.pages.get(&location)?.page.downcast().ok()
    }

    /// Returns whether the page at `location` is in memory or in the local cache.
    pub fn contains_page(&self, location: Location) -> bool {
        self.pages.contains_key(&location) || self.fetcher.is_page_cached(location)
    }

    pub fn insert_page<T: Page>(&self, location: Location, page: Arc<T>) {
        self.pages.insert(location, CachedPage { memory_size: page.get_memory_size(), page });
    }

    pub fn remove_page(&self, location: Location) {
        self.pages.remove(&location);
    }

    /// Removes the decoded pages in the packs of `disk_ids`. A fork that still needs one decodes it again.
    pub fn remove_disk_pages(&self, disk_ids: &BTreeSet<DiskId>) {
        if !disk_ids.is_empty() {
            self.pages.retain(|location, _| !disk_ids.contains(&location.pack.disk_id));
        }
    }

    pub fn get_memory_size(&self) -> u64 {
        self.pages.weight()
    }

    pub async fn load_page<T: Page>(
        &self,
        requester: Requester,
        mode: CacheMode,
        location: Location,
    ) -> Result<Arc<T>> {
        Ok(self.load_pages(requester, mode, &[location], decode_page).await?.remove(0))
    }

    /// Returns the pages at `locations`, in the same order.
    pub async fn load_pages<T: Page>(
        &self,
        requester: Requester,
        mode: CacheMode,
        locations: &[Location],
        decode_payload: impl Fn(&[u8]) -> Result<T, FormatError> + Send + 'static,
    ) -> Result<Vec<Arc<T>>> {
        let get_page = |location: &Location| self.get_decoded_page(*location).filter(|_| mode != CacheMode::Bypass);
        let pages: Vec<Option<Arc<T>>> = locations.iter().map(get_page).collect();
        let missing = select_missing(locations, &pages);
        let entries = self.load_entries(requester, mode, &missing).await?;
        let entries: Vec<(Location, Bytes)> = missing.iter().copied().zip(entries).collect();
        let decode_pages = move || -> Result<Vec<Arc<T>>> {
            let decode = |(location, entry): (Location, Bytes)| {
                let page = decode_payload(&decode_entry(location, &entry)?);
                page.map(Arc::new).map_err(|error| describe_entry_error(location, error))
            };
            entries.into_iter().map(decode).collect()
        };
        let decoded = match missing.len() <= MAX_INLINE_DECODE_COUNT {
            true => decode_pages()?,
            false => self.fetcher.reader.environment.run_blocking(decode_pages).await?,
        };
        if mode == CacheMode::ReadWrite {
            missing.iter().zip(&decoded).for_each(|(location, page)| self.insert_page(*location, page.clone()));
        }
        Ok(fill_missing(pages, decoded))
    }

    /// Returns the pages at `locations` as they are stored, unverified, in the same order.
    async fn load_entries(&self, requester: Requester, mode: CacheMode, locations: &[Location]) -> Result<Vec<Bytes>> {
        let cached = match mode {
            CacheMode::Bypass => vec![None; locations.len()],
            _ => self.fetcher.read_cached_pages(locations).await,
        };
        let missing = select_missing(locations, &cached);
        let fetched = match mode {
            CacheMode::ReadWrite => self.fetcher.fetch_pages(requester, &missing).await?,
            _ => self.fetcher.reader.read_entries(requester, &missing).await?,
        };
        Ok(fill_missing(cached, fetched))
    }
}

fn select_missing<T>(locations: &[Location], items: &[Option<T>]) -> Vec<Location> {
    locations.iter().zip(items).filter(|(_, item)| item.is_none()).map(|(location, _)| *location).collect()
}

/// Replaces each `None` in `items` with the next of `loaded`.
fn fill_missing<T>(items: Vec<Option<T>>, loaded: Vec<T>) -> Vec<T> {
    let mut loaded = loaded.into_iter();
    items.into_iter().map(|item| item.or_else(|| loaded.next()).expect("each missing item was loaded")).collect()
}
