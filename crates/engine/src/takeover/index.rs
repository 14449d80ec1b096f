//! The locations of a log's records, by disk.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{DiskKey, RecordId};

use super::repack::LoggedRecord;
use super::selection::DiskSelection;
use crate::bucket::{RecordCopy, RecordLocation};
use crate::util::memory::{MemoryBudget, Reservation};

/// The index and the shares each hold every record.
const INDEX_COPY_COUNT: usize = 2;
const RECORD_SIZE: usize = size_of::<(RecordId, LoggedRecord)>();
const COPY_SIZE: usize = size_of::<RecordLocation>();
/// An index of more than the pool size divided by this is large while all reservations together exceed the pool size.
const LARGE_INDEX_DIVISOR: u64 = 64;

pub(super) type DiskRecords = BTreeMap<RecordId, LoggedRecord>;

/// Slot headers are merged into this as they arrive, so they are never all in memory.
pub(super) struct LogIndex {
    pub disks: FxHashMap<DiskKey, DiskRecords>,
    /// The highest ends of the main bucket's lanes that any commit lists.
    pub main_ends: Vec<u64>,
    /// Cancelled once this index or a partial one is large.
    pub is_large: CancellationToken,
    /// Shared with the partial indexes.
    pub selection: Arc<Mutex<DiskSelection>>,
    /// That of `selection` when this index last dropped the deferred disks.
    deferred_count: usize,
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
        let (disks, main_ends, is_large, deferred_count) = Default::default();
        let (memory, reservation) = (memory.clone(), memory.charge(0));
        (
            Self {
                disks,
                main_ends,
                is_large,
                selection,
                deferred_count,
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

    /// Drops the records of the disks that were deferred since the last call, and updates the reservation.
    pub fn drop_deferred_disks(&mut self) {
        let selection = self.selection.lock();
        if std::mem::replace(&mut self.deferred_count, selection.get_deferred_count()) != self.deferred_count {
            let deferred = self.disks.extract_if(|key, _| selection.is_excluded(key));
            let records = deferred.flat_map(|(_, records)| records.into_values());
            self.byte_count -= records.map(|record| RECORD_SIZE + record.other_copies.len() * COPY_SIZE).sum::<usize>();
        }
        drop(selection);
        let (byte_count, pool_size) = ((self.byte_count * INDEX_COPY_COUNT) as u64, self.memory.get_pool_size());
        self.reservation.resize(byte_count);
        if byte_count > pool_size / LARGE_INDEX_DIVISOR && self.memory.get_reserved_bytes() > pool_size {
            self.is_large.cancel();
        }
    }

    pub fn raise_main_ends(&mut self, ends: &[u64]) {
        self.main_ends.resize(self.main_ends.len().max(ends.len()), 0);
        self.main_ends.iter_mut().zip(ends).for_each(|(end, other)| *end = (*end).max(*other));
    }

    pub fn insert_copies(&mut self, copies: Vec<RecordCopy>) {
        let mut selection = self.selection.lock();
        for RecordCopy { entry, location } in copies {
            if !selection.select_disk(&entry.disk_key) {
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
        self.drop_deferred_disks();
    }

    /// Makes each record's location one outside `store_indices`, if it has such a copy.
    pub fn avoid_stores(&mut self, store_indices: &BTreeSet<usize>) {
        let is_avoided =
            |location: &RecordLocation| location.store_index.is_some_and(|index| store_indices.contains(&index.into()));
        let records = self.disks.values_mut().flat_map(DiskRecords::values_mut);
        for record in records.filter(|record| is_avoided(&record.location)) {
            if let Some(copy) = record.other_copies.iter_mut().find(|copy| !is_avoided(copy)) {
                std::mem::swap(&mut record.location, copy);
            }
        }
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        let selection = self.selection.lock();
        other.disks.iter().filter(|(disk_key, _)| !selection.is_excluded(disk_key)).all(|(disk_key, other_records)| {
            self.disks.get(disk_key).is_some_and(|records| other_records.keys().all(|id| records.contains_key(id)))
        })
    }

    /// Adds the records of another bucket. One that is known already keeps its location.
    pub fn merge(&mut self, mut other: Self) {
        other.drop_deferred_disks();
        self.raise_main_ends(&other.main_ends);
        for (disk_key, other_records) in other.disks {
            let records = self.disks.entry(disk_key).or_default();
            for LoggedRecord { id, dependency_count, location, other_copies } in other_records.into_values() {
                for location in std::iter::once(location).chain(other_copies) {
                    self.byte_count += insert_copy(records, id, dependency_count, location, true);
                }
            }
        }
        self.drop_deferred_disks();
    }
}

/// Returns the bytes that this adds to `records`.
fn insert_copy(
    records: &mut DiskRecords,
    id: RecordId,
    dependency_count: u32,
    mut location: RecordLocation,
    is_copy: bool,
) -> usize {
    match records.entry(id) {
        Entry::Vacant(vacant) => {
            vacant.insert(LoggedRecord { id, dependency_count, location, other_copies: Vec::new() });
            RECORD_SIZE
        }
        Entry::Occupied(occupied) => {
            let record = occupied.into_mut();
            if !is_copy {
                std::mem::swap(&mut record.location, &mut location);
            }
            record.other_copies.push(location);
            COPY_SIZE
        }
    }
}
