//! Seals the lanes of a log, and indexes the records below the seals.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::LogId;
use wakedisk_store::Class;

use super::index::LogIndex;
use crate::bucket::{SlotId, SlotStore};
use crate::error::Result;

const HEADER_READS_PER_LANE: usize = 24;

/// Puts a seal in the lane's first free slot. Returns that slot, and adds the records from `floor` on to `index`.
pub(super) async fn seal_lane(
    slots: &SlotStore,
    log_id: LogId,
    lane: usize,
    floor: u64,
    index: &Mutex<LogIndex>,
) -> Result<u64> {
    // A lane never skips a slot, so the listing tells where to start.
    let listed = slots.list_lane(Class::Control, log_id, lane, floor).await;
    let listed_end = listed.iter().take_while(|listed| !listed.is_seal).last().map_or(floor, |last| last.slot + 1);
    let write_seal = async {
        let mut slot = listed_end;
        while !slots.create_seal(log_id, SlotId { lane, slot }).await {
            slot += 1;
        }
        Ok(slot)
    };
    let index_slots = |range: Range<u64>| {
        stream::iter(range)
            .map(|slot| slots.index_slot(Class::Control, log_id, SlotId { lane, slot }))
            .buffer_unordered(HEADER_READS_PER_LANE)
            .map_ok(|copies| index.lock().insert_copies(copies))
            .try_collect::<()>()
    };
    let (seal_slot, ()) = futures::try_join!(write_seal, index_slots(floor..listed_end))?;
    index_slots(listed_end..seal_slot).await?;
    Ok(seal_slot)
}
