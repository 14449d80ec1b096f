//! What else may need the objects of a disk: its forks, and other heads with its id.
//!
//! Without faults, the disk's head and its pins show all of that. References repeat it under the disk's id, so that no
//! single object which is lost, restored or left over makes GC delete data that is needed.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{DiskId, DiskKey, DiskState, Head, PackId, PinId, SnapshotId, keys};
use wakedisk_store::{MAX_KEYS_PER_REQUEST, Requester};

use super::{HeadStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol::head::is_pack_of_later_version;

#[derive(Default)]
pub(crate) struct References {
    /// The pins that have a copy.
    pub pins: Vec<PinId>,
    /// The sources and destinations of the disk's undeletes.
    pub head_keys: BTreeSet<DiskKey>,
    /// The disk is an import that has been committed.
    pub is_imported: bool,
}

/// Rule `KeepPacksOfLaterVersion`: fails if a later version of `head`, which is at `key`, has uploaded one of `packs`.
pub(crate) fn check_later_packs(key: &DiskKey, head: &Head, mut packs: impl Iterator<Item = PackId>) -> Result<()> {
    let later_pack = packs.find(|pack| pack.disk_id == head.id && is_pack_of_later_version(head, pack.position));
    later_pack.map_or(Ok(()), |pack| {
        Err(EngineError::Damaged(format!(
            "{} is older than the pack {}: an earlier version of that head was restored, or the pack is left over from \
             before a restore of the bucket",
            HeadStore::format_key(key),
            keys::format_pack_key(pack)
        )))
    })
}

impl HeadStore {
    /// Precedes the swap that gives the head at `source` a `destination`. These objects are never deleted, as heads are not.
    pub async fn write_head_references(&self, requester: Requester, source: &StoredHead, destination: &DiskKey) {
        let object_keys = keys::format_head_reference_keys(source.head.id, &source.key, destination);
        let write_reference = |index: usize| self.index_writer.write_object(requester, &object_keys[index], true);
        futures::join!(write_reference(0), write_reference(1));
    }

    /// Follows the commit of an import, whose packs would not show a rollback to its reservation. It is never deleted.
    pub async fn write_import_marker(&self, requester: Requester, disk_id: DiskId) {
        self.index_writer.write_object(requester, &keys::format_import_marker_key(disk_id), true).await;
    }

    /// Omits the pins of `known_snapshots`, each of which takes at most one LIST.
    pub async fn list_references(
        &self,
        requester: Requester,
        disk_id: DiskId,
        known_snapshots: &BTreeSet<SnapshotId>,
    ) -> References {
        let (prefix, mut after, mut references) =
            (keys::format_references_prefix(disk_id), None, References::default());
        loop {
            let page = self.store.list_page(requester, &prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
            for object in page.objects {
                references.is_imported |= object.key == keys::format_import_marker_key(disk_id);
                references.head_keys.extend(keys::parse_head_reference_key(&object.key));
                let last_key = match keys::parse_pin_copy_key(&object.key) {
                    Some(pin) if known_snapshots.contains(&pin.snapshot_id) => {
                        keys::format_pin_copy_key(PinId { owner_id: u128::MAX.into(), ..pin })
                    }
                    pin => {
                        references.pins.extend(pin);
                        object.key
                    }
                };
                after = after.max(Some(last_key));
            }
            if !page.is_truncated {
                return references;
            }
        }
    }

    /// Returns the key of the head of `disk_id` to which `head_keys` lead, if that may need the disk's objects. Rule
    /// `CheckOtherHeads`: fails if several such heads exist at the same time.
    pub async fn find_owning_head(
        &self,
        requester: Requester,
        disk_id: DiskId,
        head_keys: BTreeSet<DiskKey>,
    ) -> Result<Option<DiskKey>> {
        let resolve_keys = async |head_keys: BTreeSet<DiskKey>| {
            let mut owners = BTreeMap::new();
            for key in head_keys.iter().cloned() {
                // Following each redirect to its end would read the square of the disk's undeletes.
                if let Ok(Some(StoredHead { head, .. })) = self.read_head(requester, &key).await
                    && head.state == DiskState::Moved
                    && head.destination.is_some_and(|destination| head_keys.contains(&destination))
                {
                    continue;
                }
                let stored = match self.resolve_disk(requester, &key, disk_id).await {
                    Ok(resolved) => resolved.into_head(),
                    Err(EngineError::Damaged(_)) => None,
                    Err(error) => return Err(error),
                };
                let is_owner =
                    |stored: &StoredHead| stored.head.is_pin_needed() && stored.head.state != DiskState::Creating;
                owners.extend(stored.filter(is_owner).map(|stored| (key, stored.key)));
            }
            Ok(owners)
        };
        let owner_keys = BTreeSet::from_iter(resolve_keys(head_keys).await?.into_values());
        if owner_keys.len() > 1 {
            // An undelete may have moved the head between two reads.
            let mut owners = resolve_keys(owner_keys.clone()).await?;
            owners.retain(|key, owner_key| key == owner_key);
            if owners.len() > 1 {
                return Err(EngineError::Damaged(format!(
                    "{} have the same disk id {disk_id}: an earlier version of one was restored, or one is left over from \
                     before a restore of the bucket; put the newest version back, or purge the disk that is left over",
                    Vec::from_iter(owners.keys().map(Self::format_key)).join(" and ")
                )));
            }
        }
        Ok(owner_keys.into_iter().next())
    }
}
