//! Lookups in a lazily loaded manifest.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;
use tokio::sync::OnceCell;
use wakedisk_format::{
    AccessHistory, CHUNKS_PER_LEAF, ChangeSet, Leaf, Location, LocationTable, ManifestRef, PackUsage, Root, StoredPage,
    decode_page, keys,
};
use wakedisk_store::Requester;

use super::fetcher::{EntryKind, Fetcher};
use super::layer::{ChunkAllocation, ChunkView, Layer};
use crate::error::{EngineError, Result};
use crate::util::batches::split_batches;

/// Bounds the decoded leaves that one lookup or scan holds at once.
pub(crate) const LEAF_BATCH_SIZE: u64 = 32 << 20;

/// Estimates the memory that loading the leaf at `location` takes: its stored, decompressed and decoded forms.
pub(crate) fn estimate_leaf_memory(location: Location) -> u64 {
    (8 * u64::from(location.length)).max(32 << 10)
}

/// A decoded page of metadata.
pub(crate) trait Page: StoredPage + Send + Sync + 'static {
    fn get_memory_size(&self) -> usize;
}

impl<T: Copy + Send + Sync + 'static> Page for LocationTable<T>
where
    Self: StoredPage,
{
    fn get_memory_size(&self) -> usize {
        LocationTable::get_memory_size(self)
    }
}

impl Page for PackUsage {
    fn get_memory_size(&self) -> usize {
        self.len() * 64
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

/// The decoded pages of all disks. Locations are immutable, so forks share entries and none is ever stale.
pub(crate) struct PageCache {
    fetcher: Arc<Fetcher>,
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
        Self { fetcher, pages: quick_cache::sync::Cache::with_options(options, PageWeighter, FxBuildHasher, lifecycle) }
    }

    pub fn get_cached_page<T: Page>(&self, location: Location) -> Option<Arc<T>> {
        self.pages.get(&location)?.page.downcast().ok()
    }

    pub fn insert_page<T: Page>(&self, location: Location, page: T) -> Arc<T> {
        let page = Arc::new(page);
        self.pages.insert(location, CachedPage { memory_size: page.get_memory_size(), page: page.clone() });
        page
    }

    pub fn remove_page(&self, location: Location) {
        self.pages.remove(&location);
    }

    /// Returns the pages at `locations`, in the same order.
    pub async fn load_pages<T: Page>(&self, requester: Requester, locations: &[Location]) -> Result<Vec<Arc<T>>> {
        let mut pages: Vec<Option<Arc<T>>> = locations.iter().map(|location| self.get_cached_page(*location)).collect();
        let missing_indices: Vec<usize> = (0..pages.len()).filter(|index| pages[*index].is_none()).collect();
        let missing: Vec<Location> = missing_indices.iter().map(|index| locations[*index]).collect();
        let entries = self.fetcher.fetch_entries(requester, EntryKind::Page, &missing).await?;
        for ((index, location), raw) in missing_indices.into_iter().zip(missing).zip(entries) {
            let page = decode_page(&raw)
                .map_err(|error| EngineError::from_format_error(&keys::format_pack_key(location.pack), error))?;
            pages[index] = Some(self.insert_page(location, page));
        }
        Ok(pages.into_iter().flatten().collect())
    }

    /// Like `PackReader::read_pages`, but takes the pages that are in the page cache from there.
    pub async fn peek_pages<T: Page>(&self, requester: Requester, locations: &[Location]) -> Result<Vec<Arc<T>>> {
        let cached: Vec<Option<Arc<T>>> = locations.iter().map(|location| self.get_cached_page(*location)).collect();
        let missing: Vec<Location> =
            locations.iter().zip(&cached).filter(|(_, page)| page.is_none()).map(|(location, _)| *location).collect();
        let mut loaded = self.fetcher.reader.read_pages::<T>(requester, &missing).await?.into_iter().map(Arc::new);
        Ok(cached.into_iter().filter_map(|page| page.or_else(|| loaded.next())).collect())
    }

    /// Returns the page at `location`, or an empty page for `None`.
    pub async fn load_page<T: Page + Default>(
        &self,
        requester: Requester,
        location: Option<Location>,
    ) -> Result<Arc<T>> {
        Ok(self.load_pages(requester, location.as_slice()).await?.pop().unwrap_or_default())
    }
}

pub(crate) fn get_leaf_chunks(leaf_index: u32) -> Range<u32> {
    leaf_index * CHUNKS_PER_LEAF..(leaf_index + 1) * CHUNKS_PER_LEAF
}

/// The part of a manifest that every lookup needs.
pub(crate) struct ManifestTop {
    pub root: Arc<Root>,
    /// All deltas, merged.
    pub delta: Layer,
}

impl ManifestTop {
    pub fn find_leaf(&self, leaf_index: u32) -> Option<Location> {
        self.root.iter_range(leaf_index..leaf_index + 1).next().map(|(_, location, ())| location)
    }

