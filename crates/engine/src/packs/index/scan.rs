//! Iterates over the merged extents of several runs, in ascending order and in bounded memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use az::StrictAs;
use futures::future::try_join_all;
use wakedisk_format::{ChangeSet, Fragment, Location, RunRef};
use wakedisk_store::Requester;

use super::extents::Extents;
use super::run::{Run, iter_pages};
use crate::error::Result;
use crate::packs::PackStore;
use crate::packs::page_cache::{CacheMode, estimate_page_memory};
use crate::util::memory::Reservation;

/// The pages of one batch take `memory_limit` divided by this, and their merged extents about twice as much.
const BATCH_SIZE_DIVISOR: u64 = 128;

struct UnreadPage {
    chunks: Range<u32>,
    run_index: usize,
    location: Location,
}

pub(crate) struct RunScan<'a> {
    packs: &'a PackStore,
    requester: Requester,
    runs: Vec<Run>,
    /// What has not been returned yet.
    chunks: Range<u32>,
    /// The pages of all runs, sorted by their first chunk.
    unread_pages: VecDeque<UnreadPage>,
    /// For each run, and then each added change set, the loaded pages that overlap `chunks`, with their end chunks.
    loaded_pages: Vec<Vec<(u32, Arc<ChangeSet>)>>,
    reservation: Reservation,
}

impl<'a> RunScan<'a> {
    /// `runs` are in the order of a manifest, oldest first.
    pub async fn open(packs: &'a PackStore, requester: Requester, runs: &[RunRef], chunks: Range<u32>) -> Result<Self> {
        let runs: Vec<Run> = runs.iter().copied().map(Run::new).collect();
        let loads = runs.iter().map(|run| run.load_directory(&packs.pages, requester, CacheMode::ReadOnly));
        let mut unread_pages = Vec::new();
        for (run_index, directory) in try_join_all(loads).await?.into_iter().enumerate() {
            let pages = iter_pages(directory, chunks.clone());
            unread_pages.extend(pages.map(|(chunks, location)| UnreadPage { chunks, run_index, location }));
        }
        unread_pages.sort_by_key(|page| page.chunks.start);
        let (loaded_pages, reservation) = (vec![Vec::new(); runs.len()], packs.memory.charge(0));
        Ok(Self { packs, requester, runs, chunks, unread_pages: unread_pages.into(), loaded_pages, reservation })
    }

    /// Applies `changes` on top of the runs.
    pub(super) fn add_changes(&mut self, changes: Arc<ChangeSet>) {
        self.loaded_pages.push(vec![(u32::MAX, changes)]);
    }

    /// Returns the extents of the next chunks, without the blocks that a newer one of the runs overwrites.
    pub async fn read_batch(&mut self) -> Result<Option<Extents>> {
        self.read_batch_up_to(u64::MAX).await
    }

    /// Returns the chunk at which the next batch starts.
    pub(super) fn get_next_chunk(&self) -> u32 {
        self.chunks.start
    }

    /// Like [`Self::read_batch`], but stops loading pages once they take `max_size` bytes.
    pub(super) async fn read_batch_up_to(&mut self, max_size: u64) -> Result<Option<Extents>> {
        if self.chunks.is_empty() {
            return Ok(None);
        }
        let (start, max_size) = (self.chunks.start, max_size.min(self.packs.config.memory_limit / BATCH_SIZE_DIVISOR));
        self.load_next_pages(max_size).await?;

        // Added changes and deltas of format 1 are single pages of any size.
        let max_fragment_count = max_size.strict_as::<usize>() / size_of::<(u32, Fragment)>();
        let pages = self.loaded_pages.iter().flatten().filter(|(_, page)| page.fragments.len() > max_fragment_count);
        let excess =
            pages.filter_map(|(_, page)| page.fragments.iter_range(start + 1..u32::MAX).nth(max_fragment_count));
        let next_page_start = self.unread_pages.front().map(|page| page.chunks.start);
        let end = excess.map(|(chunk, ..)| chunk).chain(next_page_start).fold(self.chunks.end, u32::min);

        let pages_by_run = self.loaded_pages.clone();
        self.chunks.start = end;
        self.loaded_pages.iter_mut().for_each(|pages| pages.retain(|(end_chunk, _)| *end_chunk > end));
        let merge_pages = move || {
            let mut extents = Extents::default();
            for pages in pages_by_run.iter().rev() {
                extents.add_older_pages(pages.iter().map(|(_, page)| &**page), start..end);
            }
            extents
        };
        Ok(Some(self.packs.environment.run_blocking(merge_pages).await))
    }

    /// Loads every page that has the next chunk, and further pages up to `max_size`.
    async fn load_next_pages(&mut self, max_size: u64) -> Result<()> {
        let (mut batch, mut batch_size) = (vec![(Vec::new(), Vec::new()); self.runs.len()], 0);
        while let Some(page) =
            self.unread_pages.pop_front_if(|page| page.chunks.start <= self.chunks.start || batch_size < max_size)
        {
            batch_size += estimate_page_memory(page.location);
            batch[page.run_index].extend([(page.chunks.end, page.location)]);
        }
        self.reservation.resize(3 * batch_size);
        let (cache, requester) = (&self.packs.pages, self.requester);
        let loads = self.runs.iter().zip(&batch);
        let loads = loads.map(|(run, (_, locations))| run.load_pages(cache, requester, CacheMode::ReadOnly, locations));
        let pages_by_run = try_join_all(loads).await?;
        for ((loaded, (end_chunks, _)), pages) in self.loaded_pages.iter_mut().zip(batch).zip(pages_by_run) {
            loaded.extend(end_chunks.into_iter().zip(pages));
        }
        Ok(())
    }
}
