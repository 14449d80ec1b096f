//! Which of a disk's packs are referenced, and which are garbage.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{
    BLOCK_SIZE, DiskId, DiskKey, Head, Location, ManifestRef, PackId, PackUsage, RunRef, Snapshot, Spread, keys,
};

use super::GcContext;
use crate::bucket::{Precondition, StoredHead};
use crate::config::{EngineConfig, IndexConfig};
use crate::error::{EngineError, Result};
use crate::packs::index::{MergePolicy, SIZE_RATIO, measure_run_pages, measure_sharing, stream_usage_changes};
use crate::packs::inventory::{Inventory, add_to_inventory};

/// Bounds the usage pages and listings that are in memory at once.
const CONCURRENT_LOAD_COUNT: usize = 16;
/// About the stored bytes of one extent of a run.
pub(super) const STORED_EXTENT_SIZE: u64 = 8;

/// The usage of a set of manifests.
#[derive(Default)]
pub(super) struct CombinedUsage {
    /// The most bytes that one manifest has in each pack. Blocks are only ever overwritten, so the oldest manifest
    /// that names a pack has all its live blocks, unless a restore has branched the history.
    pub max_usage: PackUsage,
    /// An estimate of the stored bytes of all distinct pages.
    pub page_bytes: u64,
    /// The packs that are scattered in the oldest manifest that names them, with the index of that manifest.
    scattered_packs: BTreeMap<PackId, (usize, Spread)>,
    manifest_count: usize,
    /// Each with the sum of its live bytes.
    runs: BTreeMap<RunRef, u64>,
    histories: BTreeSet<Location>,
}

impl CombinedUsage {
    /// Returns the index of the oldest of `runs` that is due for a merge by its stored bytes. [`MergePolicy`] counts
    /// blocks, of which an eighth can hold most of a run's bytes if the others compress well.
    pub fn find_outweighed_run(&self, config: &EngineConfig, runs: &[RunRef]) -> Option<usize> {
        let (mut oldest_index, mut newer_bytes, mut page_bytes) = (None, 0, 0);
        for (index, run) in runs.iter().enumerate().rev() {
            // An ancestor's run keeps its packs anyway.
            let Some(&run_bytes) = self.runs.get(run) else { break };
            page_bytes += run.extent_count * STORED_EXTENT_SIZE;
            // The merge takes a swap of its own, and writes the pages again.
            let is_worthwhile = newer_bytes > (2 * config.pack_size).max(page_bytes * SIZE_RATIO);
            if is_worthwhile && run_bytes <= newer_bytes * SIZE_RATIO {
                oldest_index = Some(index);
            }
            newer_bytes += run_bytes;
        }
        oldest_index
    }
}

/// The packs that one version of a head references.
#[derive(Default)]
pub(super) struct Roots {
    /// The disks whose packs the head's disk owns: itself, and the ancestors that have transferred theirs to it.
    pub disk_ids: BTreeSet<DiskId>,
    /// The heads of those ancestors, nearest first.
    pub ancestor_keys: Vec<(DiskId, DiskKey)>,
    /// Require the versions of those ancestors.
    pub ancestor_preconditions: Vec<Precondition>,
    pub current: CombinedUsage,
    pub snapshots: CombinedUsage,
    /// The live bytes of each pack beyond those of any one manifest, as of [`GcContext::measure_branches`].
    branch_bytes: PackUsage,
    /// What `snapshots` was computed from.
    snapshot_list: Vec<Snapshot>,
}

impl Roots {
    pub fn from_disk_id(disk_id: DiskId) -> Self {
        Self { disk_ids: [disk_id].into(), ..Self::default() }
    }

    pub fn new(head: &Head, inherited: &[StoredHead]) -> Self {
        Self {
            disk_ids: inherited.iter().map(|ancestor| ancestor.head.id).chain([head.id]).collect(),
            ancestor_keys: inherited.iter().map(|ancestor| (ancestor.head.id, ancestor.key.clone())).collect(),
            ..Self::default()
        }
    }

