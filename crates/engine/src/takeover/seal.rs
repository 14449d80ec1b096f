//! Seals the lanes of a log, and indexes the records below the seals.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all, select_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_format::{LogDescriptor, LogId};
use wakedisk_store::{Class, Direction, Environment};

use super::Recoverer;
use super::index::LogIndex;
use super::progress::Takeover;
use super::progress::skip_damage;
use crate::bucket::{HeaderPermit, IndexedCommit, SlotId, SlotStore};
use crate::error::{EngineError, Result};

pub(super) const HEADER_READS_PER_LANE: usize = 64;
/// In any format.
pub(super) const MAX_SEAL_SIZE: u64 = 256;
/// A step waits for the slowest of 32 lanes. On the `standard` store that takes 195 ms with one request for each, 125 ms
/// with 4, and 65 ms with 12. A LIST costs as much as 12 GETs.
const LISTING_COPY_COUNT: usize = 4;
const SEAL_CHECK_COPY_COUNT: usize = 12;
/// The slower copies of a request continue for this long, because cancelling one closes its connection.
const SLOWER_COPY_TIMEOUT: Duration = Duration::from_secs(1);

/// What a listing showed of a lane of the main bucket.
#[derive(Clone, Copy)]
pub(super) struct LaneListing {
    lane: usize,
    floor: u64,
    /// The descriptor's end of the lane.
    end: u64,
    /// With its size.
    last_slot: Option<(u64, u64)>,
    /// A boot time after the listing.
    listed_at: Duration,
}

/// By lane. A listing is sent when it is first polled, which may be before the log is claimed.
pub(super) type LaneListings = Vec<Shared<BoxFuture<'static, LaneListing>>>;

pub(super) struct SealedLane {
    /// Of the lane's first seal.
    pub slot: u64,
    /// A boot time at which every commit below the seal was stored. `None` if the descriptor lists them all.
    pub last_commit_at: Option<Duration>,
}

/// Rule `CheckMainEnds`. Fails if `ends` show that one of `lanes` had got a commit in the slot of its seal.
pub(super) fn check_ends(log_id: LogId, lanes: &[SealedLane], ends: &[u64]) -> Result<()> {
    let is_lost = |id: &SlotId| ends.get(id.lane).is_some_and(|end| *end > id.slot);
    let lost = lanes.iter().enumerate().map(|(lane, sealed)| SlotId { lane, slot: sealed.slot }).find(is_lost);
    lost.map_or(Ok(()), |id| Err(EngineError::from_missing_object(&id.format_key(log_id))))
}

/// Returns the first result of `copy_count` calls of `start_request`.
async fn race_copies<F: Future<Output: Send> + Send + 'static>(
    environment: &(dyn Environment + 'static),
    copy_count: usize,
    start_request: impl Fn() -> F,
) -> F::Output {
    let (output, _, slower_copies) = select_all((0..copy_count).map(|_| start_request().boxed())).await;
    if !slower_copies.is_empty() {
        environment.spawn(timeout(SLOWER_COPY_TIMEOUT, join_all(slower_copies)).map(drop));
    }
    output
}

impl Recoverer {
    pub(super) fn list_lanes(&self, log_id: LogId, descriptor: &LogDescriptor) -> LaneListings {
        let copy_count = self.choose_copy_count(LISTING_COPY_COUNT);
        let list_lane = |(lane, Range { start: floor, end })| {
            let (slots, environment) = (self.slots.clone(), self.environment.clone());
            async move {
                let listed_at = &Mutex::new(Duration::ZERO);
                let start_listing = || {
                    let slots = slots.clone();
                    async move { slots.list_lane_sizes(Class::Recovery, log_id, lane, floor).await }
                };
                let list = || {
                    race_copies(&*environment, copy_count, start_listing)
                        .inspect(|_| *listed_at.lock() = environment.get_boot_time())
                };
                let last_slot = slots.confirm_lane_listing(Class::Recovery, log_id, lane, floor, list).await.pop();
                // Rule `CheckMainEnds`: a published slot is read even if it is not listed, and no seal takes its place.
                let last_slot = last_slot.max((end > floor).then(|| (end - 1, u64::MAX)));
                LaneListing { lane, floor, end, last_slot, listed_at: *listed_at.lock() }
            }
        };
        descriptor.iter_main_lanes().map(|lane| list_lane(lane).boxed().shared()).collect()
    }

