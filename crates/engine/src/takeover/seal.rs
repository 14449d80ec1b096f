//! Seals the lanes of a log, and indexes the records below the seals.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::LogId;
use wakedisk_store::Class;

use super::index::LogIndex;
use crate::bucket::{SlotId, SlotStore};
use crate::error::Result;

const HEADER_READS_PER_LANE: usize = 24;

/// Puts a seal in the lane's first free slot, unless it has one. Returns the slot of its first seal, and adds the records
/// from `floor` on to `index`.
pub(super) async fn seal_lane(
    slots: &SlotStore,
    log_id: LogId,
    lane: usize,
    floor: u64,
    index: &Mutex<LogIndex>,
) -> Result<u64> {
    let first_seal = AtomicU64::new(u64::MAX);
    let index_slot = async |slot| {
        match slots.index_slot(Class::Control, log_id, SlotId { lane, slot }).await? {
            Some(copies) => index.lock().insert_copies(copies),
            None => _ = first_seal.fetch_min(slot, Relaxed),
        }
        Result::Ok(())
    };
    let index_slots = |range: Range<u64>| {
        stream::iter(range).map(&index_slot).buffer_unordered(HEADER_READS_PER_LANE).try_collect::<()>()
    };
    // A lane never skips a slot, so the listing tells where to start.
    let last_listed = slots.list_lane(Class::Control, log_id, lane, floor).await.pop();
    let tail = last_listed.map_or(floor..floor, |slot| slot..slot + 1);
    let seal_tail = async {
        index_slots(tail.clone()).await?;
        if first_seal.load(Relaxed) < tail.end {
            return Ok(());
        }
        let mut slot = tail.end;
        while !slots.create_seal(log_id, SlotId { lane, slot }).await {
            slot += 1;
        }
        first_seal.fetch_min(slot, Relaxed);
        index_slots(tail.end..slot).await
    };
    // A recoverer of release 0.1.0 cannot read this release's seal, and may have put its own after it.
    futures::try_join!(seal_tail, index_slots(floor..tail.start)).map(|_| first_seal.load(Relaxed))
}
