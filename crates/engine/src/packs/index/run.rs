//! Loads the directory, the pages and the usage of one run, whatever its layout.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use az::StrictAs;
use wakedisk_format::{
    CHUNK_SIZE, ChangeSet, Directory, Location, MAX_DISK_SIZE, PackUsage, RunLayout, RunRef, RunUsage,
};
use wakedisk_store::Requester;

use crate::error::Result;
use crate::packs::page_cache::{CacheMode, PageCache};

/// Iterates over the pages that overlap `chunks`, each with all the chunks that it covers.
pub(crate) fn iter_pages(directory: &Directory, chunks: Range<u32>) -> impl Iterator<Item = (Range<u32>, Location)> {
    let first_chunk = directory.find_floor(chunks.start).map_or(0, |(first_chunk, ..)| first_chunk);
    let pages = directory.iter_range(first_chunk..chunks.end);
    let pages = pages.map(|(first_chunk, location, chunk_count)| (first_chunk..first_chunk + chunk_count, location));
    pages.filter(move |(page_chunks, _)| page_chunks.end > chunks.start)
}

pub(crate) fn find_page(directory: &Directory, chunk: u32) -> Option<Location> {
    let (first_chunk, location, chunk_count) = directory.find_floor(chunk)?;
    (chunk - first_chunk < chunk_count).then_some(location)
}

/// Iterates over what the page at `location` contributes to its run's usage: locations with their live bytes.
pub(crate) fn iter_page_usage(location: Location, page: &ChangeSet) -> impl Iterator<Item = (Location, u64)> {
    let fragments = page.fragments.iter_fragments(0..u32::MAX);
    let frames = fragments.map(|(_, fragment)| (fragment.location, fragment.get_live_bytes()));
    frames.chain([(location, u64::from(location.length))])
}

pub(crate) fn add_usage(usage: &mut PackUsage, entries: impl IntoIterator<Item = (Location, u64)>) {
    entries.into_iter().for_each(|(location, live_bytes)| *usage.entry(location.pack).or_default() += live_bytes);
}

#[derive(Clone)]
pub(crate) struct Run {
    pub reference: RunRef,
    directory: OnceLock<Arc<Directory>>,
}

impl Run {
    pub fn new(reference: RunRef) -> Self {
        Self { reference, directory: OnceLock::new() }
    }

    /// Returns the directory if it has been loaded.
    pub fn get_directory(&self) -> Option<&Directory> {
        self.directory.get().map(AsRef::as_ref)
    }

    pub async fn load_directory(&self, pages: &PageCache, requester: Requester, mode: CacheMode) -> Result<&Directory> {
        if let Some(directory) = self.get_directory() {
            return Ok(directory);
        }
        if mode == CacheMode::ReadWrite {
            Box::pin(pages.preload_small_run(requester, &self.reference)).await;
        }
        let location = self.reference.directory;
        let directory = match self.reference.layout {
            RunLayout::Format1Delta => {
                Arc::new(Directory::from_iter([(0, location, (MAX_DISK_SIZE / CHUNK_SIZE).strict_as::<u32>())]))
            }
            RunLayout::Paged | RunLayout::Format1Tree => pages.load_page(requester, mode, location).await?,
        };
        Ok(self.directory.get_or_init(|| directory))
    }

    /// Returns the pages at `locations`, which the directory lists, in the same order.
    pub async fn load_pages(
        &self,
        pages: &PageCache,
        requester: Requester,
        mode: CacheMode,
        locations: &[Location],
    ) -> Result<Vec<Arc<ChangeSet>>> {
        let layout = self.reference.layout;
        pages.load_pages(requester, mode, locations, move |payload| layout.decode_page(payload)).await
    }

    /// Returns the sum of [`iter_page_usage`] over the pages that the directory lists.
    pub async fn load_page_usage(&self, pages: &PageCache, requester: Requester, mode: CacheMode) -> Result<RunUsage> {
        let location = self.reference.usage;
        if self.reference.layout != RunLayout::Format1Delta {
            return pages.load_page(requester, mode, location).await.map(Arc::unwrap_or_clone);
        }
        let (delta, mut usage) = (pages.load_page(requester, mode, location).await?, PackUsage::new());
        add_usage(&mut usage, iter_page_usage(location, &delta));
        Ok(usage.into())
    }

    /// Returns what the run references besides [`Self::load_page_usage`]: its directory and usage pages.
    pub fn get_summary_usage(&self) -> Vec<(Location, u64)> {
        let RunRef { layout, directory, usage, .. } = self.reference;
        let locations = [directory, usage].into_iter().filter(|_| layout != RunLayout::Format1Delta);
        locations.map(|location| (location, location.length.into())).collect()
    }
}

/// Returns every pack that `run` references, with its live bytes.
pub(crate) async fn load_run_usage(pages: &PageCache, requester: Requester, run: &RunRef) -> Result<RunUsage> {
    let run = Run::new(*run);
    let mut usage = run.load_page_usage(pages, requester, CacheMode::ReadWrite).await?;
    add_usage(&mut usage.live_bytes, run.get_summary_usage());
    Ok(usage)
}

/// Returns the stored bytes of all pages of `run`.
pub(crate) async fn measure_run_pages(pages: &PageCache, requester: Requester, run: RunRef) -> Result<u64> {
    let run = Run::new(run);
    let directory = run.load_directory(pages, requester, CacheMode::ReadWrite).await?;
    let lengths = directory.iter().map(|(_, location, _)| u64::from(location.length));
    Ok(lengths.chain(run.get_summary_usage().into_iter().map(|(_, length)| length)).sum())
}
