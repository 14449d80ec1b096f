//! Reports guest reads to the disk's tracker, and carries out its hints.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use wakedisk_format::{BLOCKS_PER_CHUNK, BlockMask, ChangeSet, Fragment, Location, PackId};
use wakedisk_store::Class;

use super::Disk;
use crate::error::Result;
use crate::packs::layer::ChunkView;
use crate::prefetch::{
    Distance, EXTENSION_CHUNK_COUNT, Hint, Plan, Purpose, REGION_BYTES, REGION_CHUNKS, WakePrefetch, get_group_chunks,
    get_page_group, is_small_fragment, select_extensions, select_small_fragments,
};

/// A read that waits for the store extends its GET to the aligned window of this many chunks.
const NEIGHBOR_WINDOW_CHUNKS: u32 = 8;
/// A plan loads pages that the waiting read does not need, at a lower priority.
const PLAN_TIMEOUT: Duration = Duration::from_secs(1);
/// A read waits between half of this and all of it for its disk's queued history.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

impl Disk {
    /// Lets the prefetch that the wake started run for as long as the disk is open.
    pub(crate) fn adopt_prefetch(&self, WakePrefetch { history, admitted, guard, .. }: WakePrefetch) {
        self.state.lock().tracker.history_admitted = Some(admitted);
        self.spawn_until_closed(async move |disk| {
            let _guard = guard;
            if let Ok(history) = history.await {
                disk.state.lock().tracker.set_history(history);
            }
            disk.keep_history_contiguous().await;
        });
    }

