//! Checks that everything a head references exists, and accounts for the stored bytes. A check changes nothing, unless it repairs the indexes.

mod ancestors;
mod frames;
mod incarnations;
mod leftovers;
mod log_servers;
mod logs;
mod lost_heads;
mod parts;
mod pin_release;
mod runs;
mod used_keys;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{
    CheckpointTable, DiskId, DiskKey, DiskName, DiskState, Head, Location, LogId, ManifestRef, PackId, PackUsage,
    RunRef, Snapshot, SnapshotId, keys,
};
use wakedisk_store::{Class, Environment, Requester, Store};

pub use self::parts::{FsckFindings, FsckPart};
use self::runs::{RunCell, RunCheck};
use crate::bucket::{
    AttributeEntries, AuditedKey, Deleter, DescriptorStore, FormatGate, HeadIndex, HeadStore, LogServers, LogStores,
    SnapshotQuery, StoredHead, check_later_packs, describe_lost_head,
};
use crate::error::{EngineError, Result};
use crate::packs::PackStore;
use crate::packs::index::{measure_sharing, stream_usage_changes};
use crate::packs::inventory::{Inventory, add_to_inventory};
use crate::packs::reader::decode_entry;
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::memory::MemoryBudget;

const CONCURRENT_DISK_COUNT: usize = 1024;
/// A disk counts once more against `CONCURRENT_DISK_COUNT` for each so many extents, since its pack listing stays in memory.
const EXTENTS_PER_PERMIT: u64 = 1 << 14;
const MAX_PERMITS_PER_DISK: u32 = 8;
const CONCURRENT_SNAPSHOT_COUNT: usize = 16;
const MAX_CONCURRENT_READS: usize = 128;
/// Leaves the other threads to guests' writes and flushes.
const MAX_CONCURRENT_DECODES: usize = 8;
const MAX_REMEMBERED_RUN_COUNT: u64 = 1 << 15;
const MAX_REMEMBERED_PAGE_COUNT: u64 = 1 << 16;
const MAX_REMEMBERED_ANCESTOR_COUNT: u64 = 64;
const MAX_REMEMBERED_CHAIN_COUNT: u64 = 1 << 16;
const MAX_REPORTED_PROBLEM_COUNT: usize = 1000;

#[derive(Debug, Clone, Default)]
pub struct FsckOptions {
    /// `None` checks every disk, and also deleted disks that still have packs.
    pub name: Option<DiskName>,
    /// Reads all data and verifies its checksums. Metadata is always verified.
    pub is_data_verified: bool,
    /// Also lists the heads themselves, whose number grows with the purged names. Only that finds a head without an
    /// entry, packs and a pin.
    pub are_all_names_listed: bool,
    /// Writes the missing entries of the indexes instead of reporting them. Implies `are_all_names_listed`.
    pub is_index_repaired: bool,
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
    /// Further bytes that snapshots need.
    pub snapshot_bytes: u64,
    /// Unreferenced packs, and overwritten data in referenced ones.
    pub garbage_bytes: u64,
    pub unreferenced_pack_count: u64,
    /// What forks use in their ancestors' packs, summed over the forks. It takes no further space.
    pub shared_bytes: u64,
    /// Disks whose key is unavailable. That is no problem of their data, of which only the checksums are verified.
    pub keyless_disk_count: u64,
    pub problem_count: u64,
    /// The problems of heads, manifests and packs, as opposed to those of logs and indexes. Only this host's are counted.
    pub data_problem_count: u64,
    /// The first of the problems.
    pub problems: Vec<String>,
}

