//! The locations of a log's records, by disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{DiskKey, GroupEnds};

use super::outline::DiskOutline;
use super::records::{COPY_SIZE, DiskRecords, RECORD_SIZE, insert_copy};
use super::repack::LoggedRecord;
use super::selection::DiskSelection;
use crate::bucket::{HeaderLimits, RecordLocation, StoredRecord};
use crate::util::memory::{MemoryBudget, Reservation};

/// The index and the shares each hold every record.
const INDEX_COPY_COUNT: usize = 2;
/// An index of more than the pool size divided by this is large while all reservations together exceed the pool size.
const LARGE_INDEX_DIVISOR: u64 = 64;

/// Slot headers are merged into this as they arrive, so they are never all in memory.
pub(super) struct LogIndex {
    pub disks: FxHashMap<DiskKey, DiskRecords>,
    /// Of the disks that are not in `disks` because they have too many records.
    pub outlines: BTreeMap<DiskKey, DiskOutline>,
    /// The highest ends of the main bucket's lanes that any commit lists.
    pub main_ends: Vec<u64>,
    /// By group number, the highest ends that any commit outside the group lists.
    pub group_ends: BTreeMap<u32, Vec<u64>>,
    /// Cancelled once this index or a partial one is large.
    pub is_large: CancellationToken,
    /// Shared with the partial indexes.
    pub selection: Arc<Mutex<DiskSelection>>,
    /// Not shared with the partial indexes.
    pub header_limits: Arc<HeaderLimits>,
    /// That of `selection` at the last call of `apply_selection`.
    change_count: usize,
    memory: Arc<MemoryBudget>,
    byte_count: usize,
    reservation: Reservation,
    new_disks: mpsc::UnboundedSender<DiskKey>,
}

impl LogIndex {
    /// The receiver gets the key of each disk with its first record, in this index and in each partial one.
    pub fn new(
        memory: &Arc<MemoryBudget>,
        selection: Arc<Mutex<DiskSelection>>,
    ) -> (Self, mpsc::UnboundedReceiver<DiskKey>) {
        let (new_disks, receiver) = mpsc::unbounded_channel();
        let (disks, outlines, main_ends, group_ends, is_large, change_count) = Default::default();
        let (memory, reservation) = (memory.clone(), memory.charge(0));
        (
            Self {
                disks,
                outlines,
                main_ends,
                group_ends,
                is_large,
                selection,
                header_limits: HeaderLimits::new(&memory),
                change_count,
                memory,
                byte_count: 0,
                reservation,
                new_disks,
            },
            receiver,
        )
    }

    /// Returns an empty index for the records of one log store, which may be merged into this one.
    pub fn create_partial(&self, memory: &Arc<MemoryBudget>) -> Self {
        Self {
            new_disks: self.new_disks.clone(),
            is_large: self.is_large.clone(),
            ..Self::new(memory, self.selection.clone()).0
        }
    }

    /// Drops the records of the disks that were deferred or outlined since the last call, and updates the reservation.
    pub fn apply_selection(&mut self) {
        let selection = self.selection.lock();
        if std::mem::replace(&mut self.change_count, selection.get_change_count()) != self.change_count {
            for (key, records) in
                self.disks.extract_if(|key, _| selection.is_excluded(key) || selection.is_outlined(key))
            {
                let mut outline = selection.is_outlined(&key).then(|| self.outlines.entry(key).or_default());
                for LoggedRecord { id, dependency_count, location, other_copies } in records.into_values() {
                    self.byte_count -= RECORD_SIZE + other_copies.len() * COPY_SIZE;
                    if let Some(outline) = &mut outline {
                        let locations = std::iter::once(location).chain(other_copies);
                        locations.for_each(|location| outline.add_copy(id, dependency_count, location));
                    }
                }
            }
        }
        drop(selection);
        let outline_bytes: usize = self.outlines.values().map(DiskOutline::get_memory_size).sum();
        let (byte_count, pool_size) =
            ((self.byte_count * INDEX_COPY_COUNT + outline_bytes) as u64, self.memory.get_pool_size());
        self.reservation.resize(byte_count);
        if byte_count > pool_size / LARGE_INDEX_DIVISOR && self.memory.get_reserved_bytes() > pool_size {
            self.is_large.cancel();
        }
    }