    fn spawn_until_closed<F: Future<Output = ()> + Send + 'static>(&self, create_task: impl FnOnce(Arc<Self>) -> F) {
        let (task, disk) = (create_task(self.to_arc()), self.to_arc());
        self.services.supervisor.spawn_task("disk prefetch", async move {
            tokio::select! {
                biased;
                _ = disk.wait_until_closed() => {}
                () = task => {}
            }
        });
    }

    pub(super) fn record_read(&self, blocks: &Range<u64>) {
        let prefetcher = &self.services.prefetcher;
        let (get_spare_size, readahead_chunk_count) =
            (|| prefetcher.get_spare_size(), prefetcher.get_readahead_chunk_count());
        let hints = self.state.lock().tracker.record_read(blocks, get_spare_size, readahead_chunk_count);
        hints.into_iter().for_each(|hint| self.apply_hint(hint));
    }

    fn has_missing_frame(&self, view: &ChunkView) -> bool {
        view.fragments.iter().any(|fragment| self.services.packs.fetcher.is_missing(fragment.location))
    }

    /// Waits for a history that is queued behind those of other wakes. Its guest would otherwise send a GET for each read.
    pub(super) async fn wait_for_history_admission(&self) {
        let admitted = self.state.lock().tracker.history_admitted.clone();
        if let Some(admitted) = admitted.filter(|admitted| !admitted.is_cancelled()) {
            let timeout = self.services.environment.add_jitter(ADMISSION_TIMEOUT);
            _ = tokio::time::timeout(timeout, admitted.cancelled()).await;
        }
    }

    /// Waits for readahead that is about to claim frames of `views`, which takes far fewer GETs than the read would.
    pub(super) async fn wait_for_readahead_plans(&self, views: &[ChunkView]) {
        let lock = {
            let tracker = &self.state.lock().tracker;
            views.first().filter(|view| tracker.is_read_ahead(view.chunk)).map(|_| tracker.readahead_lock.clone())
        };
        if let Some(lock) = lock
            && views.iter().any(|view| self.has_missing_frame(view))
        {
            drop(tokio::time::timeout(PLAN_TIMEOUT, lock.lock()).await);
        }
    }

    /// Records whether the read of `views` misses. Returns uncached frames nearby that its GETs may include.
    pub(super) fn record_resolved_read(&self, views: &[ChunkView]) -> Vec<Location> {
        let (fetcher, get_spare_size) = (&self.services.packs.fetcher, || self.services.prefetcher.get_spare_size());
        let mut missing = views.iter().filter(|view| self.has_missing_frame(view));
        if let Some(first) = missing.next() {
            let chunk_count = 1 + missing.count();
            let hints = self.state.lock().tracker.record_miss(first.chunk, chunk_count, get_spare_size());
            hints.into_iter().for_each(|hint| self.apply_hint(hint));
        }
        let is_uncached =
            |view: &&ChunkView| view.fragments.iter().any(|fragment| !fetcher.is_cached(fragment.location));
        match views.iter().find(is_uncached) {
            Some(view) if self.state.lock().tracker.should_fetch_neighbors(get_spare_size()) => {
                self.find_neighbors(view.chunk)
            }
            _ => Vec::new(),
        }
    }

    fn find_neighbors(&self, chunk: u32) -> Vec<Location> {
        let first_block = u64::from(chunk / NEIGHBOR_WINDOW_CHUNKS * NEIGHBOR_WINDOW_CHUNKS) * BLOCKS_PER_CHUNK;
        let blocks = first_block..first_block + u64::from(NEIGHBOR_WINDOW_CHUNKS) * BLOCKS_PER_CHUNK;
        let Ok((mut views, manifest)) = self.capture_views(&blocks) else { return Vec::new() };
        views.iter_mut().for_each(|view| _ = manifest.try_resolve_view(&self.services.packs.pages, view));
        let locations = views.iter().flat_map(|view| &view.fragments).map(|fragment| fragment.location);
        locations.filter(|location| !self.services.packs.fetcher.is_cached(*location)).collect()
    }

    fn apply_hint(&self, hint: Hint) {
        // Errors are left to the reads that need the data.
        match hint {
            Hint::Readahead(chunks) => self.spawn_until_closed(async move |disk| {
                if let Ok(plan) = disk.plan_readahead(chunks).await {
                    plan.send_requests().await;
                }
            }),
            Hint::ReadAround(regions, distance) => self.spawn_until_closed(async move |disk| {
                let chunks = regions.iter().flat_map(|region| region * REGION_CHUNKS..(region + 1) * REGION_CHUNKS);
                if let Ok(plan) = disk.plan_read_around(chunks.collect(), distance).await {
                    disk.state.lock().tracker.refund_credit(regions.len(), plan.get_cost());
                    plan.send_requests().await;
                }
            }),
            Hint::PageGroup(group) => self.spawn_until_closed(async move |disk| {
                drop(disk.prefetch_pages(get_group_chunks(group)).await);
            }),
            Hint::SmallFragments { group, region_count } => self.spawn_until_closed(async move |disk| {
                let pages = disk.prefetch_pages(get_group_chunks(group)).await.unwrap_or_default();
                let select = move || select_small_fragments(&pages, region_count as u64 * REGION_BYTES);
                let fragments = disk.services.environment.run_blocking(select).await;
                let plan = Plan::claim_frames(
                    &disk.services.prefetcher,
                    disk.id.into(),
                    &disk.keys,
                    fragments.into_iter(),
                    Purpose::ReadAround,
                );
                disk.state.lock().tracker.refund_credit(region_count, plan.get_cost());
                plan.send_requests().await;
            }),
            Hint::SaveHistory => self.spawn_until_closed(async |disk| disk.save_stale_history().await),
        }
    }

    async fn prefetch_pages(&self, chunks: Range<u32>) -> Result<Vec<Arc<ChangeSet>>> {
        let manifest = self.lock_open_state()?.manifest.clone();
        manifest.prefetch_pages(&self.services.packs.pages, self.get_requester(Class::Prefetch), chunks).await
    }

    /// Resolves whole `chunks` as a read would.
    pub(super) async fn resolve_chunks(&self, chunks: Vec<u32>) -> Result<Vec<ChunkView>> {
        let mut views: Vec<ChunkView> = chunks.into_iter().map(|chunk| ChunkView::new(chunk, BlockMask::MAX)).collect();
        let mut manifest = None;
        // Short batches keep guest requests from waiting for the lock. A checkpoint between two of them makes the
        // views stale, which only makes the prefetch less useful.
        for batch in views.chunks_mut(REGION_CHUNKS as usize) {
            let state = self.lock_open_state()?;
            batch.iter_mut().for_each(|view| state.layers.resolve_view(view));
            manifest = Some(state.manifest.clone());
        }
        views.iter_mut().for_each(|view| view.memory.clear());
        if let Some(manifest) = manifest {
            manifest.resolve_views(&self.services.packs.pages, self.get_requester(Class::Prefetch), &mut views).await?;
        }
        Ok(views)
    }

    async fn plan_read_around(&self, chunks: Vec<u32>, distance: Distance) -> Result<Plan> {
        let fragments = self.resolve_chunks(chunks).await?.into_iter().flat_map(|view| view.fragments);
        let fragments = fragments.filter(|fragment| distance == Distance::Near || !is_small_fragment(fragment));
        Ok(Plan::claim_frames(&self.services.prefetcher, self.id.into(), &self.keys, fragments, Purpose::ReadAround))
    }

    /// Extends each GET of small fragments to those that its pack has after `chunks`.
    async fn plan_readahead(&self, chunks: Range<u32>) -> Result<Plan> {
        let (prefetcher, owner, keys) = (self.services.prefetcher.clone(), self.id.into(), self.keys.clone());
        let following_chunks = chunks.end..chunks.end + EXTENSION_CHUNK_COUNT;
        let lock = self.state.lock().tracker.readahead_lock.clone();
        let (_guard, views) = futures::join!(lock.lock(), self.resolve_chunks(chunks.collect()));
        let fragments: Vec<Fragment> = views?.into_iter().flat_map(|view| view.fragments).collect();
        let packs: FxHashSet<PackId> = fragments
            .iter()
            .filter(|fragment| is_small_fragment(fragment) && self.services.packs.fetcher.is_missing(fragment.location))
            .map(|fragment| fragment.location.pack)
            .collect();
        if packs.is_empty() {
            return Ok(Plan::claim_frames(&prefetcher, owner, &keys, fragments.into_iter(), Purpose::Readahead));
        }
        let pages = self.prefetch_pages(following_chunks.clone()).await.unwrap_or_default();
        // The next GETs of these packs extend this far.
        for chunk in [following_chunks.end, following_chunks.end + EXTENSION_CHUNK_COUNT] {
            self.apply_hint(Hint::PageGroup(get_page_group(chunk)));
        }
        let claim_frames = move || {
            let extensions = select_extensions(&pages, following_chunks, &packs, prefetcher.get_extension_size());
            Plan::claim_extended_frames(
                &prefetcher,
                owner,
                &keys,
                fragments.into_iter(),
                extensions,
                Purpose::Readahead,
            )
        };
        Ok(self.services.environment.run_blocking(claim_frames).await)
    }
}
