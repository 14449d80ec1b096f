//! Divides the disks of a log among *passes* over its headers, so that the index of each pass fits in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wakedisk_format::DiskKey;

use super::Recoverer;
use super::progress::Takeover;

/// An index may always have the pool size divided by this.
const MIN_LIMIT_DIVISOR: u64 = 64;
/// A disk with a smaller index is never outlined: that would save little, and peers do not repack an outlined disk.
const MIN_OUTLINED_SIZE: u64 = 256 << 10;

/// The disks of one attempt at a pass. A disk is never selected again once it is excluded, so each index of the attempt
/// has all records that it was given of each selected disk.
pub(super) struct DiskSelection {
    pool_size: u64,
    /// The sum of `byte_count` over this host's selections.
    total_bytes: Arc<AtomicU64>,
    byte_count: u64,
    /// The bytes of each selected disk in all indexes of the attempt.
    sizes: BTreeMap<DiskKey, u64>,
    /// The disks of earlier passes, and those that are deferred to later ones.
    excluded_disks: BTreeSet<DiskKey>,
    /// If it is given, all other disks are excluded.
    only_disk: Option<DiskKey>,
    deferred_count: usize,
    /// The selected disks that have only an outline, and are not in `sizes`.
    outlined_disks: BTreeSet<DiskKey>,
    /// Are deferred last.
    awaited_disks: BTreeSet<DiskKey>,
}

impl DiskSelection {
    pub fn new(recoverer: &Recoverer, takeover: &Takeover, excluded_disks: BTreeSet<DiskKey>) -> Self {
        Self {
            pool_size: recoverer.memory.get_pool_size(),
            total_bytes: recoverer.recoveries.index_bytes.clone(),
            byte_count: 0,
            sizes: BTreeMap::new(),
            excluded_disks,
            deferred_count: 0,
            outlined_disks: BTreeSet::new(),
            only_disk: takeover.salvaged_disk.clone(),
            awaited_disks: takeover.disks.list_awaited_disks().into_iter().collect(),
        }
    }

    /// Returns whether `key` belongs to this pass, and makes it so unless it is excluded.
    pub fn select_disk(&mut self, key: &DiskKey) -> bool {
        self.sizes.contains_key(key)
            || self.is_outlined(key)
            || !self.is_excluded(key) && self.sizes.insert(key.clone(), 0).is_none()
    }

    pub fn is_excluded(&self, key: &DiskKey) -> bool {
        self.excluded_disks.contains(key) || self.only_disk.as_ref().is_some_and(|only_key| only_key != key)
    }

    pub fn is_outlined(&self, key: &DiskKey) -> bool {
        self.outlined_disks.contains(key)
    }

    /// Rises whenever a disk is deferred or outlined.
    pub fn get_change_count(&self) -> usize {
        self.deferred_count + self.outlined_disks.len()
    }

    pub fn get_deferred_count(&self) -> usize {
        self.deferred_count
    }

    pub fn list_selected_disks(&self) -> Vec<DiskKey> {
        self.sizes.keys().chain(&self.outlined_disks).cloned().collect()
    }

    pub fn list_excluded_disks(&self) -> Vec<DiskKey> {
        self.excluded_disks.iter().cloned().collect()
    }

    /// `key` is selected, and not outlined.
    pub fn add_bytes(&mut self, key: &DiskKey, byte_count: u64) {
        *self.sizes.get_mut(key).expect("key is selected") += byte_count;
        self.byte_count += byte_count;
        self.total_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Defers disks until the rest fit, and outlines the last if it does not. Each takeover gets half of what the others leave of 1.5 times
    /// `pool_size`, so one that has stalled with its index slows the next, but does not block it.
    pub fn defer_excess_disks(&mut self) {
        let other_bytes = self.total_bytes.load(Relaxed).saturating_sub(self.byte_count);
        let limit = ((self.pool_size / 2 * 3).saturating_sub(other_bytes) / 2).max(self.pool_size / MIN_LIMIT_DIVISOR);
        while self.byte_count > limit && (self.sizes.len() > 1 || self.byte_count >= MIN_OUTLINED_SIZE) {
            let mut keys = self.sizes.keys().rev();
            let key = keys.clone().find(|key| !self.awaited_disks.contains(key)).or(keys.next()).cloned();
            let (key, size) = key.and_then(|key| self.sizes.remove_entry(&key)).expect("sizes is not empty");
            if self.sizes.is_empty() {
                self.outlined_disks.insert(key);
            } else {
                self.excluded_disks.insert(key);
                self.deferred_count += 1;
            }
            self.byte_count -= size;
            self.total_bytes.fetch_sub(size, Relaxed);
        }
    }
}

impl Drop for DiskSelection {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}
