//! Seals the lanes of a log, and indexes the records below the seals.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all, select_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_format::{LogDescriptor, LogId, MAX_SKIPPED_SLOT_COUNT};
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
#[derive(Clone)]
pub(super) struct LaneListing {
    lane: usize,
    floor: u64,
    /// The descriptor's end of the lane.
    end: u64,
    /// In ascending order.
    listed_slots: Arc<[u64]>,
    /// With its size.
    last_slot: Option<(u64, u64)>,
    /// A boot time after the listing.
    listed_at: Duration,
}

/// By lane. A listing is sent when it is first polled, which may be before the log is claimed.
pub(super) type LaneListings = Vec<Shared<BoxFuture<'static, LaneListing>>>;

/// What a recoverer has found in a lane of the main bucket.
#[derive(Default)]
struct LaneContent {
    seals: BTreeSet<u64>,
    /// Those that a later commit has skipped.
    skipped_slots: BTreeSet<u64>,
    /// One more than the last commit, or the floor.
    commit_end: u64,
    /// A boot time at which every commit was stored.
    last_commit_at: Duration,
    /// A commit beyond the descriptor's end has `is_degraded`.
    is_degraded: bool,
}

pub(super) struct SealedLane {
    /// Of the lane's first seal that no commit has skipped.
    pub slot: u64,
    /// One more than its last seal.
    pub seal_end: u64,
    /// A boot time at which every commit below the seal was stored. `None` if the descriptor lists them all.
    pub last_commit_at: Option<Duration>,
}

/// Returns the seals that the log's host may still run into, from their slots in each lane.
pub(super) fn list_seal_slots(lanes: impl Iterator<Item = Range<u64>>) -> Vec<SlotId> {
    lanes.enumerate().flat_map(|(lane, slots)| slots.map(move |slot| SlotId { lane, slot })).collect()
}

/// Rules `CheckMainEnds` and `CheckSkippedSeals`. Fails if `ends` show that one of `lanes` had got a commit in the slot of its seal,
/// or that a further lane has one, which only a rolled back descriptor lacks.
pub(super) fn check_ends(log_id: LogId, lanes: &[SealedLane], ends: &[u64]) -> Result<()> {
    if let Some(lane) = (lanes.len()..ends.len()).find(|lane| ends[*lane] > 0) {
        return Err(EngineError::Damaged(format!(
            "the descriptor of log {log_id} lacks lane {lane}, which has commits: an earlier version was restored"
        )));
    }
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
                let listed = slots.confirm_lane_listing(Class::Recovery, log_id, lane, floor, list).await;
                let listed_slots = BTreeSet::from_iter(listed.iter().map(|(slot, _)| *slot)).into_iter().collect();
                // Rule `CheckMainEnds`: a published slot is read even if it is not listed, and no seal takes its place.
                let last_slot = listed.last().copied().max((end > floor).then(|| (end - 1, u64::MAX)));
                LaneListing { lane, floor, end, listed_slots, last_slot, listed_at: *listed_at.lock() }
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

    /// Seals each lane of `listings`, and adds the records from its floor on to `index`. Also returns whether the log is
    /// degraded.
    pub(super) async fn seal_lanes(
        &self,
        takeover: &Takeover,
        descriptor: &LogDescriptor,
        listings: &LaneListings,
        index: &Mutex<LogIndex>,
    ) -> Result<(Vec<SealedLane>, bool)> {
        let copy_count = self.choose_seal_copy_count(descriptor);
        let seal_lane = async |listing: &Shared<BoxFuture<'static, LaneListing>>| {
            let listing = listing.clone().await;
            let content =
                LaneContent { commit_end: listing.floor, last_commit_at: listing.listed_at, ..Default::default() };
            let sealer = LaneSealer { recoverer: self, takeover, index, listing, content: Mutex::new(content) };
            sealer.seal_first_free_slot(copy_count).await?;
            sealer.resolve_unlisted_slots().await.map(|()| sealer)
        };
        let sealers = try_join_all(listings.iter().map(seal_lane)).await?;
        let is_degraded = descriptor.is_degraded || sealers.iter().any(|sealer| sealer.content.lock().is_degraded);
        if is_degraded {
            try_join_all(sealers.iter().map(LaneSealer::seal_skippable_slots)).await?;
        }
        Ok((sealers.into_iter().map(LaneSealer::into_sealed_lane).collect(), is_degraded))
    }

    /// Returns whether each of `seals` is in the main bucket.
    pub(super) async fn has_seals(&self, log_id: LogId, seals: &[SlotId]) -> bool {
        let copy_count = self.choose_copy_count(SEAL_CHECK_COPY_COUNT * self.config.lane_count / seals.len().max(1));
        !join_all(seals.iter().map(|id| self.slots.has_seal(log_id, *id, copy_count))).await.contains(&false)
    }
}

struct LaneSealer<'a> {
    recoverer: &'a Recoverer,
    takeover: &'a Takeover,
    index: &'a Mutex<LogIndex>,
    listing: LaneListing,
    content: Mutex<LaneContent>,
}

