//! Which of a disk's packs are referenced, and which are garbage.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{DiskId, Head, ManifestRef, PackId, PackUsage, Parent, RunRef, Snapshot, keys};

use super::Collection;
use crate::error::Result;
use crate::packs::index::load_run_usage;
use crate::packs::inventory::{Inventory, add_to_inventory};

/// Bounds the usage pages and listings that are in memory at once.
const CONCURRENT_LOAD_COUNT: usize = 16;
/// About the stored bytes of one extent of a run.
const STORED_EXTENT_SIZE: u64 = 8;

/// The usage of a sequence of manifests. Consecutive manifests share their oldest runs, so adding one costs only as
/// much as the runs in which it differs from the last.
#[derive(Default)]
pub(super) struct CombinedUsage {
    /// The most bytes that one manifest has in each pack. Blocks are only ever overwritten, so the oldest manifest
    /// that names a pack has all its live blocks, unless a restore has branched the history.
    pub max_usage: PackUsage,
    /// An estimate of the stored bytes of all distinct pages.
    pub page_bytes: u64,
    runs: BTreeSet<RunRef>,
    /// The runs of the last manifest, with their usage.
    last_runs: Vec<(RunRef, PackUsage)>,
    /// The sum over `last_runs`.
    last_usage: PackUsage,
}

impl CombinedUsage {
    /// `new_usages` belong to the newest runs of `manifest`. Its other runs are a prefix of `last_runs`.
    fn add_manifest(&mut self, manifest: &ManifestRef, new_usages: Vec<PackUsage>) {
        let shared_count = manifest.runs.len() - new_usages.len();
        for (pack, live_bytes) in self.last_runs.drain(shared_count..).flat_map(|(_, usage)| usage) {
            *self.last_usage.entry(pack).or_default() -= live_bytes;
        }
        for (run, usage) in manifest.runs[shared_count..].iter().zip(new_usages) {
            for (pack, live_bytes) in &usage {
                *self.last_usage.entry(*pack).or_default() += live_bytes;
                self.update_max_usage(*pack, 0);
            }
            if self.runs.insert(*run) {
                self.page_bytes += run.extent_count * STORED_EXTENT_SIZE;
                self.page_bytes += u64::from(run.directory.length) + u64::from(run.usage.length);
            }
            self.last_runs.push((*run, usage));
        }
        if let Some(history) = manifest.history {
            self.update_max_usage(history.pack, history.length.into());
        }
    }

    fn update_max_usage(&mut self, pack: PackId, history_bytes: u64) {
        let max_bytes = self.max_usage.entry(pack).or_default();
        *max_bytes = (*max_bytes).max(self.last_usage.get(&pack).unwrap_or(&0) + history_bytes);
    }
}

/// The packs that one version of a head references.
#[derive(Default)]
pub(super) struct Roots {
    /// The disks whose packs the head's disk owns: itself, and the ancestors that have transferred theirs to it.
    pub disk_ids: BTreeSet<DiskId>,
    pub current: CombinedUsage,
    pub snapshots: CombinedUsage,
    /// What `snapshots` was computed from.
    snapshot_list: Vec<Snapshot>,
}

impl Roots {
    pub fn new(head: &Head, inherited: &[Parent]) -> Self {
        Self { disk_ids: inherited.iter().map(|parent| parent.disk_id).chain([head.id]).collect(), ..Self::default() }
    }

    /// Returns `None` if `pack` is not referenced.
    pub fn get_live_bytes(&self, pack: PackId) -> Option<u64> {
        self.current.max_usage.get(&pack).max(self.snapshots.max_usage.get(&pack)).copied()
    }

    pub fn contains(&self, pack: PackId) -> bool {
        self.get_live_bytes(pack).is_some()
    }

