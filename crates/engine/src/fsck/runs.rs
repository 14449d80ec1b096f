//! Checks the runs of a disk and of all its snapshots together, in ascending order of chunk.
//!
//! Snapshots share most frames even where they share no page, and a pack holds its frames in ascending order of chunk.
//! Collecting the distinct frames of a range of chunks therefore reads each once, with about one GET per pack.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use futures::future::join_all;
use rustc_hash::FxHashMap;
use wakedisk_format::{BLOCKS_PER_CHUNK, ChangeSet, DiskId, Location, PackId, RunLayout, RunRef};

use super::frames::{FRAME_MEMORY_SIZE, FrameFindings, FrameSet};
use super::{Checker, PackListing, REQUESTER};
use crate::error::{EngineError, Result};
use crate::packs::index::{Run, iter_page_usage};
use crate::packs::page_cache::{CacheMode, estimate_page_memory};
use crate::tenants::DiskKeys;
use crate::util::batches::split_batches;
use crate::util::memory::MemoryPool;

/// Pages are read in batches of at least this much memory. With a round trip for each page, an awake disk would
/// replace a run, and GC delete it, before any attempt had read it.
const MIN_PAGE_BATCH_SIZE: u64 = 4 << 20;
/// The directories of a group of runs, a batch of its pages, and its collected frames each take at most the size of
/// the memory pool divided by this.
const BATCH_SIZE_DIVISOR: u64 = 4;
/// Runs are grouped by this multiple of the estimated memory of their directories, which also covers the page list.
const DIRECTORY_MEMORY_FACTOR: u64 = 4;

/// What checking a run has found. Runs are immutable, so it holds for every manifest that has the run.
#[derive(Clone)]
pub(super) struct RunCheck {
    pub result: Result<()>,
    /// Only the checksums of some frames were verified, because their key is unavailable.
    pub has_keyless_frames: bool,
    /// Missing or truncated packs. It can include some that only other runs reference.
    pub incomplete_packs: Arc<BTreeSet<PackId>>,
}

/// Locked while the run is being checked.
pub(super) type RunCell = Arc<tokio::sync::Mutex<Option<RunCheck>>>;

/// A distinct page, with the indices of the runs that list it. Only trees of format 1 share pages.
struct ListedPage {
    location: Location,
    run_indices: Vec<usize>,
}

/// Returns a checksum that is additive: those of a run's pages sum to that of its usage page.
fn compute_usage_checksum(usage: impl IntoIterator<Item = (PackId, u64)>) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let terms = usage.into_iter().map(|(pack, live_bytes)| (hasher.hash_one(pack) | 1).wrapping_mul(live_bytes));
    terms.fold(0, u64::wrapping_add)
}

/// Format 1 does not store `extent_count`, and its estimate assumes one extent per chunk.
fn get_max_extent_count(run: &RunRef) -> u64 {
    run.extent_count.saturating_mul(if run.layout == RunLayout::Paged { 1 } else { BLOCKS_PER_CHUNK })
}

/// What the scanned pages reference.
#[derive(Default)]
struct References {
    min_pack_sizes: FxHashMap<PackId, u64>,
    /// Those that have not been verified yet.
    frames: FrameSet,
}

impl References {
    /// Returns the usage checksum of the page.
    fn add_page(&mut self, location: Location, page: &ChangeSet, is_data_verified: bool) -> u64 {
        let mut usage = FxHashMap::<PackId, u64>::default();
        for (location, live_bytes) in iter_page_usage(location, page) {
            *usage.entry(location.pack).or_default() += live_bytes;
            let min_size = self.min_pack_sizes.entry(location.pack).or_default();
            *min_size = location.get_end().max(*min_size);
        }
        if is_data_verified {
            page.fragments.iter_fragments(0..u32::MAX).for_each(|(_, fragment)| self.frames.insert_frame(fragment));
        }
        compute_usage_checksum(usage)
    }
}

struct RunGroup<'a> {
    checker: &'a Checker<'a>,
    keys: Option<&'a DiskKeys>,
    runs: Vec<Run>,
    /// For each run, its first error, or the checksum of its usage page less those of the pages scanned so far.
    remainders: Vec<Result<u64>>,
    /// The indices of the runs with frames whose key is unavailable.
    keyless_runs: BTreeSet<usize>,
    incomplete_packs: BTreeSet<PackId>,
}

