//! Where a copy of a record is stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wakedisk_format::{ARCHIVE_LANE, CommitEntry, FormatError, LogId, RecordId, keys};

use crate::error::EngineError;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SlotId {
    pub lane: usize,
    pub slot: u64,
}

impl SlotId {
    pub fn in_archive(slot: u64) -> Self {
        Self { lane: ARCHIVE_LANE, slot }
    }

    pub fn format_key(self, log_id: LogId) -> String {
        keys::format_slot_key(log_id, self.lane, self.slot)
    }
}

/// A part of a log. Release 0.4.0 reads the first two variants as an `Option<u8>`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SourceId {
    MainBucket,
    /// With the index of its address in the descriptor.
    LogStore(u8),
    /// With its number.
    ServerGroup(u32),
}

/// What one read of records can cover.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReadUnit {
    /// One range of the slot, in any bucket that has it.
    Slot(SlotId),
    /// Any ranges of any batches.
    ServerGroup(u32),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecordLocation {
    /// In a server group, lane 0 and the number of the batch.
    pub slot: SlotId,
    pub source: SourceId,
    pub offset: u64,
    pub length: u32,
}

impl RecordLocation {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }

    pub fn get_store_index(&self) -> Option<usize> {
        if let SourceId::LogStore(index) = self.source { Some(index.into()) } else { None }
    }

    pub fn is_on_servers(&self) -> bool {
        matches!(self.source, SourceId::ServerGroup(_))
    }

    pub fn get_read_unit(&self) -> ReadUnit {
        match self.source {
            SourceId::ServerGroup(number) => ReadUnit::ServerGroup(number),
            SourceId::MainBucket | SourceId::LogStore(_) => ReadUnit::Slot(self.slot),
        }
    }

    /// Describes the failure to decode the record `id` at this location.
    pub fn describe_record_error(&self, log_id: LogId, id: RecordId, error: FormatError) -> EngineError {
        let object = match self.get_read_unit() {
            ReadUnit::Slot(slot) => slot.format_key(log_id),
            ReadUnit::ServerGroup(number) => {
                format!("batch {} of server group {number} of log {log_id}", self.slot.slot)
            }
        };
        let record = format!("{object} (generation {} of disk {})", id.generation, id.disk_id);
        EngineError::from_format_error(&record, error)
    }
}

/// One copy of a record.
pub(crate) struct StoredRecord {
    pub entry: CommitEntry,
    pub location: RecordLocation,
}

/// Returns the copies that `entries` describe, of which the first is at `offset` of `slot`.
pub(crate) fn locate_copies(
    source: SourceId,
    slot: SlotId,
    mut offset: u64,
    entries: Vec<CommitEntry>,
) -> impl Iterator<Item = StoredRecord> {
    entries.into_iter().map(move |entry| {
        let location = RecordLocation { slot, source, offset, length: entry.length };
        offset = location.get_range().end;
        StoredRecord { entry, location }
    })
}

/// Returns the bytes from the first to the last of `locations`, which are in one slot.
pub(super) fn get_span(locations: impl Iterator<Item = RecordLocation>) -> Range<u64> {
    let ranges = locations.map(|location| location.get_range());
    ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).unwrap_or_default()
}

/// Returns the size of the read of `locations`, which have one [`ReadUnit`].
pub(crate) fn compute_read_size(locations: impl Iterator<Item = RecordLocation>) -> u64 {
    let mut locations = locations.peekable();
    if locations.peek().is_some_and(RecordLocation::is_on_servers) {
        return locations.map(|location| u64::from(location.length)).sum();
    }
    let span = get_span(locations);
    span.end - span.start
}
