//! What the other collections of a host share with the collectors of its awake disks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use wakedisk_format::{DiskKey, Head};

use crate::packs::inventory::Inventory;
use crate::util::bounded_map::{BoundedMap, create_bounded_map};

/// Both bound the memory of the inventories of disks that have just been put to sleep.
const MAX_SLEPT_DISK_COUNT: u64 = 1024;
const MAX_SLEPT_PACK_COUNT: usize = 256;

pub(super) struct AwakeDisks {
    /// Whether each disk's pins or ancestors have changed since its collector last looked.
    notices: Mutex<BTreeMap<DiskKey, Weak<AtomicBool>>>,
    /// Each with the epoch in which its disk slept.
    slept_inventories: BoundedMap<DiskKey, (u64, Inventory)>,
}

impl AwakeDisks {
    pub fn new() -> Self {
        Self { notices: Mutex::default(), slept_inventories: create_bounded_map(MAX_SLEPT_DISK_COUNT) }
    }

    /// Returns the flag that [`Self::deliver_notice`] sets.
    pub fn register_disk(&self, key: &DiskKey) -> Arc<AtomicBool> {
        let has_notice = Arc::default();
        self.notices.lock().insert(key.clone(), Arc::downgrade(&has_notice));
        has_notice
    }

    /// The next attachment of the disk may have registered already.
    pub fn unregister_disk(&self, key: &DiskKey, has_notice: &Arc<AtomicBool>) {
        let mut notices = self.notices.lock();
        if notices.get(key).is_some_and(|flag| flag.ptr_eq(&Arc::downgrade(has_notice))) {
            notices.remove(key);
        }
    }

    pub fn deliver_notice(&self, key: &DiskKey) {
        self.notices.lock().get(key).and_then(Weak::upgrade).inspect(|has_notice| has_notice.store(true, Relaxed));
    }

    /// Returns false if `inventory` is too large to keep.
    pub fn keep_slept_inventory(&self, key: &DiskKey, epoch: u64, inventory: Inventory) -> bool {
        let is_kept = inventory.len() <= MAX_SLEPT_PACK_COUNT;
        if is_kept {
            self.slept_inventories.lock().insert(key.clone(), (epoch, inventory));
        }
        is_kept
    }

    /// Returns the packs of the disk, if this host has put it to sleep in the epoch of `head`.
    pub fn take_slept_inventory(&self, key: &DiskKey, head: &Head) -> Option<Inventory> {
        let (_, (epoch, inventory)) = self.slept_inventories.lock().remove(key)?;
        (epoch == head.epoch).then_some(inventory)
    }
}
