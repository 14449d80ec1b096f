//! Checks that everything a head references exists, and accounts for the stored bytes. It changes nothing.

mod ancestors;
mod logs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use wakedisk_format::{
    ChangeSet, DiskId, DiskKey, DiskName, DiskState, Fragment, Head, Location, LogId, ManifestRef, PackId, PackUsage,
    RunRef, keys,
};
use wakedisk_store::{Class, Environment, Requester, Store};

use crate::bucket::{DescriptorStore, HeadStore, LogStores, SnapshotQuery};
use crate::error::{EngineError, Result};
use crate::packs::PackStore;
use crate::packs::index::{Run, iter_page_usage};
use crate::packs::inventory::{Inventory, add_to_inventory};
use crate::packs::page_cache::CacheMode;
use crate::packs::reader::{decode_entry, decode_live_blocks};
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::memory::MemoryBudget;

const CONCURRENT_DISK_COUNT: usize = 128;
const CONCURRENT_LOG_COUNT: usize = 4;
const PAGES_PER_BATCH: usize = 64;
/// With `MAX_CONCURRENT_READS`, bounds the memory of verifying checksums.
const FRAMES_PER_READ: usize = 128;
const MAX_CONCURRENT_READS: usize = 32;
const MAX_REMEMBERED_PAGE_COUNT: u64 = 1 << 16;
const MAX_REMEMBERED_ANCESTOR_COUNT: u64 = 64;
const MAX_REPORTED_PROBLEM_COUNT: usize = 1000;
/// How often a disk is checked again because its head changed and GC removed what was being read.
const MAX_ATTEMPT_COUNT: usize = 20;

#[derive(Debug, Clone, Default)]
pub struct FsckOptions {
    /// `None` checks every disk, and also deleted disks that still have packs.
    pub name: Option<DiskName>,
    /// Reads all data and verifies its checksums. Metadata is always verified.
    pub is_data_verified: bool,
}

/// `live_bytes`, `snapshot_bytes` and `garbage_bytes` add up to `stored_bytes`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FsckReport {
    pub disk_count: u64,
    pub snapshot_count: u64,
    pub pack_count: u64,
    pub stored_bytes: u64,
    /// Compressed data and metadata that the disks' current content has in their own packs.
    pub live_bytes: u64,
    /// Further bytes that snapshots need. Where several use one pack, the largest share counts.
    pub snapshot_bytes: u64,
    /// Unreferenced packs, and overwritten data in referenced ones.
    pub garbage_bytes: u64,
    pub unreferenced_pack_count: u64,
    /// What forks use in their ancestors' packs, summed over the forks. It takes no further space.
    pub shared_bytes: u64,
    pub problem_count: u64,
    /// The first of the problems.
    pub problems: Vec<String>,
}

impl FsckReport {
    fn add_report(&mut self, other: Self) {
        self.disk_count += other.disk_count;
        self.snapshot_count += other.snapshot_count;
        self.pack_count += other.pack_count;
        self.stored_bytes += other.stored_bytes;
        self.live_bytes += other.live_bytes;
        self.snapshot_bytes += other.snapshot_bytes;
        self.garbage_bytes += other.garbage_bytes;
        self.unreferenced_pack_count += other.unreferenced_pack_count;
        self.shared_bytes += other.shared_bytes;
        self.problem_count += other.problems.len() as u64;
        self.problems.extend(other.problems.into_iter().take(MAX_REPORTED_PROBLEM_COUNT - self.problems.len()));
    }
}

/// The live bytes in each pack, and the size that each pack must at least have.
#[derive(Default)]
struct References {
    usage: PackUsage,
    ends: BTreeMap<PackId, u64>,
}

impl References {
    fn add_end(&mut self, pack: PackId, end: u64) {
        self.ends.entry(pack).and_modify(|known| *known = end.max(*known)).or_insert(end);
    }

    fn add_entries(&mut self, entries: impl IntoIterator<Item = (Location, u64)>) {
        for (location, live_bytes) in entries {
            *self.usage.entry(location.pack).or_default() += live_bytes;
            self.add_end(location.pack, location.get_end());
        }
    }

