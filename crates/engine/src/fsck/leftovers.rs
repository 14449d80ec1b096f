//! Finds what late PUTs have left to heads that no index has. Its cost grows with the purged names only if there is any.

use std::collections::BTreeSet;
use std::future::ready;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::keys::{IndexKind, PINS_PREFIX, REFERENCES_PREFIX};
use wakedisk_format::{DiskId, GcEntry, PinId};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::lost_heads::{CONCURRENT_SEARCHED_PAGE_COUNT, PACKS_PREFIX};
use super::{CONCURRENT_DISK_COUNT, Fsck, REQUESTER};
use crate::bucket::{KeyRange, PinStore, scan_pages};

const SNAPSHOTS_PREFIX: &str = "snapshots/";

impl Fsck {
    /// Returns GC's entries for the pins, packs and pages of snapshots whose disks have no indexed head.
    pub(crate) async fn find_leftovers(&self) -> Vec<GcEntry> {
        let (mut known_ids, mut key_hashes) = (BTreeSet::new(), BTreeSet::new());
        self.read_indexed_ids(&mut known_ids, &mut key_hashes).await;
        let list_pins =
            |prefix| self.list_unknown_pins(prefix, |disk_id| known_ids.contains(&disk_id), known_ids.len());
        let (pins, pin_copies, pack_ids, page_ids) = futures::join!(
            list_pins(PINS_PREFIX),
            list_pins(REFERENCES_PREFIX),
            self.list_unknown_ids(PACKS_PREFIX, &known_ids),
            self.list_unknown_ids(SNAPSHOTS_PREFIX, &known_ids)
        );
        let mut pins = [pins, pin_copies].concat();
        pins.sort_by_key(|pin| (pin.disk_id, pin.snapshot_id, pin.owner_id));
        pins.dedup();
        if pins.is_empty() && pack_ids.is_empty() && page_ids.is_empty() {
            return Vec::new();
        }
        // Other disks have been created meanwhile, and some of those have been collected.
        self.read_indexed_ids(&mut known_ids, &mut key_hashes).await;
        pins.retain(|pin| !known_ids.contains(&pin.owner_id));
        let select_if_stored = async |disk_id: DiskId| {
            let has_objects = async |prefix| {
                !self.store.list_page(REQUESTER, &format!("{prefix}{disk_id}/"), None, 1).await.objects.is_empty()
            };
            (has_objects(PACKS_PREFIX).await || has_objects(SNAPSHOTS_PREFIX).await).then_some(disk_id)
        };
        let disk_ids =
            stream::iter(&(&pack_ids | &page_ids) - &known_ids).map(&select_if_stored).buffered(CONCURRENT_DISK_COUNT);
        let (disk_ids, keys) = (Mutex::new(disk_ids.filter_map(ready).collect().await), Mutex::default());
        // `fsck` reports an unreadable head.
        drop(self.search_heads(&disk_ids, &keys).await);
        let mut entries = Vec::from_iter(keys.into_inner().iter().map(GcEntry::from_key));
        entries.extend(
            stream::iter(pins).map(|pin| self.build_pin_entries(pin)).buffered(CONCURRENT_DISK_COUNT).concat().await,
        );
        entries
    }

    /// Returns the entries of a fork's `pin` and of its owner, which may be a tombstone that only keeps its ancestors.
    async fn build_pin_entries(&self, pin: PinId) -> Vec<GcEntry> {
        let body = PinStore { store: &self.store, requester: REQUESTER }.read_pin_or_copy(pin).await;
        let Some(key) = body.ok().flatten().and_then(|((body, _), _)| body.get_fork_key().cloned()) else {
            return Vec::new();
        };
        let owner = self.read_disk_id(&key).await.ok().flatten().filter(|(disk_id, _)| *disk_id == pin.owner_id);
        let owner_entry = owner.map(|(_, key)| GcEntry::from_key(&key));
        owner_entry.into_iter().chain([GcEntry { pin: Some(pin), ..GcEntry::default() }]).collect()
    }

    /// Adds the indexed heads that `key_hashes` lacks to it and to `disk_ids`. Rule `ListLiveBeforeDeleted`.
    async fn read_indexed_ids(&self, disk_ids: &mut BTreeSet<DiskId>, key_hashes: &mut BTreeSet<u64>) {
        let (disk_ids, key_hashes) = (Mutex::new(disk_ids), Mutex::new(key_hashes));
        for kind in [IndexKind::Live, IndexKind::Deleted] {
            let read_page = async |range: KeyRange| {
                let page = self.index.list_page(REQUESTER, kind, &range, MAX_KEYS_PER_REQUEST).await;
                let new_keys = page.keys.iter().filter(|key| key_hashes.lock().insert(super::parts::hash_key(key)));
                let heads = join_all(new_keys.map(|key| self.read_disk_id(key))).await;
                disk_ids.lock().extend(heads.into_iter().flatten().flatten().map(|(disk_id, _)| disk_id));
                Ok(page)
            };
            drop(scan_pages(KeyRange::default(), CONCURRENT_SEARCHED_PAGE_COUNT, &read_page).await);
        }
    }
}