    /// Returns `None` if `pack` is not referenced.
    pub fn get_live_bytes(&self, pack: PackId) -> Option<u64> {
        let max_bytes = self.current.max_usage.get(&pack).max(self.snapshots.max_usage.get(&pack))?;
        Some(max_bytes + self.branch_bytes.get(&pack).unwrap_or(&0))
    }

    /// Returns the spread of `pack` if it is scattered, and the index of the oldest manifest that names it.
    pub fn find_scattered_pack(&self, pack: PackId) -> Option<(usize, Spread)> {
        match self.snapshots.max_usage.contains_key(&pack) {
            true => self.snapshots.scattered_packs.get(&pack).copied(),
            false => Some((self.snapshots.manifest_count, self.current.scattered_packs.get(&pack)?.1)),
        }
    }

    /// Returns the live bytes in the packs of the purged ancestors of `disk_id`.
    pub fn count_inherited_bytes(&self, disk_id: DiskId) -> u64 {
        let packs = self.current.max_usage.keys().chain(self.snapshots.max_usage.keys());
        let packs = BTreeSet::from_iter(packs.filter(|pack| pack.disk_id != disk_id));
        packs.into_iter().filter_map(|pack| self.get_live_bytes(*pack)).sum()
    }

    /// Returns a referenced pack that `inventory` lacks.
    pub fn find_missing_pack(&self, inventory: &Inventory) -> Option<PackId> {
        let mut packs = self.current.max_usage.keys().chain(self.snapshots.max_usage.keys());
        packs.find(|pack| !inventory.contains_key(pack)).copied()
    }

    pub fn contains(&self, pack: PackId) -> bool {
        self.get_live_bytes(pack).is_some()
    }

    /// Returns the oldest run that is due for a merge. An unchanged fork has none, so that it keeps sharing its runs.
    pub fn find_due_run(&self, config: &IndexConfig, manifest: &ManifestRef) -> Option<RunRef> {
        let index = MergePolicy::new(config).choose_first_index(&manifest.runs, Default::default());
        manifest.runs.get(index).copied().filter(|_| !get_own_runs(&self.disk_ids, manifest).is_empty())
    }

    /// Returns a pack of the oldest run of the current `manifest` that is due for a merge by its stored bytes.
    pub fn find_outweighed_pack(&self, config: &EngineConfig, manifest: &ManifestRef) -> Option<PackId> {
        Some(manifest.runs[self.current.find_outweighed_run(config, &manifest.runs)?].directory.pack)
    }

    /// Returns the preconditions for deleting `garbage`, given by key and size. `head_precondition`
    /// requires the version `head`. Rule `ValidateAncestors`.
    pub fn list_preconditions(
        &self,
        head: &Head,
        head_precondition: Precondition,
        garbage: &[(String, u64)],
    ) -> Vec<Precondition> {
        let has_inherited_pack =
            garbage.iter().filter_map(|(key, _)| keys::parse_pack_key(key)).any(|pack| pack.disk_id != head.id);
        self.ancestor_preconditions.iter().filter(|_| has_inherited_pack).cloned().chain([head_precondition]).collect()
    }

    /// Removes the garbage from `inventory`, and returns its keys and sizes. These must be the roots of `head`. An
    /// inherited pack needs no watermark: no later version of the head gains a reference to it.
    pub fn extract_garbage(&self, head: &Head, inventory: &mut Inventory) -> Vec<(String, u64)> {
        let is_garbage = |pack: &PackId, _: &mut u64| {
            let is_collectable = pack.disk_id != head.id || pack.position < head.watermark;
            // The usage of a pack outside `disk_ids` is unknown.
            self.disk_ids.contains(&pack.disk_id) && is_collectable && !self.contains(*pack)
        };
        inventory.extract_if(.., is_garbage).map(|(pack, size)| (keys::format_pack_key(pack), size)).collect()
    }
}