    fn add_references(&mut self, other: &Self) {
        other.usage.iter().for_each(|(pack, live_bytes)| *self.usage.entry(*pack).or_default() += live_bytes);
        other.ends.iter().for_each(|(pack, end)| self.add_end(*pack, *end));
    }
}

struct Checker<'a> {
    fsck: &'a Fsck,
    /// Has its own cache, so that it reads each page of snapshots from the store.
    heads: Arc<HeadStore>,
    is_data_verified: bool,
    read_permits: Semaphore,
    /// Pages that are checked or being checked. Snapshots, forks and repeated attempts share most of theirs.
    pages: BoundedMap<Location, Arc<OnceCell<References>>>,
    ancestor_inventories: BoundedMap<DiskId, Arc<Inventory>>,
    /// The disks whose heads name each log.
    held_disks: Mutex<BTreeMap<LogId, BTreeSet<DiskKey>>>,
}

const REQUESTER: Requester = Requester { class: Class::Prefetch, owner: 0 };

impl Checker<'_> {
    async fn check_disk(&self, key: &DiskKey) -> FsckReport {
        let mut report = self
            .check_stable_head(key)
            .await
            .unwrap_or_else(|error| FsckReport { problems: vec![error.to_string()], ..FsckReport::default() });
        report.problems.iter_mut().for_each(|problem| *problem = format!("disk {}: {problem}", key.name));
        report
    }

    /// A problem counts only if the head that showed it is still current, or a newer head shows it too.
    async fn check_stable_head(&self, key: &DiskKey) -> Result<FsckReport> {
        let mut stored = self.fsck.heads.read_existing_head(REQUESTER, key).await?;
        if let Some(holder) = &stored.head.holder {
            self.held_disks.lock().entry(holder.log_id).or_default().insert(key.clone());
        }
        let mut previous_problems = Vec::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The head at the destination may have replaced what this one references.
            if stored.head.destination.is_some() {
                return Ok(FsckReport::default());
            }
            stored = self.heads.load_snapshots(REQUESTER, stored, &SnapshotQuery::All).await?;
            let report = self.check_head(&stored.head).await;
            if report.problems.is_empty() {
                return Ok(report);
            }
            let current = self.fsck.heads.read_existing_head(REQUESTER, key).await?;
            let is_repeated = previous_problems.iter().filter(|problems| **problems == report.problems).count() >= 2;
            if current.etag == stored.etag || is_repeated {
                return Ok(report);
            }
            previous_problems.push(report.problems);
            stored = current;
        }
        Err(EngineError::Conflict("it changes too fast to be checked; sleep it and check again".to_owned()))
    }

    async fn check_head(&self, head: &Head) -> FsckReport {
        let (inventory, current) = futures::join!(self.list_owned_packs(head), self.check_manifest(&head.manifest));
        let mut report = FsckReport {
            disk_count: u64::from(head.state == DiskState::Live),
            snapshot_count: head.snapshots.iter().filter(|snapshot| snapshot.name.is_some()).count() as u64,
            ..FsckReport::default()
        };
        let inventory = inventory.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        let current = current.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        let mut all = References::default();
        all.add_references(&current);
        for snapshot in &head.snapshots {
            for manifest in snapshot.iter_manifests() {
                match self.check_manifest(manifest).await {
                    Ok(references) => {
                        references.ends.into_iter().for_each(|(pack, end)| all.add_end(pack, end));
                        for (pack, live_bytes) in references.usage {
                            all.usage
                                .entry(pack)
                                .and_modify(|known| *known = live_bytes.max(*known))
                                .or_insert(live_bytes);
                        }
                    }
                    Err(error) => {
                        let name = snapshot.name.as_ref().map_or("(deleted, but pinned)", DiskName::as_str);
                        report.problems.push(format!("snapshot {name}: {error}"));
                    }
                }
            }
        }
        self.check_pack_sizes(head.id, &inventory, &all.ends, &mut report.problems).await;
        let has_ancestor_packs = all.ends.keys().any(|pack| pack.disk_id != head.id);
        report.problems.extend(self.check_parent(head, has_ancestor_packs).await.err().map(|error| error.to_string()));

        for (&pack, &size) in &inventory {
            let get_live_bytes =
                |references: &References| references.usage.get(&pack).map_or(0, |bytes| size.min(*bytes));
            let (live_bytes, used_bytes) = (get_live_bytes(&current), get_live_bytes(&all));
            report.pack_count += 1;
            report.stored_bytes += size;
            report.live_bytes += live_bytes;
            report.snapshot_bytes += used_bytes - live_bytes;
            report.garbage_bytes += size - used_bytes;
            report.unreferenced_pack_count += u64::from(used_bytes == 0);
        }
        report.shared_bytes =
            current.usage.iter().filter(|(pack, _)| !inventory.contains_key(pack)).map(|(_, bytes)| bytes).sum();
        report
    }

    async fn check_manifest(&self, manifest: &ManifestRef) -> Result<References> {
        let (runs, history_entries) = futures::try_join!(
            futures::future::try_join_all(manifest.runs.iter().map(|run| self.check_run(run))),
            self.fsck.packs.reader.read_entries(REQUESTER, manifest.history.as_slice())
        )?;
        let mut references = References::default();
        runs.iter().for_each(|run| references.add_references(run));
        for (location, entry) in manifest.history.into_iter().zip(history_entries) {
            decode_entry(location, &entry)?;
            references.add_entries([(location, location.length.into())]);
        }
        Ok(references)
    }

    async fn check_run(&self, run: &RunRef) -> Result<References> {
        let (cache, run) = (&self.fsck.packs.pages, Run::new(*run));
        let (directory, usage) = futures::try_join!(
            run.load_directory(cache, REQUESTER, CacheMode::Bypass),
            run.load_page_usage(cache, REQUESTER, CacheMode::Bypass)
        )?;
        let mut references = References::default();
        let mut unchecked = Vec::new();
        for (_, location, _) in directory.iter() {
            match self.pages.lock().get(&location).and_then(|cell| cell.get()) {
                Some(page_references) => references.add_references(page_references),
                None => unchecked.push(location),
            }
        }
        for batch in unchecked.chunks(PAGES_PER_BATCH) {
            let pages = run.load_pages(cache, REQUESTER, CacheMode::Bypass, batch).await?;
            let checks: Vec<_> =
                batch.iter().zip(&pages).map(|(location, page)| self.check_page(*location, page)).collect();
            let cells = futures::future::try_join_all(checks).await?;
            cells.iter().filter_map(|cell| cell.get()).for_each(|page| references.add_references(page));
        }
        // GC trusts the usage page, and reads no other.
        if references.usage != usage {
            return Err(EngineError::Damaged("the usage page disagrees with the pages of its run".to_owned()));
        }
        references.add_entries(run.get_summary_usage());
        Ok(references)
    }

    /// Returns an initialized cell.
    async fn check_page(&self, location: Location, page: &ChangeSet) -> Result<Arc<OnceCell<References>>> {
        let cell = {
            let mut pages = self.pages.lock();
            let cell = pages.get(&location).cloned().unwrap_or_default();
            pages.insert(location, cell.clone());
            cell
        };
        let check = || async move {
            self.verify_frames(page).await?;
            let mut references = References::default();
            references.add_entries(iter_page_usage(location, page));
            Ok::<_, EngineError>(references)
        };
        cell.get_or_try_init(check).await?;
        Ok(cell)
    }

    async fn verify_frames(&self, page: &ChangeSet) -> Result<()> {
        if !self.is_data_verified {
            return Ok(());
        }
        let mut fragments: Vec<Fragment> =
            page.fragments.iter_fragments(0..u32::MAX).map(|(_, fragment)| fragment).collect();
        fragments.sort_by_key(|fragment| fragment.location);
        let verify_batch = |batch: Vec<Fragment>| async move {
            let _permit = self.read_permits.acquire().await;
            let locations: Vec<Location> = batch.iter().map(|fragment| fragment.location).collect();
            let entries = self.fsck.packs.reader.read_entries(REQUESTER, &locations).await?;
            let decode = move || {
                batch
                    .into_iter()
                    .zip(entries)
                    .try_for_each(|(fragment, entry)| decode_live_blocks(fragment, &entry).map(drop))
            };
            self.fsck.environment.run_blocking(decode).await
        };
        let batches: Vec<_> = fragments.chunks(FRAMES_PER_READ).map(|batch| verify_batch(batch.to_vec())).collect();
        futures::future::try_join_all(batches).await.map(drop)
    }

    async fn list_packs(&self, disk_id: DiskId) -> Inventory {
        let mut inventory = Inventory::new();
        add_to_inventory(
            &mut inventory,
            &self.fsck.store.list_all(REQUESTER, &keys::format_packs_prefix(disk_id), None).await,
        );
        inventory
    }

    async fn check_pack_sizes(
        &self,
        disk_id: DiskId,
        inventory: &Inventory,
        ends: &BTreeMap<PackId, u64>,
        problems: &mut Vec<String>,
    ) {
        let ancestor_ids: BTreeSet<DiskId> = ends
            .keys()
            .filter(|pack| !inventory.contains_key(pack))
            .map(|pack| pack.disk_id)
            .filter(|id| *id != disk_id)
            .collect();
        let mut ancestors = BTreeMap::new();
        for id in ancestor_ids {
            let remembered = self.ancestor_inventories.lock().get(&id).cloned();
            let inventory = match remembered {
                Some(inventory) => inventory,
                None => Arc::new(self.list_packs(id).await),
            };
            self.ancestor_inventories.lock().insert(id, inventory.clone());
            ancestors.insert(id, inventory);
        }
        for (pack, end) in ends {
            let inventory = ancestors.get(&pack.disk_id).map_or(inventory, AsRef::as_ref);
            if inventory.get(pack).is_none_or(|size| size < end) {
                // A remembered listing can be older than the pack.
                let key = keys::format_pack_key(*pack);
                if pack.disk_id == disk_id
                    || self.fsck.packs.reader.check_pack_size(REQUESTER, *pack, *end).await.is_err()
                {
                    problems.push(EngineError::from_missing_object(&key).to_string());
                }
            }
        }
    }
}