impl FsckReport {
    /// Adds the figures of other disks.
    pub fn add_report(&mut self, other: Self) {
        self.disk_count += other.disk_count;
        self.snapshot_count += other.snapshot_count;
        self.pack_count += other.pack_count;
        self.stored_bytes += other.stored_bytes;
        self.live_bytes += other.live_bytes;
        self.snapshot_bytes += other.snapshot_bytes;
        self.garbage_bytes += other.garbage_bytes;
        self.unreferenced_pack_count += other.unreferenced_pack_count;
        self.shared_bytes += other.shared_bytes;
        self.keyless_disk_count += other.keyless_disk_count;
        self.data_problem_count += other.data_problem_count;
        self.problem_count += other.problem_count.max(other.problems.len() as u64);
        self.problems.extend(other.problems.into_iter().take(MAX_REPORTED_PROBLEM_COUNT - self.problems.len()));
    }
}

/// Bounds the memory of all checks of a host together. A backup's verification runs one for each disk.
pub(crate) struct CheckPermits {
    disks: Semaphore,
    reads: Semaphore,
    decodes: Semaphore,
}

impl Default for CheckPermits {
    fn default() -> Self {
        let [disks, reads, decodes] =
            [CONCURRENT_DISK_COUNT, MAX_CONCURRENT_READS, MAX_CONCURRENT_DECODES].map(Semaphore::new);
        Self { disks, reads, decodes }
    }
}

struct Checker<'a> {
    fsck: &'a Fsck,
    /// Has its own cache, so that it reads each page of snapshots from the store.
    heads: Arc<HeadStore>,
    is_data_verified: bool,
    is_index_repaired: bool,
    /// Runs that are checked or being checked. Snapshots, forks and repeated attempts share most of theirs.
    run_cells: BoundedMap<RunRef, RunCell>,
    /// The usage checksums of pages that have passed every check.
    intact_pages: BoundedMap<Location, u64>,
    ancestor_inventories: BoundedMap<DiskId, Arc<Inventory>>,
    /// The ancestors whose pins, and those of all older ones, have been checked.
    intact_chains: BoundedMap<DiskId, ()>,
    /// The snapshots of live disks that a fork's check has found, together with the pins of their ancestors.
    intact_parents: BoundedMap<(DiskId, SnapshotId), ()>,
    findings: Mutex<FsckFindings>,
    /// Those that are still to be checked.
    attribute_entries: Mutex<AttributeEntries>,
    /// The checkpoint table of each log that a head names.
    tables: Mutex<BTreeMap<LogId, Arc<OnceCell<Result<CheckpointTable>>>>>,
}

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 2 };

/// The listing of the packs that count for a disk.
type PackListing<'a> = Shared<BoxFuture<'a, Result<Arc<Inventory>>>>;

fn iter_manifests(head: &Head) -> impl Iterator<Item = &ManifestRef> {
    head.snapshots.iter().flat_map(Snapshot::iter_manifests).chain([&head.manifest])
}

fn count_permits(head: &Head) -> u32 {
    let runs = iter_manifests(head).flat_map(|manifest| &manifest.runs);
    let extent_count = runs.map(|run| run.extent_count).fold(0, u64::saturating_add);
    let count = u32::try_from(1 + extent_count / EXTENTS_PER_PERMIT).ok().filter(|_| head.paged_snapshots.is_none());
    count.map_or(MAX_PERMITS_PER_DISK, |count| count.min(MAX_PERMITS_PER_DISK))
}

fn add_maximum_usage(maximum: &mut PackUsage, usage: PackUsage) {
    for (pack, live_bytes) in usage {
        maximum.entry(pack).and_modify(|known| *known = live_bytes.max(*known)).or_insert(live_bytes);
    }
}

/// Returns the `usage` of `manifest` if its runs in `checks` are intact, and adds to `incomplete_packs`.
fn check_manifest(
    manifest: &ManifestRef,
    usage: Result<PackUsage>,
    checks: &BTreeMap<RunRef, RunCheck>,
    incomplete_packs: &Mutex<BTreeSet<PackId>>,
) -> Result<PackUsage> {
    manifest.runs.iter().try_for_each(|run| checks[run].result.clone())?;
    let candidates = manifest.runs.iter().flat_map(|run| checks[run].incomplete_packs.iter());
    usage.inspect(|usage| incomplete_packs.lock().extend(candidates.filter(|pack| usage.contains_key(pack))))
}