    /// Removes the garbage from `inventory`, and returns its keys and sizes. These must be the roots of `head`. An
    /// inherited pack needs no watermark: no later version of the head gains a reference to it.
    pub fn extract_garbage(&self, head: &Head, inventory: &mut Inventory) -> Vec<(String, u64)> {
        let is_garbage = |pack: &PackId, _: &mut u64| {
            (pack.disk_id != head.id || pack.position < head.watermark) && !self.contains(*pack)
        };
        inventory.extract_if(.., is_garbage).map(|(pack, size)| (keys::format_pack_key(pack), size)).collect()
    }
}

/// Returns the runs from the oldest that one of `disk_ids` has written. An ancestor's run names only packs of ancestors.
pub(super) fn get_own_runs<'a>(disk_ids: &BTreeSet<DiskId>, manifest: &'a ManifestRef) -> &'a [RunRef] {
    &manifest.runs[manifest.runs.iter().take_while(|run| !disk_ids.contains(&run.directory.pack.disk_id)).count()..]
}

impl Collection<'_> {
    /// Returns the ancestors that have transferred their packs to `head`, nearest first.
    pub(super) async fn find_inherited_disks(self, head: &Head) -> Result<Vec<Parent>> {
        let inherited = self.collector.heads.find_inherited_disks(self.get_requester(), head).await?;
        self.charge_operations(inherited.len() + usize::from(head.parent.is_some())).await;
        Ok(inherited)
    }

    pub(super) async fn list_packs(self, disk_ids: &BTreeSet<DiskId>) -> Inventory {
        let list_disk = async |disk_id: DiskId| {
            let (prefix, mut inventory) = (keys::format_packs_prefix(disk_id), Inventory::new());
            self.list_objects(&prefix, |objects| add_to_inventory(&mut inventory, objects)).await;
            inventory
        };
        let listings: Vec<_> = disk_ids.iter().copied().map(list_disk).collect();
        stream::iter(listings).buffered(CONCURRENT_LOAD_COUNT).concat().await
    }

    /// Adds `manifests` to `usage`, which is complete only for the packs of `disk_ids`.
    pub(super) async fn add_usage(
        self,
        mut usage: CombinedUsage,
        disk_ids: &BTreeSet<DiskId>,
        manifests: Vec<&ManifestRef>,
    ) -> Result<CombinedUsage> {
        let pages = &self.collector.packs.pages;
        let load_new_runs = async |manifest: ManifestRef, shared_count: usize| -> Result<_> {
            let runs = &manifest.runs[shared_count..];
            self.charge_operations(runs.iter().filter(|run| !pages.contains_page(run.usage)).count()).await;
            let loads: Vec<_> = runs.iter().map(|run| load_run_usage(pages, self.get_requester(), run)).collect();
            let usages = futures::future::try_join_all(loads).await?;
            Ok((manifest, usages))
        };
        let (mut last_runs, mut loads) = (Vec::new(), Vec::new());
        for manifest in manifests {
            let runs = get_own_runs(disk_ids, manifest).to_vec();
            let shared_count = runs.iter().zip(&last_runs).take_while(|(run, last_run)| run == last_run).count();
            last_runs.clone_from(&runs);
            loads.push(load_new_runs(ManifestRef { runs, ..*manifest }, shared_count));
        }
        let mut loads = stream::iter(loads).buffered(CONCURRENT_LOAD_COUNT);
        while let Some((manifest, new_usages)) = loads.try_next().await? {
            usage.add_manifest(&manifest, new_usages);
        }
        Ok(CombinedUsage { last_runs: Vec::new(), last_usage: PackUsage::new(), ..usage })
    }

    /// Makes `roots` those of `head`. Fails unless every root is readable, so that an error never makes a live pack
    /// look like garbage.
    pub(super) async fn update_roots(self, roots: &mut Roots, head: &Head) -> Result<()> {
        let (mut usage, mut list) = (std::mem::take(&mut roots.snapshots), std::mem::take(&mut roots.snapshot_list));
        if !head.get_all_snapshots().starts_with(&list) {
            (usage, list) = Default::default();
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
