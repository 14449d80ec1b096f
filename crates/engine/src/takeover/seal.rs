//! Seals the lanes of a log, and indexes the records below the seals.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use wakedisk_format::{CommitEntry, CommitHeader, FormatError, LogId, encode_object, keys};
use wakedisk_store::{Class, WriteOutcome};

use crate::context::Context;
use crate::error::{EngineError, Result};

/// Holds the header of a commit object with about a thousand entries.
const HEADER_READ_SIZE: u64 = 16 << 10;
const HEADER_READS_PER_LANE: usize = 24;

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

/// Puts a seal in the lane's first free slot. Returns that slot, and the records between `floor` and it.
pub(super) async fn seal_lane(
    context: &Context,
    log_id: LogId,
    lane: usize,
    floor: u64,
) -> Result<(u64, Vec<RecordCopy>)> {
    let get_key = |slot| keys::format_slot_key(log_id, lane, slot);
    let (prefix, below_floor) = (keys::format_lane_prefix(log_id, lane), floor.checked_sub(1).map(get_key));
    let objects = context.store.list_all(Class::Control.into(), &prefix, below_floor.as_deref()).await;

    // A lane never skips a slot, so the listing tells where to start.
    let seal_size = get_seal_size();
    let commits = objects.iter().take_while(|object| object.size != seal_size);
    let listed_end =
        commits.filter_map(|object| keys::parse_slot_key(&object.key)).last().map_or(floor, |slot| slot + 1);
    let write_seal = async {
        let mut slot = listed_end;
        // Every recoverer's seal has the same bytes, so finding another's counts as having written it.
        while let key = get_key(slot)
            && let seal = vec![encode_object(&key, &CommitHeader::Seal)]
            && let WriteOutcome::Conflict(_) = context.store.create(Class::Control.into(), &key, seal).await
        {
            slot += 1;
        }
        Ok(slot)
    };
    let index_slots = |slots: Range<u64>| {
        stream::iter(slots)
            .map(|slot| index_slot(context, Class::Control, log_id, SlotId { lane, slot }))
            .buffer_unordered(HEADER_READS_PER_LANE)
            .try_concat()
    };
    let (seal_slot, mut copies) = futures::try_join!(write_seal, index_slots(floor..listed_end))?;
    copies.extend(index_slots(listed_end..seal_slot).await?);
    Ok((seal_slot, copies))
}

/// A seal is shorter than any commit object.
pub(crate) fn get_seal_size() -> u64 {
    encode_object("", &CommitHeader::Seal).len() as u64
}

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