impl LaneSealer<'_> {
    fn get_listed_end(&self) -> u64 {
        self.listing.last_slot.map_or(self.listing.floor, |(slot, _)| slot + 1)
    }

    fn is_listed(&self, slot: u64) -> bool {
        self.listing.listed_slots.binary_search(&slot).is_ok()
    }

    /// Adds the slot to the index and to `content`. Returns whether it is a seal.
    async fn read_slot(&self, slot: u64) -> Result<bool> {
        let Self { recoverer, takeover, index, listing, .. } = self;
        let (id, started_at) = (SlotId { lane: listing.lane, slot }, recoverer.environment.get_boot_time());
        let result = recoverer.index_slot(&recoverer.slots, takeover.log_id, id, index).await;
        let (commit, _permit) = match skip_damage(takeover.salvaged_disk.is_some(), result)? {
            Some(Some((commit, permit))) => (commit, Some(permit)),
            Some(None) => {
                self.content.lock().seals.insert(slot);
                return Ok(true);
            }
            // It counts as a commit, so that no seal replaces an object that may be restored.
            None => (IndexedCommit::default(), None),
        };
        takeover.work.record_step();
        index.lock().insert_copies(commit.copies);
        index.lock().raise_main_ends(&commit.ends);
        index.lock().raise_group_ends(commit.group_ends);
        let mut content = self.content.lock();
        content.skipped_slots.extend(commit.mode.get_skipped_slots(slot));
        content.commit_end = content.commit_end.max(slot + 1);
        content.is_degraded |= commit.mode.is_degraded && slot >= listing.end;
        // Beyond the listing, a refused seal has shown the commit before this read.
        if slot >= self.get_listed_end() {
            content.last_commit_at = content.last_commit_at.max(started_at);
        } else if slot >= listing.end && !self.is_listed(slot) {
            content.last_commit_at = recoverer.environment.get_boot_time();
        }
        Ok(false)
    }

    async fn seal_or_read_slot(&self, slot: u64) -> Result<()> {
        if self.recoverer.slots.create_seal(self.takeover.log_id, SlotId { lane: self.listing.lane, slot }).await {
            self.takeover.work.record_step();
            self.content.lock().seals.insert(slot);
            return Ok(());
        }
        self.read_slot(slot).await.map(drop)
    }

    /// Also reads the listed slots. The seal is sent `copy_count` times, unless the lane ends in one.
    async fn seal_first_free_slot(&self, copy_count: usize) -> Result<()> {
        let (LaneListing { lane, floor, last_slot, .. }, listed_end) = (&self.listing, self.get_listed_end());
        let read_slot = |SlotId { slot, .. }| async move {
            let is_seal = (slot >= listed_end || self.is_listed(slot)) && self.read_slot(slot).await?;
            // An earlier seal may have been skipped.
            Ok(Some(is_seal && slot + 1 >= listed_end))
        };
        let (slots, log_id) = (&self.recoverer.slots, self.takeover.log_id);
        let slot = seal_and_read_lane(slots, log_id, *lane, *floor..*floor, *last_slot, copy_count, read_slot).await?;
        self.content.lock().seals.insert(slot);
        Ok(())
    }

    /// Rules `FillSkippedSlots` and `FillOnlySkippedSlots`. A slot that no commit has skipped must exist, and may be the
    /// commit that has skipped earlier ones.
    async fn resolve_unlisted_slots(&self) -> Result<()> {
        let mut unresolved_slots = Vec::new();
        for slot in (self.listing.floor..self.get_listed_end()).rev().filter(|slot| !self.is_listed(*slot)) {
            let is_skipped = self.content.lock().skipped_slots.contains(&slot);
            // A salvage continues without a missing slot, and a lane without its descriptor can lack thousands.
            if is_skipped || self.takeover.salvaged_disk.is_some() {
                unresolved_slots.push((slot, is_skipped));
            } else {
                self.read_slot(slot).await?;
            }
        }
        let resolve_slot = |(slot, is_skipped)| async move {
            if is_skipped { self.seal_or_read_slot(slot).await } else { self.read_slot(slot).await.map(drop) }
        };
        stream::iter(unresolved_slots).map(resolve_slot).buffer_unordered(HEADER_READS_PER_LANE).try_collect().await
    }

    /// Rule `SealSkippableSlots`. One at a time, since another recoverer would take a gap between them for a lost commit.
    async fn seal_skippable_slots(&self) -> Result<()> {
        let mut slot = self.content.lock().seals.last().map_or(self.listing.floor, |slot| slot + 1);
        while slot <= self.content.lock().commit_end + MAX_SKIPPED_SLOT_COUNT {
            self.seal_or_read_slot(slot).await?;
            slot += 1;
        }
        Ok(())
    }

    fn into_sealed_lane(self) -> SealedLane {
        let LaneContent { seals, skipped_slots, last_commit_at, .. } = self.content.into_inner();
        let last_seal = *seals.last().expect("seal_first_free_slot has added a seal");
        let slot = *seals.difference(&skipped_slots).next().unwrap_or(&last_seal);
        SealedLane {
            slot,
            seal_end: last_seal + 1,
            last_commit_at: (slot > self.listing.end).then_some(last_commit_at),
        }
    }
}

/// Puts a seal in the lane's first free slot, unless it ends in one. Passes the slots to `read_slot`, which returns whether one is a seal, or `None` if it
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
