//! Tells every host which purged disks have lost packs, so that it erases them from its cache.
//!
//! A notice only names disks to look at: a listing decides what is erased of one that forks use, and a wrong notice costs a
//! cache miss. A slow audit of the cached disks finds what a lost notice has left. See `journal/cache-erasure.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use wakedisk_format::{DiskId, Head, PurgeNotice, encode_object, keys};
use wakedisk_store::Class;

use super::Collector;
use crate::bucket::{KeyGroup, read_object};
use crate::pacing::gc_rate::GcPriority;
use crate::packs::cache_erasure::{CacheEraser, PurgedDisks};

/// Every host reads every notice, so a host writes at most one in this time.
const BATCH_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(60);
/// A host that restarts within this time misses no notice.
const RETENTION: Duration = Duration::from_secs(3600);
const MAX_PENDING_COUNT: usize = 1 << 16;
const CONCURRENT_READ_COUNT: usize = 32;
/// The audit lists the packs of one cached disk in so many polls.
const POLLS_PER_AUDIT: u64 = 4;

#[derive(Default)]
pub(super) struct PendingNotice {
    disks: Mutex<PurgedDisks>,
    disk_added: Notify,
}

impl PendingNotice {
    /// `is_collected` says that nothing needs any pack of the disk.
    pub fn add_disk(&self, disk_id: DiskId, is_collected: bool) {
        let mut disks = self.disks.lock();
        if disks.len() < MAX_PENDING_COUNT {
            *disks.entry(disk_id).or_default() |= is_collected;
            self.disk_added.notify_one();
        }
    }

    /// Adds the purged ancestors that have packs in `garbage`, which has the keys and sizes of garbage of `owner`.
    pub fn add_ancestors(&self, owner: &Head, garbage: &[(String, u64)]) {
        let packs = garbage.iter().filter_map(|(key, _)| keys::parse_pack_key(key));
        packs.filter(|pack| pack.disk_id != owner.id).for_each(|pack| self.add_disk(pack.disk_id, false));
    }
}

pub(super) async fn store_notice(collector: &Collector) {
    let (disks, mut notice) =
        (std::mem::take(&mut *collector.state.pending_notice.disks.lock()), PurgeNotice::default());
    for (&disk_id, &is_collected) in &disks {
        if is_collected { &mut notice.collected_ids } else { &mut notice.disk_ids }.push(disk_id);
    }
    if !disks.is_empty() {
        let key = PurgeNotice::format_key(collector.environment.generate_random());
        collector.store.create(Class::Gc.into(), &key, vec![encode_object(&key, &notice)]).await;
    }
}

pub(super) async fn run_writer(collector: Arc<Collector>) {
    loop {
        collector.state.pending_notice.disk_added.notified().await;
        sleep(BATCH_INTERVAL).await;
        store_notice(&collector).await;
    }
}

/// Returns the disks of the notices that are not in `seen`, which has the time at which each was first listed.
async fn read_new_notices(collector: &Collector, seen: &mut BTreeMap<String, Instant>) -> PurgedDisks {
    let objects = collector.store.list_all(Class::Gc.into(), PurgeNotice::KEY_PREFIX, None).await;
    let keys = BTreeSet::from_iter(
        objects.into_iter().map(|object| object.key).filter(|key| PurgeNotice::parse_key(key).is_some()),
    );
    seen.retain(|key, _| keys.contains(key));
    let new_keys = Vec::from_iter(keys.into_iter().filter(|key| !seen.contains_key(key)));
    seen.extend(new_keys.iter().map(|key| (key.clone(), Instant::now())));
    let read_notice = |key: String| async move {
        let notice = read_object::<PurgeNotice>(&collector.store, &key).await;
        notice.and_then(|(notice, _)| notice.ok()).unwrap_or_default()
    };
    let (mut notices, mut disks) =
        (stream::iter(new_keys).map(read_notice).buffered(CONCURRENT_READ_COUNT), PurgedDisks::new());
    while let Some(PurgeNotice { disk_ids, collected_ids }) = notices.next().await {
        disk_ids.into_iter().for_each(|disk_id| _ = disks.entry(disk_id).or_default());
        disks.extend(collected_ids.into_iter().map(|disk_id| (disk_id, true)));
    }
    disks
}

pub(crate) async fn run_cache_erasure(collector: Arc<Collector>, eraser: CacheEraser) {
    eraser.load_origins().await;
    let (mut seen, mut disks) = (BTreeMap::new(), PurgedDisks::new());
    let mut audited_id = collector.environment.generate_id();
    for poll_count in 1_u64.. {
        sleep(POLL_INTERVAL).await;
        let mut new_disks = read_new_notices(&collector, &mut seen).await;
        collector.packs.pages.remove_disk_pages(&new_disks.keys().copied().collect());
        disks.append(&mut new_disks);
        if poll_count.is_multiple_of(POLLS_PER_AUDIT)
            && let Some(disk_id) = eraser.find_next_disk(audited_id).await
        {
            audited_id = disk_id;
            disks.entry(disk_id).or_default();
        }
        disks = eraser.erase_deleted_packs(disks).await.into_iter().take(MAX_PENDING_COUNT).collect();
        let expired = seen.iter().filter(|(_, listed_at)| listed_at.elapsed() >= RETENTION);
        let keys = Vec::from_iter(expired.map(|(key, _)| key.clone()));
        if !keys.is_empty() {
            // The next poll lists what a failure has left.
            let group = KeyGroup { keys: &keys, preconditions: &[] };
            _ = collector.deleter.try_delete_keys(Class::Gc.into(), GcPriority::Sleeping, group).await;
        }
    }
}
