//! Reads the slots of a log.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wakedisk_format::{CommitEntry, CommitHeader, FormatError, LogId, Record, encode_object, keys};
use wakedisk_store::Class;

use crate::context::Context;
use crate::error::{EngineError, Result};
use crate::memory::{MemoryPool, Reservation};

/// Holds the header of a commit object with about a thousand entries.
const HEADER_READ_SIZE: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SlotId {
    pub lane: usize,
    pub slot: u64,
}

impl SlotId {
    pub fn format_key(self, log_id: LogId) -> String {
        keys::format_slot_key(log_id, self.lane, self.slot)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecordLocation {
    pub slot: SlotId,
    offset: u64,
    length: u32,
}

impl RecordLocation {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

/// One copy of a record.
pub(crate) struct RecordCopy {
    pub entry: CommitEntry,
    pub location: RecordLocation,
}

pub(crate) struct ListedSlot {
    pub slot: u64,
    pub is_seal: bool,
}

/// Lists the slots from `floor` on, in order. The result may lack a slot that is created meanwhile.
pub(crate) async fn list_lane(
    context: &Context,
    class: Class,
    log_id: LogId,
    lane: usize,
    floor: u64,
) -> Vec<ListedSlot> {
    let below_floor = floor.checked_sub(1).map(|slot| keys::format_slot_key(log_id, lane, slot));
    let prefix = keys::format_lane_prefix(log_id, lane);
    let objects = context.store.list_all(class.into(), &prefix, below_floor.as_deref()).await;
    // A seal is shorter than any commit object.
    let seal_size = encode_object("", &CommitHeader::Seal).len() as u64;
    let slots = objects.iter().filter_map(|object| Some((keys::parse_slot_key(&object.key)?, object.size)));
    slots.map(|(slot, size)| ListedSlot { slot, is_seal: size == seal_size }).collect()
}

/// Reads the header of `slot`.
pub(crate) async fn index_slot(
    context: &Context,
    class: Class,
    log_id: LogId,
    slot: SlotId,
) -> Result<Vec<RecordCopy>> {
    let (key, mut read_size) = (slot.format_key(log_id), HEADER_READ_SIZE);
    let (entries, header_size) = loop {
        let object = context.store.get(class.into(), &key, Some(0..read_size)).await;
        match CommitHeader::decode(&key, &object.ok_or_else(|| EngineError::from_missing_object(&key))?.bytes) {
            Ok((CommitHeader::Records(entries), header_size)) => break (entries, header_size),
            Ok((CommitHeader::Seal, _)) => return Err(EngineError::from_damaged_object(&key, "unexpected seal")),
            Err(FormatError::Truncated { expected, .. }) if expected as u64 > read_size => read_size = expected as u64,
            Err(error) => return Err(EngineError::from_damaged_object(&key, error)),
        }
    };
    let mut offset = header_size as u64;
    let locate_record = |entry: CommitEntry| {
        let location = RecordLocation { slot, offset, length: entry.length };
        offset = location.get_range().end;
        RecordCopy { entry, location }
    };
    Ok(entries.into_iter().map(locate_record).collect())
}

/// Returns the bytes from the first to the last of `locations`, which are in one slot.
pub(super) fn get_span(locations: impl Iterator<Item = RecordLocation>) -> Range<u64> {
    let ranges = locations.map(|location| location.get_range());
    ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).unwrap_or_default()
}

/// Reserves the memory that [`read_records`] needs for each element of `slots`.
pub(crate) async fn reserve_spans(context: &Context, slots: &[Vec<RecordLocation>]) -> Reservation {
    let spans = slots.iter().map(|locations| get_span(locations.iter().copied()));
    let byte_count = spans.map(|span| span.end - span.start).fold(0, u64::saturating_add);
    context.memory.reserve(MemoryPool::EncodedRecords, byte_count).await
}

/// Returns the memory for a record's decompressed payload, and for the change set or pack that is built from it.
pub(crate) fn estimate_decoding_size(encoded: &[u8]) -> u64 {
    2 * Record::get_decompressed_size(encoded)
}

/// Reads the records at `locations`, which are in one slot, with one GET. Originals lie together at the start of their
/// slot. The records are not verified, and one that extends beyond the end of the object is empty.
pub(crate) async fn read_records(
    context: &Context,
    class: Class,
    log_id: LogId,
    locations: &[RecordLocation],
) -> Result<Vec<Bytes>> {
    let Some(first) = locations.first() else { return Ok(Vec::new()) };
    let (key, span) = (first.slot.format_key(log_id), get_span(locations.iter().copied()));
    let object = context.store.get(class.into(), &key, Some(span.clone())).await;
    let bytes = object.ok_or_else(|| EngineError::from_missing_object(&key))?.bytes;
    let slice_record = |location: &RecordLocation| {
        let range = location.get_range();
        let slice = bytes.get((range.start - span.start) as usize..(range.end - span.start) as usize);
        slice.map(|slice| bytes.slice_ref(slice)).unwrap_or_default()
    };
    Ok(locations.iter().map(slice_record).collect())
}