/// Returns whether reading a pack takes `defragmentation_factor` times as many GETs as its blocks would fill packs.
fn is_scattered(config: &EngineConfig, spread: Spread) -> bool {
    u64::from(spread.window_count) * config.pack_size
        >= u64::from(spread.block_count) * BLOCK_SIZE as u64 * config.index.defragmentation_factor
}

/// Returns the runs from the oldest that one of `disk_ids` has written. An older run can name a pack of
/// `disk_ids` only if a shortcut skips the disk that wrote it.
pub(super) fn get_own_runs<'a>(disk_ids: &BTreeSet<DiskId>, manifest: &'a ManifestRef) -> &'a [RunRef] {
    &manifest.runs[manifest.runs.iter().take_while(|run| !disk_ids.contains(&run.directory.pack.disk_id)).count()..]
}

impl GcContext<'_> {
    pub(super) async fn list_packs(self, disk_ids: &BTreeSet<DiskId>) -> Inventory {
        let list_disk = async |disk_id: DiskId| {
            let (prefix, mut inventory) = (keys::format_packs_prefix(disk_id), Inventory::new());
            self.list_objects(&prefix, |objects| add_to_inventory(&mut inventory, objects)).await;
            inventory
        };
        let listings: Vec<_> = disk_ids.iter().copied().map(list_disk).collect();
        stream::iter(listings).buffered(CONCURRENT_LOAD_COUNT).concat().await
    }

    /// Adds to `usage` what `manifests` have in the packs of `disk_ids`.
    pub(super) async fn add_usage(
        self,
        mut usage: CombinedUsage,
        disk_ids: &BTreeSet<DiskId>,
        manifests: Vec<&ManifestRef>,
    ) -> Result<CombinedUsage> {
        let own_runs: BTreeSet<RunRef> =
            manifests.iter().flat_map(|manifest| get_own_runs(disk_ids, manifest)).copied().collect();
        // Rule `RetainEveryRunOfSuccessor`: a shortcut that is newer than the head can skip the disk that wrote a run.
        let select_runs = |manifest: &ManifestRef| match disk_ids.len() {
            1 => ManifestRef { runs: get_own_runs(disk_ids, manifest).to_vec(), ..*manifest },
            _ => manifest.clone(),
        };
        let manifests: Vec<ManifestRef> = manifests.into_iter().map(select_runs).collect();
        let histories = manifests.iter().filter_map(|manifest| manifest.history);
        for history in histories.filter(|history| usage.histories.insert(*history)) {
            usage.page_bytes += u64::from(history.length);
        }
        let mut changes =
            stream_usage_changes(&self.collector.packs.pages, self.get_requester(), manifests, CONCURRENT_LOAD_COUNT);
        while let Some(change) = changes.try_next().await? {
            self.charge_operations(change.request_count).await;
            let run_bytes = change.run_bytes.iter().filter(|(run, _)| own_runs.contains(run));
            for (run, _) in run_bytes.filter(|(run, bytes)| usage.runs.insert(*run, *bytes).is_none()) {
                usage.page_bytes += run.extent_count * STORED_EXTENT_SIZE
                    + u64::from(run.directory.length)
                    + u64::from(run.usage.length);
            }
            for (pack, spread) in change.spreads {
                if disk_ids.contains(&pack.disk_id)
                    && !usage.max_usage.contains_key(&pack)
                    && is_scattered(&self.collector.config, spread)
                {
                    usage.scattered_packs.insert(pack, (usage.manifest_count, spread));
                }
            }
            usage.manifest_count += 1;
            for (pack, live_bytes) in change.live_bytes.into_iter().filter(|(pack, _)| disk_ids.contains(&pack.disk_id))
            {
                let max_bytes = usage.max_usage.entry(pack).or_default();
                *max_bytes = live_bytes.max(*max_bytes);
            }
        }
        Ok(usage)
    }

    /// Fails unless every pack that `head` references exists, whichever disk owns it. [`Roots`] has only the packs that the
    /// head's disk owns now, and an earlier version of the head can reference those of an ancestor that is gone.
    pub(super) async fn check_referenced_packs(self, head: &Head) -> Result<()> {
        let manifests = head.snapshots.iter().flat_map(Snapshot::iter_manifests).chain([&head.manifest]).cloned();
        let (pages, mut packs) = (&self.collector.packs.pages, BTreeSet::new());
        let mut changes = stream_usage_changes(pages, self.get_requester(), manifests.collect(), CONCURRENT_LOAD_COUNT);
        while let Some(change) = changes.try_next().await? {
            self.charge_operations(change.request_count).await;
            packs.extend(change.live_bytes.into_iter().filter(|(_, live_bytes)| *live_bytes > 0).map(|(pack, _)| pack));
        }
        let inventory = self.list_packs(&packs.iter().map(|pack| pack.disk_id).collect()).await;
        let missing_pack = packs.into_iter().find(|pack| !inventory.contains_key(pack));
        missing_pack.map_or(Ok(()), |pack| Err(EngineError::from_missing_object(&keys::format_pack_key(pack))))
    }

    /// Returns what `usage.page_bytes` estimates. This reads the directory of each run.
    pub(super) async fn measure_page_bytes(self, usage: &CombinedUsage) -> Result<u64> {
        let measure_run = async |run: RunRef| {
            let pages = &self.collector.packs.pages;
            self.charge_operations(usize::from(!pages.contains_page(run.directory))).await;
            measure_run_pages(pages, self.get_requester(), run).await
        };
        let measurements: Vec<_> = usage.runs.keys().copied().map(measure_run).collect();
        let run_bytes: Vec<u64> = stream::iter(measurements).buffered(CONCURRENT_LOAD_COUNT).try_collect().await?;
        Ok(usage.histories.iter().map(|history| u64::from(history.length)).chain(run_bytes).sum())
    }

    /// Makes the live bytes of `roots` exact where manifests use different blocks of one pack, as after a restore. This
    /// reads every page of `head`.
    pub(super) async fn measure_branches(self, roots: &mut Roots, head: &Head, inventory: &Inventory) -> Result<()> {
        let manifests = head.snapshots.iter().flat_map(Snapshot::iter_manifests).chain([&head.manifest]);
        let manifests = Vec::from_iter(manifests.cloned());
        let sharing = measure_sharing(&self.collector.packs.pages, self.get_requester(), &manifests, inventory).await?;
        roots.branch_bytes.clear();
        let subtract_estimate =
            |(pack, used_bytes): (PackId, u64)| Some((pack, used_bytes.checked_sub(roots.get_live_bytes(pack)?)?));
        roots.branch_bytes = sharing.used_bytes.into_iter().filter_map(subtract_estimate).collect();
        Ok(())
    }

    /// Makes `roots` those of `head`. Fails unless every root is readable, so that an error never makes a live pack
    /// look like garbage.
    pub(super) async fn update_roots(self, roots: &mut Roots, head: &Head) -> Result<()> {
        let (mut usage, mut list) = (std::mem::take(&mut roots.snapshots), std::mem::take(&mut roots.snapshot_list));
        if !head.get_all_snapshots().starts_with(&list) {
            (usage, list, roots.branch_bytes) = Default::default();
        }
        let added = &head.snapshots[list.len()..];
        (roots.current, roots.snapshots) = futures::try_join!(
            self.add_usage(CombinedUsage::default(), &roots.disk_ids, vec![&head.manifest]),
            self.add_usage(usage, &roots.disk_ids, added.iter().flat_map(Snapshot::iter_manifests).collect())
        )?;
        list.extend_from_slice(added);
        roots.snapshot_list = list;
        Ok(())
    }
}
