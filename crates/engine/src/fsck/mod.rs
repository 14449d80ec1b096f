//! Checks that everything a head references exists, and accounts for the stored bytes. It changes nothing.

mod ancestors;
mod frames;
mod incarnations;
mod logs;
mod runs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use wakedisk_format::{
    CheckpointTable, DiskId, DiskKey, DiskName, DiskState, Head, Location, LogId, ManifestRef, PackId, PackUsage,
    RunRef, Snapshot, keys,
};
use wakedisk_store::{Class, Environment, Requester, Store};

use self::incarnations::Incarnation;
use self::runs::{RunCell, RunCheck};
use crate::bucket::{DescriptorStore, HeadStore, LogStores, SnapshotQuery};
use crate::error::{EngineError, Result};
use crate::packs::PackStore;
use crate::packs::index::stream_usage_changes;
use crate::packs::inventory::{Inventory, add_to_inventory};
use crate::packs::reader::decode_entry;
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::memory::MemoryBudget;

const CONCURRENT_DISK_COUNT: usize = 128;
const CONCURRENT_LOG_COUNT: usize = 4;
const CONCURRENT_SNAPSHOT_COUNT: usize = 16;
const MAX_CONCURRENT_READS: usize = 128;
/// Leaves the other threads to guests' writes and flushes.
const MAX_CONCURRENT_DECODES: usize = 8;
const MAX_REMEMBERED_RUN_COUNT: u64 = 1 << 15;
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

struct Checker<'a> {
    fsck: &'a Fsck,
    /// Has its own cache, so that it reads each page of snapshots from the store.
    heads: Arc<HeadStore>,
    is_data_verified: bool,
    read_permits: Semaphore,
    decode_permits: Semaphore,
    /// Runs that are checked or being checked. Snapshots, forks and repeated attempts share most of theirs.
    run_cells: BoundedMap<RunRef, RunCell>,
    /// The usage checksums of pages that have passed every check.
    intact_pages: BoundedMap<Location, u64>,
    ancestor_inventories: BoundedMap<DiskId, Arc<Inventory>>,
    /// The disks whose heads name each log.
    held_disks: Mutex<BTreeMap<LogId, BTreeSet<DiskKey>>>,
    /// The checkpoint table of each of those logs.
    tables: Mutex<BTreeMap<LogId, Arc<OnceCell<Result<CheckpointTable>>>>>,
}

const REQUESTER: Requester = Requester { class: Class::Prefetch, owner: 0 };