pub(crate) struct Fsck {
    pub environment: Arc<dyn Environment>,
    pub memory: Arc<MemoryBudget>,
    pub store: Arc<Store>,
    pub heads: Arc<HeadStore>,
    pub descriptors: Arc<DescriptorStore>,
    pub log_stores: Arc<LogStores>,
    pub packs: Arc<PackStore>,
}

impl Fsck {
    /// See [`crate::Engine::check_disks`].
    pub async fn check_disks(&self, options: &FsckOptions, report: &Mutex<FsckReport>) -> Result<()> {
        let keys = match &options.name {
            Some(name) => futures::stream::iter([self.heads.read_live_head(REQUESTER, name).await?.key]).boxed(),
            None => self
                .heads
                .stream_heads(REQUESTER.class, || std::future::ready(()))
                .filter_map(|listed| std::future::ready((!listed.is_final_tombstone).then_some(listed.key)))
                .boxed(),
        };
        let checker = &Checker {
            fsck: self,
            heads: self.heads.clone_without_cache(),
            is_data_verified: options.is_data_verified,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            pages: create_bounded_map(MAX_REMEMBERED_PAGE_COUNT),
            ancestor_inventories: create_bounded_map(MAX_REMEMBERED_ANCESTOR_COUNT),
            held_disks: Mutex::default(),
        };
        let check_disk = |key| async move {
            let disk_report = checker.check_disk(&key).await;
            report.lock().add_report(disk_report);
        };
        keys.for_each_concurrent(CONCURRENT_DISK_COUNT, check_disk).await;
        let check_log = |(log_id, disks)| async move {
            let problems = logs::check_log(self, log_id, &disks, options.is_data_verified).await;
            report.lock().add_report(FsckReport { problems, ..FsckReport::default() });
        };
        let held_disks = std::mem::take(&mut *checker.held_disks.lock());
        futures::stream::iter(held_disks).for_each_concurrent(CONCURRENT_LOG_COUNT, check_log).await;
        Ok(())
    }
}