    /// Sends `key` to the receiver of new disks, unless the disk is excluded from this pass.
    pub fn announce_disk(&self, key: &DiskKey) {
        if !self.selection.lock().is_excluded(key) {
            drop(self.new_disks.send(key.clone()));
        }
    }

    pub fn raise_main_ends(&mut self, ends: &[u64]) {
        merge_ends(&mut self.main_ends, ends);
    }

    pub fn raise_group_ends(&mut self, groups: impl IntoIterator<Item = GroupEnds>) {
        groups.into_iter().for_each(|group| merge_ends(self.group_ends.entry(group.number).or_default(), &group.ends));
    }

    pub fn insert_copies(&mut self, copies: Vec<StoredRecord>) {
        let mut selection = self.selection.lock();
        for StoredRecord { entry, location } in copies {
            if !selection.select_disk(&entry.disk_key) {
                continue;
            } else if selection.is_outlined(&entry.disk_key) {
                self.outlines.entry(entry.disk_key).or_default().add_copy(entry.id, entry.dependency_count, location);
                continue;
            }
            let add_disk = |key: &DiskKey| {
                drop(self.new_disks.send(key.clone()));
                DiskRecords::new()
            };
            let byte_count = insert_copy(
                self.disks.entry(entry.disk_key.clone()).or_insert_with_key(add_disk),
                entry.id,
                entry.dependency_count,
                location,
                entry.is_copy,
            );
            self.byte_count += byte_count;
            selection.add_bytes(&entry.disk_key, (byte_count * INDEX_COPY_COUNT) as u64);
        }
        selection.defer_excess_disks();
        drop(selection);
        self.apply_selection();
    }

    /// Makes each record's location one outside `store_indices`, if it has such a copy.
    pub fn avoid_stores(&mut self, store_indices: &BTreeSet<usize>) {
        let is_avoided =
            |location: &RecordLocation| location.get_store_index().is_some_and(|index| store_indices.contains(&index));
        self.outlines.values_mut().for_each(|outline| outline.avoided_stores.clone_from(store_indices));
        let records = self.disks.values_mut().flat_map(DiskRecords::values_mut);
        for record in records.filter(|record| is_avoided(&record.location)) {
            if let Some(copy) = record.other_copies.iter_mut().find(|copy| !is_avoided(copy)) {
                std::mem::swap(&mut record.location, copy);
            }
        }
    }

    /// Is false if `other` has records of an outlined disk, since an outline does not show which those are.
    pub fn contains_all(&self, other: &Self) -> bool {
        let selection = self.selection.lock();
        other.outlines.is_empty()
            && other.disks.iter().filter(|(disk_key, _)| !selection.is_excluded(disk_key)).all(
                |(disk_key, other_records)| {
                    self.disks
                        .get(disk_key)
                        .is_some_and(|records| other_records.keys().all(|id| records.contains_key(id)))
                },
            )
    }

    /// Adds the records of another bucket. One that is known already keeps its location.
    pub fn merge(&mut self, mut other: Self) {
        other.apply_selection();
        self.raise_main_ends(&other.main_ends);
        self.raise_group_ends(other.group_ends.into_iter().map(|(number, ends)| GroupEnds { number, ends }));
        other.outlines.into_iter().for_each(|(key, outline)| self.outlines.entry(key).or_default().merge(outline));
        for (disk_key, other_records) in other.disks {
            let records = self.disks.entry(disk_key).or_default();
            for LoggedRecord { id, dependency_count, location, other_copies } in other_records.into_values() {
                for location in std::iter::once(location).chain(other_copies) {
                    self.byte_count += insert_copy(records, id, dependency_count, location, true);
                }
            }
        }
        self.apply_selection();
    }
}

fn merge_ends(ends: &mut Vec<u64>, other_ends: &[u64]) {
    ends.resize(ends.len().max(other_ends.len()), 0);
    ends.iter_mut().zip(other_ends).for_each(|(end, other)| *end = (*end).max(*other));
}
