//! Which of a disk's packs are referenced, and which are garbage.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{ChangeSet, DiskId, Head, ManifestRef, PackId, PackPosition, PackUsage, keys};

use super::Collection;
use crate::error::Result;
use crate::packs::inventory::{Inventory, add_to_inventory, get_manifest_usage};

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
        // An ancestor's page names only packs of ancestors, so an unchanged fork costs no read.
        let is_own = |location: &wakedisk_format::Location| location.pack.disk_id == disk_id;
        let usage_location = manifest.usage.filter(is_own);
        let delta_locations: Vec<_> = manifest.deltas.iter().copied().filter(is_own).collect();
        let is_usage_read = usage_location
            .is_some_and(|location| self.collector.packs.pages.get_cached_page::<PackUsage>(location).is_none());
        self.charge_operations(usize::from(is_usage_read) + delta_locations.len()).await;
        let (mut usage, deltas) = futures::try_join!(
            self.collector.packs.pages.peek_pages::<PackUsage>(self.get_requester(), usage_location.as_slice()),
            self.collector.packs.pages.peek_pages::<ChangeSet>(self.get_requester(), &delta_locations)
        )?;
        let usage = usage.pop().map(std::sync::Arc::unwrap_or_clone).unwrap_or_default();
        let usage = get_manifest_usage(manifest, usage, deltas.iter().map(AsRef::as_ref));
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
