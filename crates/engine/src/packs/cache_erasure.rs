//! Erases from the local cache the packs that the store no longer has. Each cache job is short, so that none counts as a stall.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, stream};
use wakedisk_cache::{Cache, RemainingPacks};
use wakedisk_format::DiskId;
use wakedisk_store::Class;

use super::PackStore;
use super::inventory::Inventory;
use crate::metrics::Counters;

const SEGMENTS_PER_SCAN: u32 = 1 << 16;
const SEGMENTS_PER_LOAD: u32 = 1024;
const SEGMENTS_PER_ERASURE: usize = 64;
const CONCURRENT_LISTING_COUNT: usize = 16;

/// For each disk, whether nothing needs any of its packs, which saves their listing.
pub(crate) type PurgedDisks = BTreeMap<DiskId, bool>;

pub(crate) struct CacheEraser {
    pub packs: Arc<PackStore>,
    pub counters: Arc<Counters>,
    /// Returns the disks that are awake here. Their packs can be cached before they are stored.
    pub list_open_ids: Box<dyn Fn() -> BTreeSet<DiskId> + Send + Sync>,
}

impl CacheEraser {
    fn split_segments(&self, step: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        let segment_count = self.packs.fetcher.cache().get_segment_count();
        (0..segment_count).step_by(step as usize).map(move |start| start..segment_count.min(start + step))
    }

    /// Finds what earlier processes have left in the cache's storage.
    pub async fn load_origins(&self) {
        for indexes in self.split_segments(SEGMENTS_PER_LOAD) {
            if self.packs.fetcher.update_cache(move |cache| cache.load_origins(indexes)).await == Some(false) {
                return;
            }
        }
    }

    /// Returns the cached disk that follows `disk_id` in the cyclic order of ids, except those that are awake here.
    pub async fn find_next_disk(&self, disk_id: DiskId) -> Option<DiskId> {
        let (open_ids, start) = (Arc::new((self.list_open_ids)()), u128::from(disk_id).wrapping_add(1));
        let mut min_distance = None;
        for indexes in self.split_segments(SEGMENTS_PER_SCAN) {
            let open_ids = open_ids.clone();
            let scan = move |cache: &Arc<Cache>| {
                cache.find_disk_segments(indexes, |id| {
                    let distance = id.wrapping_sub(start);
                    if min_distance.is_none_or(|min| distance < min) && !open_ids.contains(&id.into()) {
                        min_distance = Some(distance);
                    }
                    false
                });
                min_distance
            };
            min_distance = self.packs.fetcher.update_cache(scan).await?;
        }
        Some(start.wrapping_add(min_distance?).into())
    }

    /// Lists the needed packs of those of `disks` that have cached blocks. Returns the disks that a failing device has left.
    pub async fn erase_deleted_packs(&self, disks: PurgedDisks) -> PurgedDisks {
        let (disks, mut segments) = (&Arc::new(disks), BTreeMap::<u128, Vec<u32>>::new());
        for indexes in self.split_segments(SEGMENTS_PER_SCAN).filter(|_| !disks.is_empty()) {
            let selected_disks = disks.clone();
            let scan = move |cache: &Arc<Cache>| {
                cache.find_disk_segments(indexes, |id| selected_disks.contains_key(&id.into()))
            };
            let Some(found) = self.packs.fetcher.update_cache(scan).await else { return (**disks).clone() };
            found.into_iter().for_each(|(id, indexes)| segments.entry(id).or_default().extend(indexes));
        }
        let list_packs = |(id, indexes): (u128, Vec<u32>)| async move {
            let inventory = match disks[&id.into()] {
                true => Inventory::new(),
                false => self.packs.list_packs(Class::Gc.into(), vec![id.into()]).await,
            };
            let positions = inventory.keys().map(|pack| (pack.position.epoch, pack.position.sequence));
            (DiskId::from(id), indexes, Arc::new(RemainingPacks::new(id, positions)))
        };
        let mut listings = stream::iter(segments).map(list_packs).buffered(CONCURRENT_LISTING_COUNT).boxed();
        let mut failed_disks = PurgedDisks::new();
        while let Some((disk_id, indexes, remaining)) = listings.next().await {
            for indexes in indexes.chunks(SEGMENTS_PER_ERASURE).map(<[u32]>::to_vec) {
                let remaining = remaining.clone();
                let erase = move |cache: &Arc<Cache>| {
                    indexes
                        .into_iter()
                        .map(|index| cache.erase_deleted_packs(index, &remaining).ok())
                        .sum::<Option<u64>>()
                };
                match self.packs.fetcher.update_cache(erase).await.flatten() {
                    Some(byte_count) => _ = self.counters.cache_erased_bytes.fetch_add(byte_count, Relaxed),
                    None => _ = failed_disks.insert(disk_id, disks[&disk_id]),
                }
            }
        }
        failed_disks
    }
}
