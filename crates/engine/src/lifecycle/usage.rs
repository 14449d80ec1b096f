//! The space that a disk and its snapshots take, from their usage pages and a listing of their packs.

mod attribution;
mod totals;

use std::collections::BTreeMap;

use futures::TryStreamExt;
use wakedisk_format::{DiskId, DiskName, DiskState, Head, PackId, PackUsage, Snapshot, SnapshotName};
use wakedisk_store::{Class, Requester};

use self::attribution::Attribution;
pub use self::totals::{UsageCursor, UsagePage, UsageScan};
use super::DiskManager;
use crate::bucket::{HeadStore, SnapshotQuery, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::index::{measure_sharing, stream_usage_changes};
use crate::util::tenant_scope::check_head_tenant;

const CONCURRENT_LOAD_COUNT: usize = 256;

/// The compressed data and index pages of one manifest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ContentUsage {
    /// What nothing else keeps stored.
    pub exclusive_bytes: u64,
    /// What the disk, another snapshot, a fork or an ancestor also keeps stored.
    pub shared_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskUsage {
    /// The size of the packs that count for the disk, including garbage. A pack counts for one live or retained disk.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` in purged ancestors that it does not own, since they have had other forks too.
    pub purged_ancestor_bytes: u64,
    /// The disk with all its snapshots. `exclusive_bytes` is the size of the packs that purging it would delete.
    pub total: ContentUsage,
    /// The content as of the last checkpoint.
    pub current: ContentUsage,
    /// Oldest first.
    pub snapshots: Vec<(SnapshotName, ContentUsage)>,
}

/// The live bytes of one pack in a sequence of manifests.
#[derive(Default)]
struct PackLiveBytes {
    /// The manifests from `first_index` on have had `live_bytes`.
    first_index: usize,
    live_bytes: u64,
    /// The two largest `live_bytes` of the manifests before `first_index`, and the index of the largest.
    largest_bytes: u64,
    second_bytes: u64,
    largest_index: usize,
}

impl PackLiveBytes {
    fn set_live_bytes(&mut self, index: usize, live_bytes: u64) {
        for index in (self.first_index..index).take(2) {
            self.second_bytes = self.second_bytes.max(self.live_bytes.min(self.largest_bytes));
            if self.live_bytes > self.largest_bytes {
                (self.largest_bytes, self.largest_index) = (self.live_bytes, index);
            }
        }
        (self.first_index, self.live_bytes) = (index, live_bytes);
    }
}

/// Reads the newest retained disk that had `name` and matches `id`.
async fn read_retained_head(heads: &HeadStore, name: &DiskName, id: Option<DiskId>) -> Result<StoredHead> {
    let requester = Class::Control.into();
    for key in heads.list_incarnations(requester, name).await?.iter().rev() {
        let stored = match heads.resolve_head(requester, key).await {
            // Without `id`, the damaged head may be that of the last disk.
            Err(EngineError::Damaged(_)) if id.is_some() => continue,
            result => result?,
        };
        if stored.key == *key && stored.head.state == DiskState::SoftDeleted && id.is_none_or(|id| id == stored.head.id)
        {
            return check_head_tenant(key, &stored.head).map(|()| stored);
        }
    }
    let qualifier = id.map(|id| format!(" with id {id}")).unwrap_or_default();
    Err(EngineError::NotFound(format!("there is no deleted disk {name}{qualifier}")))
}

impl DiskManager {
    /// Reports the space of a disk and of each snapshot. It reads only usage pages, unless the disk was ever restored.
    pub async fn get_disk_usage(&self, name: &DiskName) -> Result<DiskUsage> {
        self.measure_usage(|| self.heads.read_live_head(Class::Control.into(), name)).await.map(|(_, usage)| usage)
    }

    /// Like [`Self::get_disk_usage`] for the retained disk with `name` and `id`, or else the last one with `name`.
    pub async fn get_deleted_disk_usage(&self, name: &DiskName, id: Option<DiskId>) -> Result<DiskUsage> {
        self.measure_usage(|| read_retained_head(&self.heads, name, id)).await.map(|(_, usage)| usage)
    }

    async fn measure_usage<F: Future<Output = Result<StoredHead>>>(
        &self,
        read_head: impl Fn() -> F,
    ) -> Result<(Head, DiskUsage)> {
        let mut stored = read_head().await?;
        loop {
            let loaded = self.heads.load_snapshots(Class::Control.into(), stored.clone(), &SnapshotQuery::All).await?;
            let error = match loaded.head.state == stored.head.state {
                true => match self.compute_usage(&loaded).await {
                    Ok(usage) => return Ok((loaded.head, usage)),
                    Err(error) => error,
                },
                false => EngineError::from_missing_disk(&stored.key.name),
            };
            // GC may have deleted the pages of a head version that has been replaced.
            stored = read_head().await?;
            if stored.etag == loaded.etag {
                return Err(error);
            }
        }
    }

    async fn compute_usage(&self, stored: &StoredHead) -> Result<DiskUsage> {
        let requester = Requester { class: Class::Prefetch, owner: stored.head.id.into() };
        let (head, pins) = (&stored.head, self.get_pin_store());
        let attribution = Attribution { heads: &self.heads, pins, requester };
        let snapshot_ids = head.snapshots.iter().map(|snapshot| snapshot.id).collect();
        let ((owned_ids, ancestor_ids), pinned_ids) = futures::try_join!(
            attribution.list_attributed_disks(head),
            pins.list_pinned_snapshots(head.id, &snapshot_ids)
        )?;
        let (inventory, ancestor_inventory) =
            futures::join!(self.packs.list_packs(requester, owned_ids), self.packs.list_packs(requester, ancestor_ids));
        let purged_ancestor_bytes = ancestor_inventory.values().sum();
        let load_changes =
            |manifests| stream_usage_changes(&self.packs.pages, requester, manifests, CONCURRENT_LOAD_COUNT);

        let pinned = head.get_all_snapshots().iter().filter(|snapshot| pinned_ids.contains(&snapshot.id));
        let mut changes = load_changes(pinned.flat_map(Snapshot::iter_manifests).cloned().collect());
        let mut pinned_packs = PackUsage::new();
        while let Some(change) = changes.try_next().await? {
            pinned_packs.extend(change.live_bytes);
        }

        let (names, mut manifests): (Vec<_>, Vec<_>) = head
            .snapshots
            .iter()
            .filter_map(|snapshot| Some((snapshot.name.clone()?, snapshot.manifest.clone())))
            .unzip();
        manifests.push(head.manifest.clone());
        let mut sharing = match head.restore_nonce != 0 && !names.is_empty() {
            true => Some(measure_sharing(&self.packs.pages, requester, &manifests, &inventory).await?),
            false => None,
        };
        let (mut changes, mut packs) = (load_changes(manifests), BTreeMap::<PackId, PackLiveBytes>::new());
        let (mut usages, mut manifest_bytes) = (Vec::new(), 0);
        while let Some(change) = changes.try_next().await? {
            for (pack, live_bytes) in change.live_bytes {
                let pack_bytes = packs.entry(pack).or_default();
                manifest_bytes = manifest_bytes + live_bytes - pack_bytes.live_bytes;
                pack_bytes.set_live_bytes(usages.len(), live_bytes);
            }
            usages.push(ContentUsage { exclusive_bytes: 0, shared_bytes: manifest_bytes });
        }

        let owned_bytes = inventory.values().sum();
        let mut total = ContentUsage { exclusive_bytes: owned_bytes, shared_bytes: 0 };
        for (pack, mut pack_bytes) in packs {
            pack_bytes.set_live_bytes(usages.len(), 0);
            match inventory.get(&pack) {
                None => total.shared_bytes += pack_bytes.largest_bytes,
                Some(size) if pinned_packs.contains_key(&pack) => {
                    total.exclusive_bytes -= size;
                    total.shared_bytes += size;
                }
                Some(_) => {
                    let exclusive_bytes = match &mut sharing {
                        Some(sharing) => sharing.exclusive_bytes.remove(&pack).unwrap_or_default(),
                        // Without a restore, a manifest with fewer live bytes in a pack has a subset of another's.
                        None => [(pack_bytes.largest_index, pack_bytes.largest_bytes - pack_bytes.second_bytes)].into(),
                    };
                    for (index, bytes) in exclusive_bytes {
                        usages[index].exclusive_bytes += bytes;
                        usages[index].shared_bytes = usages[index].shared_bytes.saturating_sub(bytes);
                    }
                }
            }
        }
        Ok(DiskUsage {
            stored_bytes: owned_bytes + purged_ancestor_bytes,
            purged_ancestor_bytes,
            total,
            current: usages[names.len()],
            snapshots: names.into_iter().zip(usages).collect(),
        })
    }
}
