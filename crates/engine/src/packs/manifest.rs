//! Lookups in a lazily loaded manifest.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use wakedisk_format::{ChangeSet, Directory, DiskId, Location, ManifestRef, RunRef};
use wakedisk_store::Requester;

use super::index::{Run, find_page, iter_pages, resolve_in_page};
use super::layer::{ChunkAllocation, ChunkView};
use super::page_cache::{CacheMode, PageCache, estimate_page_memory};
use crate::error::Result;
use crate::util::batches::split_batches;
use crate::util::range_set::RangeSet;

/// Bounds the pages of one run that a lookup holds at once.
const PAGE_BATCH_SIZE: u64 = 32 << 20;
/// A run with at most this many pages is prefetched whole.
const MAX_SMALL_RUN_PAGE_COUNT: usize = 64;

/// Some chunks, whose blocks are resolved from the newest run to the oldest.
trait Query: Send + Sync {
    fn iter_unresolved_chunks(&self) -> impl Iterator<Item = u32>;

    /// Resolves each unresolved chunk in the page that `get_page` returns for it.
    fn resolve_chunks<'a>(&mut self, get_page: impl Fn(u32) -> Option<&'a ChangeSet>);

    fn get_unresolved_ranges(&self) -> Vec<Range<u32>> {
        let mut ranges: Vec<Range<u32>> = Vec::new();
        for chunk in self.iter_unresolved_chunks() {
            match ranges.last_mut() {
                Some(last) if last.end == chunk => last.end += 1,
                _ => ranges.push(chunk..chunk + 1),
            }
        }
        ranges
    }
}

impl Query for &mut [ChunkView] {
    fn iter_unresolved_chunks(&self) -> impl Iterator<Item = u32> {
        self.iter().filter(|view| view.unresolved != 0).map(|view| view.chunk)
    }

    fn resolve_chunks<'a>(&mut self, get_page: impl Fn(u32) -> Option<&'a ChangeSet>) {
        for view in self.iter_mut().filter(|view| view.unresolved != 0) {
            if let Some(page) = get_page(view.chunk) {
                resolve_in_page(page, view);
            }
        }
    }
}

struct AllocationQuery<'a> {
    first_chunk: u32,
    allocations: &'a mut [ChunkAllocation],
}

impl Query for AllocationQuery<'_> {
    fn iter_unresolved_chunks(&self) -> impl Iterator<Item = u32> {
        let chunks = (self.first_chunk..).zip(&*self.allocations);
        chunks.filter(|(_, allocation)| allocation.unresolved != 0).map(|(chunk, _)| chunk)
    }

    fn resolve_chunks<'a>(&mut self, get_page: impl Fn(u32) -> Option<&'a ChangeSet>) {
        for (chunk, allocation) in (self.first_chunk..).zip(&mut *self.allocations) {
            if let Some(page) = get_page(chunk) {
                allocation.resolve_blocks(chunk, |view| resolve_in_page(page, view));
            }
        }
    }
}

/// Returns the pages that overlap `ranges` of chunks, sorted by location.
fn find_locations(directory: &Directory, ranges: &[Range<u32>]) -> Vec<Location> {
    let pages = ranges.iter().flat_map(|chunks| iter_pages(directory, chunks.clone()));
    let mut locations: Vec<Location> = pages.map(|(_, location)| location).collect();
    locations.sort_unstable();
    locations.dedup();
    locations.shrink_to_fit();
    locations
}

async fn resolve_in_run(run: &Run, pages: &PageCache, requester: Requester, query: &mut impl Query) -> Result<()> {
    if query.iter_unresolved_chunks().next().is_none() {
        return Ok(());
    }
    let directory = run.load_directory(pages, requester, CacheMode::ReadWrite).await?;
    let locations = find_locations(directory, &query.get_unresolved_ranges());
    for batch in split_batches(&locations, PAGE_BATCH_SIZE, |location| estimate_page_memory(*location)) {
        let loaded = run.load_pages(pages, requester, CacheMode::ReadWrite, batch).await?;
        query.resolve_chunks(|chunk| Some(&*loaded[batch.binary_search(&find_page(directory, chunk)?).ok()?]));
    }
    Ok(())
}

/// Caches the first batch of the pages that `run` has for `ranges` of chunks.
async fn preload_run(run: &Run, pages: &PageCache, requester: Requester, ranges: &[Range<u32>]) -> Result<()> {
    let mut locations = find_locations(run.load_directory(pages, requester, CacheMode::ReadWrite).await?, ranges);
    locations.retain(|location| !pages.contains_page(*location));
    if let Some(batch) = split_batches(&locations, PAGE_BATCH_SIZE, |location| estimate_page_memory(*location)).first()
    {
        run.load_pages(pages, requester, CacheMode::ReadWrite, batch).await?;
    }
    Ok(())
}

/// One immutable state of a disk.
pub(crate) struct Manifest {
    pub reference: ManifestRef,
    /// Oldest first.
    runs: Vec<Run>,
}

impl Manifest {
    pub fn new(reference: ManifestRef) -> Arc<Self> {
        Arc::new(Self { runs: reference.runs.iter().copied().map(Run::new).collect(), reference })
    }

    /// Like [`Self::new`], and keeps the loaded directories of the runs that both manifests have.
    pub fn create_successor(&self, reference: ManifestRef) -> Arc<Self> {
        let get_run = |reference: &RunRef| {
            self.runs.iter().find(|run| run.reference == *reference).cloned().unwrap_or_else(|| Run::new(*reference))
        };
        Arc::new(Self { runs: reference.runs.iter().map(get_run).collect(), reference })
    }

