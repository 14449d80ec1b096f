//! Tells every host which purged disks have lost packs, so that it erases them from its cache.
//!
//! A notice only names disks to look at: a listing of their packs decides what is erased, and a wrong one costs a cache
//! miss. A slow audit of the cached disks finds what a lost notice has left. See `journal/cache-erasure.md`.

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
use crate::packs::cache_erasure::CacheEraser;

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
    disk_ids: Mutex<BTreeSet<DiskId>>,
    disk_added: Notify,
}

impl PendingNotice {
    pub fn add_disk(&self, disk_id: DiskId) {
        let mut disk_ids = self.disk_ids.lock();
        if disk_ids.len() < MAX_PENDING_COUNT {
            disk_ids.insert(disk_id);
            self.disk_added.notify_one();
        }
    }

    /// Adds the purged ancestors that have packs in `garbage`, which has the keys and sizes of garbage of `owner`.
    pub fn add_ancestors(&self, owner: &Head, garbage: &[(String, u64)]) {
        let packs = garbage.iter().filter_map(|(key, _)| keys::parse_pack_key(key));
        packs.filter(|pack| pack.disk_id != owner.id).for_each(|pack| self.add_disk(pack.disk_id));
    }
}

pub(super) async fn store_notice(collector: &Collector) {
    let disk_ids = Vec::from_iter(std::mem::take(&mut *collector.state.pending_notice.disk_ids.lock()));
    if !disk_ids.is_empty() {
        let key = PurgeNotice::format_key(collector.environment.generate_random());
        collector.store.create(Class::Gc.into(), &key, vec![encode_object(&key, &PurgeNotice { disk_ids })]).await;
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
async fn read_new_notices(collector: &Collector, seen: &mut BTreeMap<String, Instant>) -> BTreeSet<DiskId> {
    let objects = collector.store.list_all(Class::Gc.into(), PurgeNotice::KEY_PREFIX, None).await;
    let keys = BTreeSet::from_iter(
        objects.into_iter().map(|object| object.key).filter(|key| PurgeNotice::parse_key(key).is_some()),
    );
    seen.retain(|key, _| keys.contains(key));
    let new_keys = Vec::from_iter(keys.into_iter().filter(|key| !seen.contains_key(key)));
    seen.extend(new_keys.iter().map(|key| (key.clone(), Instant::now())));
    let read_notice = |key: String| async move {
        let notice = read_object::<PurgeNotice>(&collector.store, &key).await;
        notice.and_then(|(notice, _)| notice.ok()).map(|notice| notice.disk_ids).unwrap_or_default()
    };
    stream::iter(new_keys).map(read_notice).buffered(CONCURRENT_READ_COUNT).flat_map(stream::iter).collect().await
}

pub(crate) async fn run_cache_erasure(collector: Arc<Collector>, eraser: CacheEraser) {
    eraser.load_origins().await;
    let (mut seen, mut disk_ids) = (BTreeMap::new(), BTreeSet::new());
    let mut audited_id = collector.environment.generate_id();
    for poll_count in 1_u64.. {
        sleep(POLL_INTERVAL).await;
        let mut purged_ids = read_new_notices(&collector, &mut seen).await;
        collector.packs.pages.remove_disk_pages(&purged_ids);
        disk_ids.append(&mut purged_ids);
        if poll_count.is_multiple_of(POLLS_PER_AUDIT)
            && let Some(disk_id) = eraser.find_next_disk(audited_id).await
        {
            audited_id = disk_id;
            disk_ids.insert(disk_id);
        }
        disk_ids = eraser.erase_deleted_packs(disk_ids).await.into_iter().take(MAX_PENDING_COUNT).collect();
        let expired = seen.iter().filter(|(_, listed_at)| listed_at.elapsed() >= RETENTION);
        let keys = Vec::from_iter(expired.map(|(key, _)| key.clone()));
        if !keys.is_empty() {
            // The next poll lists what a failure has left.
            let group = KeyGroup { keys: &keys, preconditions: &[] };
            _ = collector.deleter.try_delete_keys(Class::Gc.into(), GcPriority::Sleeping, group).await;
        }
    }
}
