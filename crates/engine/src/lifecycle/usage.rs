//! The space that a disk and its snapshots take, from their usage pages and a listing of their packs.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use wakedisk_format::{DiskName, PackId, PackUsage, Snapshot, SnapshotName};
use wakedisk_store::{Class, Requester};

use super::DiskManager;
use crate::bucket::StoredHead;
use crate::error::Result;
use crate::packs::index::{measure_sharing, stream_usage_changes};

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
    /// The size of the packs that the disk owns, including garbage. Each pack has one owner.
    pub stored_bytes: u64,
    /// The disk with all its snapshots. `exclusive_bytes` is the size of the packs that purging it would delete.
    pub total: ContentUsage,
    /// The content as of the last checkpoint.
    pub current: ContentUsage,
    /// Oldest first.
    pub snapshots: Vec<(SnapshotName, ContentUsage)>,
}

/// The live bytes of one pack in a sequence of manifests.
#[derive(Default)]
struct PackShares {
    /// The manifests from `first_index` on have had `live_bytes`.
    first_index: usize,
    live_bytes: u64,
    /// The two largest shares of the manifests before `first_index`, and the index of the largest.
    largest_bytes: u64,
    second_bytes: u64,
    largest_index: usize,
}

impl PackShares {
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

impl DiskManager {
    /// Reports the space of a disk and of each snapshot. It reads only usage pages, unless the disk was ever restored.
    pub async fn get_disk_usage(&self, name: &DiskName) -> Result<DiskUsage> {
        let mut stored = self.heads.read_live_head(Class::Control.into(), name).await?;
        loop {
            stored = self.heads.load_live_snapshots(Class::Control.into(), stored).await?;
            let error = match self.compute_usage(&stored).await {
                Ok(usage) => return Ok(usage),
                Err(error) => error,
            };
            // GC may have deleted the pages of a head version that has been replaced.
            let current = self.heads.read_live_head(Class::Control.into(), name).await?;
            if std::mem::replace(&mut stored, current).etag == stored.etag {
                return Err(error);
            }
        }
    }

    async fn compute_usage(&self, stored: &StoredHead) -> Result<DiskUsage> {
        let requester = Requester { class: Class::Prefetch, owner: stored.head.id.into() };
        let head = &stored.head;
        let (inherited, pinned_ids) = futures::join!(
            self.heads.find_inherited_disks(requester, head, None),
            self.get_pin_store().list_pinned_snapshots(head.id)
        );
        let pinned_ids = pinned_ids?;
        let disk_ids = inherited?.iter().map(|ancestor| ancestor.head.id).chain([head.id]).collect();
        let inventory = self.packs.list_packs(requester, disk_ids).await;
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
        let (mut changes, mut packs) = (load_changes(manifests), BTreeMap::<PackId, PackShares>::new());
        let (mut usages, mut manifest_bytes) = (Vec::new(), 0);
        while let Some(change) = changes.try_next().await? {
            for (pack, live_bytes) in change.live_bytes {
                let shares = packs.entry(pack).or_default();
                manifest_bytes = manifest_bytes + live_bytes - shares.live_bytes;
                shares.set_live_bytes(usages.len(), live_bytes);
            }
            usages.push(ContentUsage { exclusive_bytes: 0, shared_bytes: manifest_bytes });
        }

        let stored_bytes = inventory.values().sum();
        let mut total = ContentUsage { exclusive_bytes: stored_bytes, shared_bytes: 0 };
        for (pack, mut shares) in packs {
            shares.set_live_bytes(usages.len(), 0);
            match inventory.get(&pack) {
                None => total.shared_bytes += shares.largest_bytes,
                Some(size) if pinned_packs.contains_key(&pack) => {
                    total.exclusive_bytes -= size;
                    total.shared_bytes += size;
                }
                Some(_) => {
                    let exclusive_bytes = match &mut sharing {
                        Some(sharing) => sharing.exclusive_bytes.remove(&pack).unwrap_or_default(),
                        // Without a restore, a smaller share of a pack is a subset of a larger one.
                        None => [(shares.largest_index, shares.largest_bytes - shares.second_bytes)].into(),
                    };
                    for (index, bytes) in exclusive_bytes {
                        usages[index].exclusive_bytes += bytes;
                        usages[index].shared_bytes = usages[index].shared_bytes.saturating_sub(bytes);
                    }
                }
            }
        }
        Ok(DiskUsage {
            stored_bytes,
            total,
            current: usages[names.len()],
            snapshots: names.into_iter().zip(usages).collect(),
        })
    }
}
