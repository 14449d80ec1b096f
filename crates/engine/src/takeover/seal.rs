//! Seals the lanes of a log, and indexes the records below the seals.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{CommitHeader, LogId, encode_object, keys};
use wakedisk_store::{Class, WriteOutcome};

use super::index::LogIndex;
use super::slots::{SlotId, index_slot, list_lane};
use crate::context::Context;
use crate::error::Result;

const HEADER_READS_PER_LANE: usize = 24;

/// Puts a seal in the lane's first free slot. Returns that slot, and adds the records from `floor` on to `index`.
pub(super) async fn seal_lane(
    context: &Context,
    log_id: LogId,
    lane: usize,
    floor: u64,
    index: &Mutex<LogIndex>,
) -> Result<u64> {
    // A lane never skips a slot, so the listing tells where to start.
    let listed = list_lane(context, Class::Control, log_id, lane, floor).await;
    let listed_end = listed.iter().take_while(|listed| !listed.is_seal).last().map_or(floor, |last| last.slot + 1);
    let write_seal = async {
        let mut slot = listed_end;
        // Every recoverer's seal has the same bytes, so finding another's counts as having written it.
        while let key = keys::format_slot_key(log_id, lane, slot)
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
            .map_ok(|copies| index.lock().insert_copies(copies))
            .try_collect::<()>()
    };
    let (seal_slot, ()) = futures::try_join!(write_seal, index_slots(floor..listed_end))?;
    index_slots(listed_end..seal_slot).await?;
    Ok(seal_slot)
}
