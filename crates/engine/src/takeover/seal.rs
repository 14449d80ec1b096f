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

pub(super) const HEADER_READS_PER_LANE: usize = 32;
/// In any format.
const MAX_SEAL_SIZE: u64 = 256;

/// Puts a seal in the lane's first free slot, unless it has one. Returns the slot of its first seal, and adds the records
/// from `floor` on to `index`.
pub(super) async fn seal_lane(
    slots: &SlotStore,
    log_id: LogId,
    lane: usize,
    floor: u64,
    index: &Mutex<LogIndex>,
) -> Result<u64> {
    let read_slot = |slot| async move {
        let commit = slots.index_slot(Class::Control, log_id, slot).await?;
        Ok(Some(commit.map(|commit| index.lock().insert_copies(commit.copies)).is_none()))
    };
    seal_and_read_lane(slots, log_id, lane, floor..floor, read_slot).await
}

/// Like [`seal_lane`], but passes the slots to `read_slot`, which returns whether one is a seal, or `None` if it is
/// unreadable. `known_slots` start at the floor and are known to have got records, so no seal fills the gap of a lost one.
pub(super) async fn seal_and_read_lane<F: Future<Output = Result<Option<bool>>>>(
    slots: &SlotStore,
    log_id: LogId,
    lane: usize,
    known_slots: Range<u64>,
    read_slot: impl Fn(SlotId) -> F,
) -> Result<u64> {
    let (floor, first_seal) = (known_slots.start, AtomicU64::new(u64::MAX));
    let index_slot = async |slot| {
        let is_seal = read_slot(SlotId { lane, slot }).await?;
        if is_seal == Some(true) {
            first_seal.fetch_min(slot, Relaxed);
        }
        Result::Ok(is_seal.is_some())
    };
    let index_slots = |range: Range<u64>| {
        stream::iter(range).map(&index_slot).buffer_unordered(HEADER_READS_PER_LANE).map_ok(drop).try_collect::<()>()
    };
    // A lane never skips a slot, so the listing tells where to start.
    let tail = match slots.list_lane_sizes(Class::Control, log_id, lane, floor).await.pop() {
        None => floor..floor,
        // The seal waits for the read of the last slot only if that may be a seal itself.
        Some((slot, size)) => slot + u64::from(size > MAX_SEAL_SIZE)..slot + 1,
    };
    let seal_tail = async {
        let is_readable = tail.is_empty() || index_slot(tail.start).await?;
        if first_seal.load(Relaxed) < tail.end {
            return Ok(());
        }
        // A seal counts as proof of the records below it, and a slot that has vanished may itself have been a seal.
        let start = known_slots.end.max(if is_readable { tail.end } else { tail.start });
        let mut slot = start;
        while !slots.create_seal(log_id, SlotId { lane, slot }).await {
            slot += 1;
        }
        first_seal.fetch_min(slot, Relaxed);
        index_slots(start..slot).await
    };
    // A recoverer of release 0.1.0 cannot read this release's seal, and may have put its own after it.
    futures::try_join!(seal_tail, index_slots(floor..tail.start)).map(|_| first_seal.load(Relaxed))
}