impl Checker<'_> {
    async fn check_disk(&self, Incarnation { key, successor }: &Incarnation) -> FsckReport {
        let mut report = self
            .check_stable_head(key)
            .await
            .unwrap_or_else(|error| FsckReport { problems: vec![error.to_string()], ..FsckReport::default() });
        if let Some(successor) = successor.as_ref().filter(|_| report.disk_count > 0) {
            let (key, successor) = (HeadStore::format_key(key), HeadStore::format_key(successor));
            report.problems.push(format!("{key} is live, but the name has the newer incarnation {successor}"));
        }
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
            let report = self.check_head(&self.advance_head(&stored.head).await).await;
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

    /// Returns `head` with its interim checkpoint, whose packs exist at least as long as this version of the head.
    async fn advance_head(&self, head: &Head) -> Head {
        let Some(holder) = &head.holder else { return head.clone() };
        let (fsck, table) = (self.fsck, self.tables.lock().entry(holder.log_id).or_default().clone());
        let read_table =
            || fsck.log_stores.main_slots.read_current_table(&fsck.descriptors, REQUESTER.class, holder.log_id);
        table.get_or_init(read_table).await.as_ref().map_or_else(|_| head.clone(), |table| table.advance_head(head))
    }

    async fn check_head(&self, head: &Head) -> FsckReport {
        let inventory = self.list_owned_packs(head).await;
        let mut report = FsckReport {
            disk_count: u64::from(head.state == DiskState::Live),
            snapshot_count: head.snapshots.iter().filter(|snapshot| snapshot.name.is_some()).count() as u64,
            ..FsckReport::default()
        };
        let inventory = inventory.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        let manifests = head.snapshots.iter().flat_map(Snapshot::iter_manifests).chain([&head.manifest]);
        let runs = manifests.flat_map(|manifest| manifest.runs.iter().copied()).collect();
        let (checks, incomplete_packs) = (self.check_runs(head.id, &inventory, runs).await, Mutex::default());
        let current = self.check_manifest(&head.manifest, &checks, &incomplete_packs).await;
        let current = current.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        let mut all = current.clone();
        for snapshots in head.snapshots.chunks(CONCURRENT_SNAPSHOT_COUNT) {
            let mut results = Vec::new();
            for snapshot in snapshots {
                for manifest in snapshot.iter_manifests() {
                    results.push(
                        self.check_manifest(manifest, &checks, &incomplete_packs).map(move |result| (snapshot, result)),
                    );
                }
            }
            for (snapshot, result) in futures::future::join_all(results).await {
                match result {
                    Ok(usage) => {
                        for (pack, live_bytes) in usage {
                            all.entry(pack).and_modify(|known| *known = live_bytes.max(*known)).or_insert(live_bytes);
                        }
                    }
                    Err(error) => {
                        let name = snapshot.name.as_ref().map_or("(deleted, but pinned)", DiskName::as_str);
                        report.problems.push(format!("snapshot {name}: {error}"));
                    }
                }
            }
        }
        let describe_pack = |pack| EngineError::from_missing_object(&keys::format_pack_key(pack)).to_string();
        report.problems.extend(incomplete_packs.into_inner().into_iter().map(describe_pack));
        let has_ancestor_packs = all.keys().any(|pack| pack.disk_id != head.id);
        report.problems.extend(self.check_parent(head, has_ancestor_packs).await.err().map(|error| error.to_string()));

        for (&pack, &size) in &inventory {
            let get_live_bytes = |usage: &PackUsage| usage.get(&pack).map_or(0, |bytes| size.min(*bytes));
            let (live_bytes, used_bytes) = (get_live_bytes(&current), get_live_bytes(&all));
            report.pack_count += 1;
            report.stored_bytes += size;
            report.live_bytes += live_bytes;
            report.snapshot_bytes += used_bytes - live_bytes;
            report.garbage_bytes += size - used_bytes;
            report.unreferenced_pack_count += u64::from(used_bytes == 0);
        }
        report.shared_bytes =
            current.iter().filter(|(pack, _)| !inventory.contains_key(pack)).map(|(_, bytes)| bytes).sum();
        report
    }

    /// Returns the usage of `manifest`, whose runs are in `checks`, and adds its packs to `incomplete_packs` if they are.
    async fn check_manifest(
        &self,
        manifest: &ManifestRef,
        checks: &BTreeMap<RunRef, RunCheck>,
        incomplete_packs: &Mutex<BTreeSet<PackId>>,
    ) -> Result<PackUsage> {
        manifest.runs.iter().try_for_each(|run| checks[run].result.clone())?;
        let changes = stream_usage_changes(&self.fsck.packs.pages, REQUESTER, vec![manifest.clone()], 1);
        let (usage, history_entries) = futures::try_join!(
            changes.map_ok(|change| change.live_bytes).try_concat().boxed(),
            self.fsck.packs.reader.read_entries(REQUESTER, manifest.history.as_slice())
        )?;
        for (location, entry) in manifest.history.into_iter().zip(history_entries) {
            decode_entry(location, &entry)?;
        }
        let candidates = manifest.runs.iter().flat_map(|run| checks[run].incomplete_packs.iter());
        incomplete_packs.lock().extend(candidates.filter(|pack| usage.contains_key(pack)));
        Ok(usage)
    }

    async fn list_packs(&self, disk_id: DiskId) -> Inventory {
        let mut inventory = Inventory::new();
        add_to_inventory(
            &mut inventory,
            &self.fsck.store.list_all(REQUESTER, &keys::format_packs_prefix(disk_id), None).await,
        );
        inventory
    }

    /// Returns the packs that are missing, or smaller than their value in `ends`.
    async fn find_incomplete_packs(
        &self,
        disk_id: DiskId,
        inventory: &Inventory,
        ends: &BTreeMap<PackId, u64>,
    ) -> BTreeSet<PackId> {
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
        let mut incomplete_packs = BTreeSet::new();
        for (pack, end) in ends {
            let inventory = ancestors.get(&pack.disk_id).map_or(inventory, AsRef::as_ref);
            // A remembered listing can be older than the pack, and one that failed is empty.
            if inventory.get(pack).is_none_or(|size| size < end)
                && (pack.disk_id == disk_id && !inventory.is_empty()
                    || self.fsck.packs.reader.check_pack_size(REQUESTER, *pack, *end).await.is_err())
            {
                incomplete_packs.insert(*pack);
            }
        }
        incomplete_packs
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
        let disks = match &options.name {
            Some(name) => futures::stream::iter(self.list_live_incarnations(name).await?).boxed(),
            None => self.stream_incarnations().boxed(),
        };
        let checker = &Checker {
            fsck: self,
            heads: self.heads.clone_without_cache(),
            is_data_verified: options.is_data_verified,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            decode_permits: Semaphore::new(MAX_CONCURRENT_DECODES),
            run_cells: create_bounded_map(MAX_REMEMBERED_RUN_COUNT),
            intact_pages: create_bounded_map(MAX_REMEMBERED_PAGE_COUNT),
            ancestor_inventories: create_bounded_map(MAX_REMEMBERED_ANCESTOR_COUNT),
            held_disks: Mutex::default(),
            tables: Mutex::default(),
        };
        let check_disk = |disk| async move {
            let disk_report = checker.check_disk(&disk).await;
            report.lock().add_report(disk_report);
        };
        disks.for_each_concurrent(CONCURRENT_DISK_COUNT, check_disk).await;
        let check_log = |(log_id, disks)| async move {
            let problems = logs::check_log(self, log_id, &disks, options.is_data_verified).await;
            report.lock().add_report(FsckReport { problems, ..FsckReport::default() });
        };
        let held_disks = std::mem::take(&mut *checker.held_disks.lock());
        futures::stream::iter(held_disks).for_each_concurrent(CONCURRENT_LOG_COUNT, check_log).await;
        Ok(())
    }
}