impl RunGroup<'_> {
    fn record_page(&mut self, page: &ListedPage, checksum: &Result<u64>) {
        for &index in &page.run_indices {
            if let Ok(remainder) = self.remainders[index] {
                self.remainders[index] = checksum.clone().map(|checksum| remainder.wrapping_sub(checksum));
            }
        }
    }

    /// Returns the content of `pages`, in the same order. A damaged page does not affect the others.
    async fn load_pages(&self, pages: &[ListedPage]) -> Vec<Result<Arc<ChangeSet>>> {
        let mut locations_by_run: BTreeMap<usize, Vec<Location>> = BTreeMap::new();
        pages.iter().for_each(|page| locations_by_run.entry(page.run_indices[0]).or_default().push(page.location));
        let load_run_pages = |(index, locations): (usize, Vec<Location>)| async move {
            let (run, cache) = (&self.runs[index], &self.checker.fsck.packs.pages);
            let load_page = |location| async move {
                Ok(run.load_pages(cache, REQUESTER, CacheMode::Bypass, &[location]).await?.remove(0))
            };
            let results = match run.load_pages(cache, REQUESTER, CacheMode::Bypass, &locations).await {
                Ok(pages) => pages.into_iter().map(Ok).collect(),
                Err(_) => join_all(locations.iter().copied().map(load_page)).await,
            };
            locations.into_iter().zip(results)
        };
        let loaded: BTreeMap<_, _> =
            join_all(locations_by_run.into_iter().map(load_run_pages)).await.into_iter().flatten().collect();
        pages.iter().map(|page| loaded[&page.location].clone()).collect()
    }

    /// Returns the size that each referenced pack must have, and the checksums of those of `pages` that are readable.
    async fn scan_pages(&mut self, pages: &[ListedPage]) -> (BTreeMap<PackId, u64>, Vec<(Location, u64)>) {
        let (max_size, is_data_verified) = (self.checker.get_batch_size(), self.checker.is_data_verified);
        let batches =
            split_batches(pages, max_size.max(MIN_PAGE_BATCH_SIZE), |page| estimate_page_memory(page.location));
        let (mut references, mut page_checksums, mut verified_count) = (References::default(), Vec::new(), 0);
        for (index, batch) in batches.iter().enumerate() {
            let loaded = self.load_pages(batch).await;
            let loaded: Vec<_> = batch.iter().map(|page| page.location).zip(loaded).collect();
            let add_pages = move || {
                let add_page = |(location, page): (_, Result<Arc<ChangeSet>>)| {
                    Ok(references.add_page(location, &*page?, is_data_verified))
                };
                (loaded.into_iter().map(add_page).collect::<Vec<_>>(), references)
            };
            let checksums;
            (checksums, references) = self.checker.fsck.environment.run_blocking(add_pages).await;
            for (page, checksum) in batch.iter().zip(checksums) {
                self.record_page(page, &checksum);
                page_checksums.extend(checksum.map(|checksum| (page.location, checksum)));
            }
            if references.frames.get_memory_size() >= max_size || index + 1 == batches.len() {
                self.verify_frames(std::mem::take(&mut references.frames), &batches[verified_count..=index]).await;
                verified_count = index + 1;
            }
        }
        (references.min_pack_sizes.into_iter().collect(), page_checksums)
    }

    /// Verifies `frames`. If one fails, reads `batches` again to find the runs that reference it.
    async fn verify_frames(&mut self, frames: FrameSet, batches: &[&[ListedPage]]) {
        let FrameFindings { damaged, keyless } =
            self.checker.find_failed_frames(self.keys, frames, &mut self.incomplete_packs).await;
        for batch in if damaged.is_empty() && keyless.is_empty() { &[] } else { batches } {
            for (listed, page) in batch.iter().zip(self.load_pages(batch).await) {
                if page.as_ref().is_ok_and(|page| keyless.find_error(page).is_some()) {
                    self.keyless_runs.extend(&listed.run_indices);
                }
                if let Some(error) = page.map_or_else(Some, |page| damaged.find_error(&page)) {
                    self.record_page(listed, &Err(error));
                }
            }
        }
    }
}