impl Checker<'_> {
    async fn check_disk(&self, row: &AuditedKey) -> FsckReport {
        let AuditedKey { key, next_key, .. } = row;
        let check_head = async {
            let stored = self.fsck.heads.read_head(REQUESTER, key).await;
            // As for an absent head, only its packs or pins make the loss of a deleted one a problem.
            if row.listed_indexes.contains(&IndexKind::Deleted) && stored == Err(describe_lost_head(key)) {
                return Ok(FsckReport::default());
            }
            if stored != Ok(None) || row.is_unfinished {
                self.findings.lock().add_key(key);
            }
            let stored = match stored? {
                Some(stored) => stored,
                None if row.is_unfinished => self.fsck.heads.read_existing_head(REQUESTER, key).await?,
                None => {
                    if self.fsck.index.is_complete() {
                        self.findings.lock().add_absent_head(row);
                    }
                    return Ok(FsckReport::default());
                }
            };
            self.findings.lock().add_head(&stored);
            let _permits = self.fsck.permits.disks.acquire_many(count_permits(&stored.head)).await;
            let (report, index_problem) =
                futures::join!(self.check_stable_head(stored.clone()), self.check_entries(row, &stored, false));
            if index_problem.is_none() && !self.is_index_repaired && self.fsck.index.is_complete() {
                self.attribute_entries.lock().add_head(&stored);
            }
            report.map(|report| FsckReport {
                data_problem_count: report.problems.len() as u64,
                problems: report.problems.into_iter().chain(index_problem).collect(),
                ..report
            })
        };
        let mut report = check_head.await.unwrap_or_else(|error| FsckReport {
            problems: vec![error.to_string()],
            data_problem_count: matches!(error, EngineError::Damaged(_)).into(),
            ..FsckReport::default()
        });
        // `next_key` was listed before the head was read. Commands reach only a name's newest incarnation.
        if let Some(next_key) = next_key.as_ref().filter(|_| report.disk_count > 0) {
            let (key, next_key) = (HeadStore::format_key(key), HeadStore::format_key(next_key));
            report.problems.push(format!("{key} is live, but the name has the newer incarnation {next_key}"));
        }
        report.problems.iter_mut().for_each(|problem| *problem = format!("disk {}: {problem}", key.name));
        report
    }

    /// Returns a problem if an index lacks the current head `stored`.
    async fn check_entries(
        &self,
        row: &AuditedKey,
        stored: &StoredHead,
        are_attributes_checked: bool,
    ) -> Option<String> {
        let Fsck { index, heads, descriptors, .. } = self.fsck;
        if !index.is_complete() {
            return None;
        } else if self.is_index_repaired {
            index.rebuild_entries(REQUESTER, row, Some(stored)).await;
            return None;
        }
        let prefix = index.find_missing_entry(REQUESTER, row, stored, descriptors, are_attributes_checked).await?;
        (heads.read_head(REQUESTER, &row.key).await.ok()?? == *stored)
            .then(|| format!("the index {prefix} lacks it, so listings omit it; run `wakedisk fsck --repair-index`"))
    }

    /// A problem counts only if the head that showed it is still current, or a newer head shows it too.
    /// The check is repeated for as long as GC deletes index pages before they are read.
    async fn check_stable_head(&self, mut stored: StoredHead) -> Result<FsckReport> {
        let key = &stored.key.clone();
        let mut previous_problems = Vec::new();
        loop {
            // The other head of an undelete may have replaced what this one references.
            if stored.head.destination.is_some() || self.heads.read_link(REQUESTER, &stored).await?.is_some() {
                return Ok(FsckReport::default());
            }
            stored = self.heads.load_snapshots(REQUESTER, stored, &SnapshotQuery::All).await?;
            let (mut report, mut incomplete_packs) = self.check_head(key, &self.advance_head(&stored.head).await).await;
            // Everything but `incomplete_packs` has been verified, so a repetition would only read it again.
            let is_conclusive =
                report.problems.is_empty() && self.retain_referenced_packs(key, &mut incomplete_packs).await.is_ok();
            let describe_pack = |pack| EngineError::from_missing_object(&keys::format_pack_key(pack)).to_string();
            report.problems.extend(incomplete_packs.into_iter().map(describe_pack));
            if is_conclusive {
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
    }

    /// Removes those of `packs` that the current head at `key` does not reference, and GC may therefore have deleted.
    async fn retain_referenced_packs(&self, key: &DiskKey, packs: &mut BTreeSet<PackId>) -> Result<()> {
        let mut previous_etag = None;
        while !packs.is_empty() {
            let stored = self.heads.resolve_head(REQUESTER, key).await?;
            let stored = self.heads.load_snapshots(REQUESTER, stored, &SnapshotQuery::All).await?;
            let manifests = iter_manifests(&self.advance_head(&stored.head).await).cloned().collect();
            let changes = stream_usage_changes(&self.fsck.packs.pages, REQUESTER, manifests, CONCURRENT_SNAPSHOT_COUNT);
            match changes.map_ok(|change| change.live_bytes).try_concat().boxed().await {
                Ok(usage) => {
                    packs.retain(|pack| usage.contains_key(pack));
                    break;
                }
                Err(error) if previous_etag.as_ref() == Some(&stored.etag) => return Err(error),
                Err(_) => previous_etag = Some(stored.etag),
            }
        }
        Ok(())
    }

    /// Returns `head` with its interim checkpoint, whose packs exist at least as long as this version of the head.
    async fn advance_head(&self, head: &Head) -> Head {
        let Some(holder) = &head.holder else { return head.clone() };
        let (fsck, table) = (self.fsck, self.tables.lock().entry(holder.log_id).or_default().clone());
        let read_table =
            || fsck.log_stores.main_slots.read_current_table(&fsck.descriptors, REQUESTER.class, holder.log_id);
        table.get_or_init(read_table).await.as_ref().map_or_else(|_| head.clone(), |table| table.advance_head(head))
    }

    /// Also returns the referenced packs that are missing or truncated.
    async fn check_head(&self, key: &DiskKey, head: &Head) -> (FsckReport, BTreeSet<PackId>) {
        let keys = self.fsck.packs.keys.load_disk_keys(head).await.ok();
        let mut report = FsckReport {
            disk_count: u64::from(head.state == DiskState::Live),
            snapshot_count: head.snapshots.iter().filter(|snapshot| snapshot.name.is_some()).count() as u64,
            ..FsckReport::default()
        };
        let runs = iter_manifests(head).flat_map(|manifest| manifest.runs.iter().copied()).collect();
        let (listing, incomplete_packs) =
            (self.list_owned_packs(head).map_ok(Arc::new).boxed().shared(), &Mutex::default());
        // The pages of an awake disk are soon replaced, so their reads wait for nothing else.
        let (inventory, checks, usage) = futures::join!(
            listing.clone(),
            self.check_runs(head.id, keys.as_ref(), &listing, runs),
            self.load_usage(&head.manifest)
        );
        let inventory = inventory.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        report
            .problems
            .extend(check_later_packs(key, head, inventory.keys().copied()).err().map(|error| error.to_string()));
        let checks = &checks;
        let is_keyless = keys.is_none() || checks.values().any(|check| check.has_keyless_frames);
        report.keyless_disk_count = report.disk_count * u64::from(is_keyless);
        let current = check_manifest(&head.manifest, usage, checks, incomplete_packs);
        let current = current.map_err(|error| report.problems.push(error.to_string())).unwrap_or_default();
        let mut all = current.clone();
        for snapshots in head.snapshots.chunks(CONCURRENT_SNAPSHOT_COUNT) {
            let mut results = Vec::new();
            for snapshot in snapshots {
                for manifest in snapshot.iter_manifests() {
                    results.push(
                        self.load_usage(manifest)
                            .map(move |usage| (snapshot, check_manifest(manifest, usage, checks, incomplete_packs))),
                    );
                }
            }
            for (snapshot, result) in futures::future::join_all(results).await {
                match result {
                    Ok(usage) => add_maximum_usage(&mut all, usage),
                    Err(error) => {
                        let name = snapshot.name.as_ref().map_or("(deleted, but pinned)", DiskName::as_str);
                        report.problems.push(format!("snapshot {name}: {error}"));
                    }
                }
            }
        }
        let disk_ids = all.keys().map(|pack| pack.disk_id).collect();
        report.problems.extend(self.check_ancestors(key, head, disk_ids).await.err().map(|error| error.to_string()));

        // The figures are an estimate if GC has deleted a page of this version since it was checked.
        if head.restore_nonce != 0 && !head.snapshots.is_empty() {
            let manifests = Vec::from_iter(iter_manifests(head).cloned());
            let sharing = measure_sharing(&self.fsck.packs.pages, REQUESTER, &manifests, &inventory).await;
            add_maximum_usage(&mut all, sharing.unwrap_or_default().used_bytes);
        }
        for (&pack, &size) in inventory.iter() {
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
        (report, std::mem::take(&mut incomplete_packs.lock()))
    }

    /// Returns the usage of `manifest`, and verifies its history.
    async fn load_usage(&self, manifest: &ManifestRef) -> Result<PackUsage> {
        let changes = stream_usage_changes(&self.fsck.packs.pages, REQUESTER, vec![manifest.clone()], 1);
        let (usage, history_entries) = futures::try_join!(
            changes.map_ok(|change| change.live_bytes).try_concat().boxed(),
            self.fsck.packs.reader.read_entries(REQUESTER, manifest.history.as_slice())
        )?;
        for (location, entry) in manifest.history.into_iter().zip(history_entries) {
            decode_entry(location, &entry)?;
        }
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
        let mut checks = Vec::new();
        for (&pack, &end) in ends {
            let inventory = ancestors.get(&pack.disk_id).map_or(inventory, AsRef::as_ref);
            // A listing can be corrupted or older than the pack, and one that failed is empty.
            if inventory.get(&pack).is_none_or(|size| *size < end) {
                checks.push(async move {
                    let _permit = self.fsck.permits.reads.acquire().await;
                    self.fsck.packs.reader.check_pack_size(REQUESTER, pack, end).boxed().await.is_err().then_some(pack)
                });
            }
        }
        futures::future::join_all(checks).await.into_iter().flatten().collect()
    }
}

/// Checks a bucket, alone or as one of several hosts.
pub struct Fsck {
    pub(crate) permits: CheckPermits,
    pub(crate) environment: Arc<dyn Environment>,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) store: Arc<Store>,
    pub(crate) deleter: Arc<Deleter>,
    pub(crate) gate: Arc<FormatGate>,
    pub(crate) heads: Arc<HeadStore>,
    pub(crate) index: Arc<HeadIndex>,
    pub(crate) descriptors: Arc<DescriptorStore>,
    pub(crate) log_stores: Arc<LogStores>,
    pub(crate) log_servers: Arc<LogServers>,
    pub(crate) packs: Arc<PackStore>,
}

impl<'a> Checker<'a> {
    fn new(fsck: &'a Fsck, options: &FsckOptions) -> Self {
        Self {
            fsck,
            heads: fsck.heads.clone_without_cache(),
            is_data_verified: options.is_data_verified,
            is_index_repaired: options.is_index_repaired,
            run_cells: create_bounded_map(MAX_REMEMBERED_RUN_COUNT),
            intact_pages: create_bounded_map(MAX_REMEMBERED_PAGE_COUNT),
            ancestor_inventories: create_bounded_map(MAX_REMEMBERED_ANCESTOR_COUNT),
            intact_chains: create_bounded_map(MAX_REMEMBERED_CHAIN_COUNT),
            intact_parents: create_bounded_map(MAX_REMEMBERED_CHAIN_COUNT),
            findings: Mutex::default(),
            attribute_entries: Mutex::default(),
            tables: Mutex::default(),
        }
    }
}
