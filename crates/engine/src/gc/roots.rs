//! Which of a disk's packs are referenced, and which are garbage.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{DiskId, Head, ManifestRef, PackId, PackPosition, RunRef, keys};

use super::Collection;
use crate::error::Result;
use crate::packs::index::load_manifest_usage;
use crate::packs::inventory::{Inventory, add_to_inventory};

/// Bounds the usage pages that are in memory at once.
const SNAPSHOTS_PER_BATCH: usize = 16;

/// The packs of its own disk that one version of a head references.
#[derive(Default)]
pub(super) struct Roots {
    /// The live bytes of each pack of the current manifest.
    pub current: BTreeMap<PackPosition, u64>,
    pub snapshots: BTreeSet<PackPosition>,
}

impl Roots {
    pub fn contains(&self, position: PackPosition) -> bool {
        self.current.contains_key(&position) || self.snapshots.contains(&position)
    }

    /// Removes the garbage from `inventory`, and returns its keys and sizes. These must be the roots of `head`.
    pub fn extract_garbage(&self, head: &Head, inventory: &mut Inventory) -> Vec<(String, u64)> {
        let garbage = inventory.extract_if(..head.watermark, |position, _| !self.contains(*position));
        garbage.map(|(position, size)| (keys::format_pack_key(PackId { disk_id: head.id, position }), size)).collect()
    }
}

/// Returns the runs from the oldest that the disk `disk_id` has written. An ancestor's run names only packs of ancestors.
pub(super) fn get_own_runs(disk_id: DiskId, manifest: &ManifestRef) -> &[RunRef] {
    &manifest.runs[manifest.runs.iter().take_while(|run| run.directory.pack.disk_id != disk_id).count()..]
}

impl Collection<'_> {
    pub(super) async fn list_packs(self, disk_id: DiskId) -> Inventory {
        let mut inventory = Inventory::new();
        self.list_objects(&keys::format_packs_prefix(disk_id), |objects| add_to_inventory(&mut inventory, objects))
            .await;
        inventory
    }

    /// Returns the live bytes that `manifest` has in each pack of the disk `disk_id`.
    pub(super) async fn load_usage(
        self,
        disk_id: DiskId,
        manifest: &ManifestRef,
    ) -> Result<BTreeMap<PackPosition, u64>> {
        let (pages, runs) = (&self.collector.packs.pages, get_own_runs(disk_id, manifest).to_vec());
        self.charge_operations(runs.iter().filter(|run| !pages.contains_page(run.usage)).count()).await;
        let usage = load_manifest_usage(pages, self.get_requester(), &ManifestRef { runs, ..*manifest }).await?;
        let own_usage = usage.into_iter().filter(|(pack, _)| pack.disk_id == disk_id);
        Ok(own_usage.map(|(pack, live_bytes)| (pack.position, live_bytes)).collect())
    }

    pub(super) async fn load_snapshot_packs(self, head: &Head) -> Result<BTreeSet<PackPosition>> {
        let mut packs = BTreeSet::new();
        for batch in head.snapshots.chunks(SNAPSHOTS_PER_BATCH) {
            let loads: Vec<_> = batch.iter().map(|snapshot| self.load_usage(head.id, &snapshot.manifest)).collect();
            packs.extend(futures::future::try_join_all(loads).await?.into_iter().flat_map(BTreeMap::into_keys));
        }
        Ok(packs)
    }

    /// Fails unless every root is readable, so that an error never makes a live pack look like garbage.
    pub(super) async fn load_roots(self, head: &Head) -> Result<Roots> {
        let (current, snapshots) =
            futures::try_join!(self.load_usage(head.id, &head.manifest), self.load_snapshot_packs(head))?;
        Ok(Roots { current, snapshots })
    }
}