impl Checker<'_> {
    fn get_batch_size(&self) -> u64 {
        self.fsck.memory.get_pool_size() / BATCH_SIZE_DIVISOR
    }

    /// Returns the findings for each of `runs`. `listing` has the packs of `disk_id`, whose `keys` may be unavailable.
    pub(super) async fn check_runs(
        &self,
        disk_id: DiskId,
        keys: Option<&DiskKeys>,
        listing: &PackListing<'_>,
        runs: BTreeSet<RunRef>,
    ) -> BTreeMap<RunRef, RunCheck> {
        let (mut checks, mut unchecked, mut guards) = (BTreeMap::new(), Vec::new(), Vec::new());
        // Every disk locks its runs in ascending order, which rules out deadlock.
        for run in runs {
            let cell = {
                let mut cells = self.run_cells.lock();
                let cell = cells.get(&run).cloned().unwrap_or_default();
                cells.insert(run, cell.clone());
                cell
            };
            let guard = cell.lock_owned().await;
            if let Some(check) = guard.as_ref() {
                checks.insert(run, check.clone());
            } else {
                unchecked.push(run);
                guards.push(guard);
            }
        }
        let estimate_memory = |run: &RunRef| DIRECTORY_MEMORY_FACTOR * estimate_page_memory(run.directory);
        for group in split_batches(&unchecked, self.get_batch_size(), estimate_memory) {
            checks.extend(group.iter().copied().zip(self.check_group(disk_id, keys, listing, group).await));
        }
        unchecked.iter().zip(guards).for_each(|(run, mut guard)| *guard = checks.get(run).cloned());
        checks
    }

    async fn check_group(
        &self,
        disk_id: DiskId,
        keys: Option<&DiskKeys>,
        listing: &PackListing<'_>,
        references: &[RunRef],
    ) -> Vec<RunCheck> {
        let extent_count = references.iter().map(get_max_extent_count).fold(0, u64::saturating_add);
        let memory_size = 3 * extent_count.saturating_mul(FRAME_MEMORY_SIZE).min(self.get_batch_size());
        let _reservation = self.fsck.memory.reserve(MemoryPool::CheckedRuns, memory_size).await;

        let runs: Vec<Run> = references.iter().copied().map(Run::new).collect();
        let remainders = join_all(runs.iter().map(|run| self.load_summary(run))).await;
        let mut run_indices: BTreeMap<(u32, Location), Vec<usize>> = BTreeMap::new();
        for (index, run) in runs.iter().enumerate() {
            for (first_chunk, location, _) in run.get_directory().into_iter().flat_map(|directory| directory.iter()) {
                run_indices.entry((first_chunk, location)).or_default().push(index);
            }
        }
        let (keyless_runs, incomplete_packs, mut unchecked_pages) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let mut group = RunGroup { checker: self, keys, runs, remainders, keyless_runs, incomplete_packs };
        for ((_, location), run_indices) in run_indices {
            let page = ListedPage { location, run_indices };
            match self.intact_pages.lock().get(&location) {
                Some(checksum) => group.record_page(&page, &Ok(*checksum)),
                None => unchecked_pages.push(page),
            }
        }
        let (min_pack_sizes, page_checksums) = group.scan_pages(&unchecked_pages).await;
        let inventory = listing.clone().await.unwrap_or_default();
        group.incomplete_packs.extend(self.find_incomplete_packs(disk_id, &inventory, &min_pack_sizes).await);
        let incomplete_packs = Arc::new(group.incomplete_packs);
        if incomplete_packs.is_empty() && group.keyless_runs.is_empty() && group.remainders.iter().all(Result::is_ok) {
            let mut intact_pages = self.intact_pages.lock();
            page_checksums.into_iter().for_each(|(location, checksum)| intact_pages.insert(location, checksum));
        }
        // GC trusts the usage page, and reads no other.
        let check_remainder = |remainder| match remainder {
            0 => Ok(()),
            _ => Err(EngineError::Damaged("the usage page disagrees with the pages of its run".to_owned())),
        };
        let build_check = |(index, remainder): (usize, Result<u64>)| RunCheck {
            result: remainder.and_then(check_remainder),
            has_keyless_frames: group.keyless_runs.contains(&index),
            incomplete_packs: incomplete_packs.clone(),
        };
        group.remainders.into_iter().enumerate().map(build_check).collect()
    }

    /// Loads the directory of `run`, and returns the checksum of its usage page.
    async fn load_summary(&self, run: &Run) -> Result<u64> {
        let cache = &self.fsck.packs.pages;
        let (directory, usage) = futures::join!(
            run.load_directory(cache, REQUESTER, CacheMode::Bypass),
            run.load_page_usage(cache, REQUESTER, CacheMode::Bypass)
        );
        directory.and(usage).map(|usage| compute_usage_checksum(usage.live_bytes))
    }
}