    /// Frees the memory of the runs that `successor` lacks. Those of other disks than `disk_id` stay: forks share them.
    pub fn evict_superseded_pages(&self, pages: &PageCache, successor: &Self, disk_id: DiskId) {
        for run in self.runs.iter().filter(|run| !successor.reference.runs.contains(&run.reference)) {
            let listed = run.get_directory().into_iter().flat_map(Directory::iter).map(|(_, location, _)| location);
            let locations = listed.chain([run.reference.directory, run.reference.usage]);
            locations
                .filter(|location| location.pack.disk_id == disk_id)
                .for_each(|location| pages.remove_page(location));
        }
    }

    /// Loads the directory of every run. One that is damaged does not stop the others.
    pub async fn load_directories(&self, pages: &PageCache, requester: Requester) -> Result<Vec<&Directory>> {
        let loads = self.runs.iter().map(|run| run.load_directory(pages, requester, CacheMode::ReadWrite));
        join_all(loads).await.into_iter().collect()
    }

    /// Returns the indices of regions of `region_chunk_count` chunks outside of which the disk has only zeros. Reads only
    /// the pages that cover more than a region, and may therefore span a large hole.
    pub async fn load_mapped_regions(
        &self,
        pages: &PageCache,
        requester: Requester,
        region_chunk_count: u32,
    ) -> Result<RangeSet> {
        let mut regions = RangeSet::default();
        let mut add_chunk = |chunk: u32| {
            let region = u64::from(chunk / region_chunk_count);
            regions.insert(region..region + 1);
        };
        for (run, directory) in self.runs.iter().zip(self.load_directories(pages, requester).await?) {
            let mut sparse_pages = Vec::new();
            for (first_chunk, location, chunk_count) in directory.iter() {
                match chunk_count <= region_chunk_count {
                    true => [first_chunk, first_chunk + chunk_count - 1].into_iter().for_each(&mut add_chunk),
                    false => sparse_pages.push(location),
                }
            }
            for batch in split_batches(&sparse_pages, PAGE_BATCH_SIZE, |location| estimate_page_memory(*location)) {
                for page in run.load_pages(pages, requester, CacheMode::ReadWrite, batch).await? {
                    page.fragments.iter().for_each(|(chunk, ..)| add_chunk(chunk));
                }
            }
        }
        Ok(regions)
    }

    /// Loads the pages for `chunks`, so that later misses there take one round trip instead of two.
    pub async fn prefetch_pages(
        &self,
        pages: &PageCache,
        requester: Requester,
        chunks: Range<u32>,
    ) -> Result<Vec<Arc<ChangeSet>>> {
        let chunks = &chunks;
        let loads = self.runs.iter().map(|run| async move {
            let directory = run.load_directory(pages, requester, CacheMode::ReadWrite).await?;
            let chunks = if directory.len() <= MAX_SMALL_RUN_PAGE_COUNT { 0..u32::MAX } else { chunks.clone() };
            run.load_pages(pages, requester, CacheMode::ReadWrite, &find_locations(directory, &[chunks])).await
        });
        Ok(try_join_all(loads).await?.concat())
    }

    /// Completes `view` if the pages that it needs are in memory.
    pub fn try_resolve_view(&self, pages: &PageCache, view: &mut ChunkView) -> Option<()> {
        for run in self.runs.iter().rev() {
            if view.unresolved != 0
                && let Some(location) = find_page(run.get_directory()?, view.chunk)
            {
                resolve_in_page(&*pages.get_decoded_page(location)?, view);
            }
        }
        Some(())
    }

    /// Completes `views`.
    pub async fn resolve_views(&self, pages: &PageCache, requester: Requester, views: &mut [ChunkView]) -> Result<()> {
        self.resolve_query(pages, requester, views).await
    }

    /// Completes `allocations`, which describe consecutive chunks from `first_chunk`.
    pub async fn resolve_allocations(
        &self,
        pages: &PageCache,
        requester: Requester,
        first_chunk: u32,
        allocations: &mut [ChunkAllocation],
    ) -> Result<()> {
        self.resolve_query(pages, requester, AllocationQuery { first_chunk, allocations }).await
    }

    /// Sends no GET while cached pages suffice. From the first page that is not cached, the pages of all older runs are
    /// requested together, so that the number of round trips does not depend on the number of runs.
    async fn resolve_query(&self, pages: &PageCache, requester: Requester, mut query: impl Query) -> Result<()> {
        let mut runs = self.runs.as_slice();
        let (older_runs, ranges) = loop {
            let ranges = query.get_unresolved_ranges();
            let Some((run, older_runs)) = runs.split_last().filter(|_| !ranges.is_empty()) else { return Ok(()) };
            let is_cached = run.get_directory().is_some_and(|directory| {
                find_locations(directory, &ranges).into_iter().all(|location| pages.contains_page(location))
            });
            if !is_cached {
                break (older_runs, ranges);
            }
            resolve_in_run(run, pages, requester, &mut query).await?;
            runs = older_runs;
        };
        let resolve_in_order = async {
            for run in runs.iter().rev() {
                resolve_in_run(run, pages, requester, &mut query).await?;
            }
            Ok(())
        };
        let preload_older_runs = async {
            // A damaged page fails only a query that newer runs leave unresolved.
            join_all(older_runs.iter().map(|run| preload_run(run, pages, requester, &ranges))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = resolve_in_order => result,
            result = preload_older_runs => result,
        }
    }
}