    /// Applies the deltas to `view`, and returns the leaf that has its remaining blocks, if any.
    fn resolve_above_leaf(&self, view: &mut ChunkView) -> Option<Location> {
        self.delta.resolve_view(view);
        if view.unresolved == 0 { None } else { self.find_leaf(view.chunk / CHUNKS_PER_LEAF) }
    }
}

fn resolve_in_leaf(leaf: &Leaf, view: &mut ChunkView) {
    leaf.iter_fragments(view.chunk..view.chunk + 1).for_each(|(_, fragment)| view.add_fragment(fragment));
}

/// One immutable generation of a disk.
pub(crate) struct Manifest {
    pub reference: ManifestRef,
    top: OnceCell<ManifestTop>,
}

impl Manifest {
    pub fn new(reference: ManifestRef) -> Arc<Self> {
        Arc::new(Self { reference, top: OnceCell::new() })
    }

    pub fn get_loaded_top(&self) -> Option<&ManifestTop> {
        self.top.get()
    }

    pub async fn load_top(&self, pages: &PageCache, requester: Requester) -> Result<&ManifestTop> {
        if let Some(top) = self.top.get() {
            return Ok(top);
        }
        // The pages load outside the cell's lock, so a slow low-priority caller does not hold up the others.
        let (root, change_sets) = futures::try_join!(
            pages.load_page(requester, self.reference.root),
            pages.load_pages::<ChangeSet>(requester, &self.reference.deltas)
        )?;
        let merge_deltas = async || {
            let mut delta = Layer::default();
            change_sets.iter().for_each(|changes| delta.apply_change_set(changes));
            ManifestTop { root, delta }
        };
        Ok(self.top.get_or_init(merge_deltas).await)
    }

    /// Completes `view` if the pages that it needs are in memory.
    pub fn try_resolve_view(&self, pages: &PageCache, view: &mut ChunkView) -> Option<()> {
        if view.unresolved != 0
            && let Some(location) = self.top.get()?.resolve_above_leaf(view)
        {
            resolve_in_leaf(&*pages.get_cached_page(location)?, view);
        }
        Some(())
    }

    /// Completes `views`.
    pub async fn resolve_views(&self, pages: &PageCache, requester: Requester, views: &mut [ChunkView]) -> Result<()> {
        if views.iter().all(|view| view.unresolved == 0) {
            return Ok(());
        }
        let top = self.load_top(pages, requester).await?;
        let leaf_of_view: Vec<Option<Location>> = views.iter_mut().map(|view| top.resolve_above_leaf(view)).collect();
        let mut locations: Vec<Location> = leaf_of_view.iter().flatten().copied().collect();
        locations.sort();
        locations.dedup();
        for batch in split_batches(&locations, LEAF_BATCH_SIZE, |location| estimate_leaf_memory(*location)) {
            let leaves = pages.load_pages::<Leaf>(requester, batch).await?;
            for (view, location) in views.iter_mut().zip(&leaf_of_view) {
                if let Some(index) = location.and_then(|location| batch.binary_search(&location).ok()) {
                    resolve_in_leaf(&leaves[index], view);
                }
            }
        }
        Ok(())
    }

    /// Completes `allocations`, which describe consecutive chunks from `first_chunk`.
    pub async fn resolve_allocations(
        &self,
        pages: &PageCache,
        requester: Requester,
        first_chunk: u32,
        allocations: &mut [ChunkAllocation],
    ) -> Result<()> {
        if allocations.iter().all(|allocation| allocation.unresolved == 0) {
            return Ok(());
        }
        let top = self.load_top(pages, requester).await?;
        let (mut leaf_indices, mut locations) = (Vec::new(), Vec::new());
        for (chunk, allocation) in (first_chunk..).zip(&mut *allocations) {
            if let Some(location) = allocation.resolve_blocks(chunk, |view| top.resolve_above_leaf(view))
                && locations.last() != Some(&location)
            {
                leaf_indices.push(chunk / CHUNKS_PER_LEAF);
                locations.push(location);
            }
        }
        let leaves = pages.load_pages::<Leaf>(requester, &locations).await?;
        for (chunk, allocation) in (first_chunk..).zip(allocations) {
            if let Ok(index) = leaf_indices.binary_search(&(chunk / CHUNKS_PER_LEAF)) {
                allocation.resolve_blocks(chunk, |view| resolve_in_leaf(&leaves[index], view));
            }
        }
        Ok(())
    }
}