    /// Returns at most `max_count`. The wakes that wait for a takeover use up the host's budget for hedging, so the few
    /// requests that they all depend on are outside it.
    pub(super) fn choose_copy_count(&self, max_count: usize) -> usize {
        let is_throttled = self.slots.get_store().get_throttle_factor(Direction::Read) > 1.0;
        if is_throttled { 1 } else { max_count.min(self.config.read_hedge_count).max(1) }
    }

    /// Only the short lease of a log with servers ends before the seals and the copying do.
    pub(super) fn choose_seal_copy_count(&self, descriptor: &LogDescriptor) -> usize {
        let is_useful = !descriptor.server_groups.is_empty() && self.slots.get_store().is_write_hedging_useful();
        if is_useful { self.config.write_hedge_count } else { 1 }
    }

    /// Reads a header for `index`. A log has thousands of slots, which are too many for one thread.
    pub(super) async fn index_slot(
        &self,
        slots: &Arc<SlotStore>,
        log_id: LogId,
        slot: SlotId,
        index: &Mutex<LogIndex>,
    ) -> Result<Option<(IndexedCommit, HeaderPermit)>> {
        let (slots, limits) = (slots.clone(), index.lock().header_limits.clone());
        let read = async move { slots.index_slot_within_limits(log_id, slot, &limits).await };
        self.supervisor.run_in_task("header read", read).await
    }

    /// Puts a seal in the lane's first free slot, unless it has one, and adds the records from its floor on to `index`.
    /// The seal is sent `copy_count` times.
    pub(super) async fn seal_lane(
        &self,
        takeover: &Takeover,
        LaneListing { lane, floor, end, last_slot, listed_at }: LaneListing,
        index: &Mutex<LogIndex>,
        copy_count: usize,
    ) -> Result<SealedLane> {
        let log_id = takeover.log_id;
        let (listed_end, last_commit_at) = (last_slot.map_or(floor, |(slot, _)| slot + 1), &Mutex::new(listed_at));
        let read_slot = |id: SlotId| async move {
            if id.slot >= listed_end {
                *last_commit_at.lock() = self.environment.get_boot_time();
            }
            let result = self.index_slot(&self.slots, log_id, id, index).await;
            let (commit, _permit) = match skip_damage(takeover.salvaged_disk.is_some(), result)? {
                Some(Some(indexed)) => indexed,
                Some(None) => return Ok(Some(true)),
                // It counts as a commit, so that no seal replaces an object that may be restored.
                None => return Ok(Some(false)),
            };
            takeover.work.record_step();
            index.lock().insert_copies(commit.copies);
            index.lock().raise_main_ends(&commit.ends);
            index.lock().raise_group_ends(commit.group_ends);
            Ok(Some(false))
        };
        let slot =
            seal_and_read_lane(&self.slots, log_id, lane, floor..floor, last_slot, copy_count, read_slot).await?;
        Ok(SealedLane { slot, last_commit_at: (slot > end).then(|| *last_commit_at.lock()) })
    }

    /// Returns whether each lane of the main bucket has a seal in its slot of `seals`.
    pub(super) async fn has_seals(&self, log_id: LogId, seals: &[u64]) -> bool {
        let copy_count = self.choose_copy_count(SEAL_CHECK_COPY_COUNT);
        let has_seal = |(lane, &slot)| self.slots.has_seal(log_id, SlotId { lane, slot }, copy_count);
        !join_all(seals.iter().enumerate().map(has_seal)).await.contains(&false)
    }
}

/// Like [`Recoverer::seal_lane`], but passes the slots to `read_slot`, which returns whether one is a seal, or `None` if it
/// is unreadable. `known_slots` start at the floor and are known to have got records, so no seal fills the gap of a lost
/// one. `last_slot` is the last of a listing, with its size. Returns the slot of the first seal.
pub(super) async fn seal_and_read_lane<F: Future<Output = Result<Option<bool>>>>(
    slots: &SlotStore,
    log_id: LogId,
    lane: usize,
    known_slots: Range<u64>,
    last_slot: Option<(u64, u64)>,
    copy_count: usize,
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
    let tail = match last_slot {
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
        while !slots.create_hedged_seal(log_id, SlotId { lane, slot }, copy_count).await {
            slot += 1;
        }
        first_seal.fetch_min(slot, Relaxed);
        index_slots(start..slot).await
    };
    // A recoverer of release 0.1.0 cannot read this release's seal, and may have put its own after it.
    futures::try_join!(seal_tail, index_slots(floor..tail.start)).map(|_| first_seal.load(Relaxed))
}
