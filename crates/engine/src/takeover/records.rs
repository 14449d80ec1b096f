//! The records of one disk, each with all its copies.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use wakedisk_format::RecordId;

use super::repack::LoggedRecord;
use crate::bucket::RecordLocation;

pub(super) const RECORD_SIZE: usize = size_of::<(RecordId, LoggedRecord)>();
pub(super) const COPY_SIZE: usize = size_of::<RecordLocation>();

pub(super) type DiskRecords = BTreeMap<RecordId, LoggedRecord>;

/// Returns the bytes that this adds to `records`.
pub(super) fn insert_copy(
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
