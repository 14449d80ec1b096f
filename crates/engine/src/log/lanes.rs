//! The lanes of a log in one bucket, free of I/O.

use std::collections::VecDeque;

use tokio_util::sync::CancellationToken;
use wakedisk_format::{LANES_PER_RANGE, MAX_SKIPPED_SLOT_COUNT};

use super::queue::Sequence;
use crate::bucket::SlotId;

/// A slot that is still undecided at this many heartbeats, while others are decided, is stuck in a part of the store.
const STUCK_HEARTBEAT_COUNT: u32 = 2;
/// For each stuck slot, up to this many undecided ones count as stuck: the younger ones take two heartbeats to show it.
const SUSPECTED_SLOT_FACTOR: usize = 4;
/// At the default PUT budget, this leaves about one commit per second.
const MAX_SLOWDOWN_FACTOR: f64 = 100.0;

/// An undecided slot.
struct BusySlot {
    /// Numbers the slots of all lanes in the order in which they were taken.
    number: u64,
    /// The heartbeats that have seen it.
    heartbeat_count: u32,
    /// The later slots that have been decided.
    overtaking_count: usize,
    /// The large records that it may be the only slot of. Their upload can take longer than any number of small ones.
    large_sequences: Vec<Sequence>,
    is_skipped: CancellationToken,
}

#[derive(Default)]
struct Lane {
    floor: u64,
    /// One more than the highest sequence in each slot from `floor` up to the last commit.
    sequence_ends: VecDeque<Sequence>,
    /// The slots after the last commit that it has skipped.
    skipped_count: u64,
    busy_slot: Option<BusySlot>,
}

impl Lane {
    fn get_end(&self) -> u64 {
        self.floor + self.sequence_ends.len() as u64
    }

    fn get_next_slot(&self) -> u64 {
        self.get_end() + self.skipped_count
    }
}

pub(super) struct TakenSlot {
    pub id: SlotId,
    /// The slots directly before it that its lane has skipped.
    pub skipped_count: u64,
    /// Cancelled once the lane has continued without it.
    pub is_skipped: CancellationToken,
}

/// Whether the lanes may skip slots, which only those of the main bucket ever do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Skipping {
    /// A recoverer may not know of skipped slots.
    Unsupported,
    /// It needs only a commit with `is_degraded`.
    Supported,
    Allowed,
}

pub(super) struct Lanes {
    first_lane: usize,
    /// The lanes that may be in flight, not counting stuck ones.
    working_count: usize,
    lanes: Vec<Lane>,
    /// The lanes below this index are in the descriptor.
    published_count: usize,
    free_lanes: VecDeque<usize>,
    /// Lanes are added up to this count. It rises only when a slot is decided, so an outage adds few.
    max_lane_count: usize,
    taken_slot_count: u64,
    pub skipping: Skipping,
}

impl Lanes {
    pub fn new(first_lane: usize, lane_count: usize) -> Self {
        Self {
            first_lane,
            working_count: lane_count,
            lanes: (0..lane_count).map(|_| Lane::default()).collect(),
            published_count: lane_count,
            free_lanes: (0..lane_count).collect(),
            max_lane_count: lane_count,
            taken_slot_count: 0,
            skipping: Skipping::Unsupported,
        }
    }

    /// Large records leave a quarter of the lanes to small ones.
    pub fn has_free_lane(&self, is_large: bool) -> bool {
        let reserved_count = if is_large { self.working_count / 4 } else { 0 };
        self.free_lanes.len() > reserved_count
            || self.skipping == Skipping::Allowed
                && self.free_lanes.len() + self.iter_skippable_slots().count() > reserved_count
    }

    /// Iterates over the lanes whose slot has been overtaken by so many others that its part of the store seems silent.
    fn iter_skippable_slots(&self) -> impl Iterator<Item = (usize, &BusySlot)> {
        self.lanes.iter().enumerate().filter_map(|(index, lane)| Some((index, self.get_skippable_slot(lane)?)))
    }

    /// Rule `LimitSkippedSlots`.
    fn get_skippable_slot<'a>(&self, lane: &'a Lane) -> Option<&'a BusySlot> {
        lane.busy_slot.as_ref().filter(|slot| {
            self.skipping != Skipping::Unsupported
                && lane.skipped_count < MAX_SKIPPED_SLOT_COUNT
                && slot.overtaking_count >= self.working_count.div_ceil(2)
                && slot.large_sequences.is_empty()
        })
    }

    /// Returns whether the lanes would soon run out without skipping, or have skipped a slot that no commit lists yet. Rule
    /// `StayDegradedWhileSkipping`.
    pub fn needs_skipping(&self) -> bool {
        let quarter = self.working_count.div_ceil(4);
        self.free_lanes.len() <= quarter && self.iter_skippable_slots().count() >= quarter
            || self.lanes.iter().any(|lane| lane.skipped_count > 0)
    }

    /// Makes the slots skippable whose large records have all become durable elsewhere.
    pub fn retain_large_records(&mut self, is_pending: impl Fn(Sequence) -> bool) {
        for slot in self.lanes.iter_mut().filter_map(|lane| lane.busy_slot.as_mut()) {
            slot.large_sequences.retain(|sequence| is_pending(*sequence));
        }
    }

    /// The lane stays busy until [`Self::complete_slot`], or until a later call finds no free lane and skips the oldest
    /// slot. Rules `RetryUndecidedSlot` and `SkipOnlyWhileDegraded`: [`Self::has_free_lane`] must have returned true.
    pub fn take_slot(&mut self, large_sequences: Vec<Sequence>) -> TakenSlot {
        let find_oldest = |lanes: &Self| Some(lanes.iter_skippable_slots().min_by_key(|(_, slot)| slot.number)?.0);
        let index = self.free_lanes.pop_front().or_else(|| find_oldest(self)).expect("has_free_lane found a lane");
        let (lane, number, is_skipped) = (&mut self.lanes[index], self.taken_slot_count, CancellationToken::new());
        self.taken_slot_count += 1;
        let slot = BusySlot {
            number,
            heartbeat_count: 0,
            overtaking_count: 0,
            large_sequences,
            is_skipped: is_skipped.clone(),
        };
        if let Some(skipped) = lane.busy_slot.replace(slot) {
            skipped.is_skipped.cancel();
            lane.skipped_count += 1;
        }
        let id = SlotId { lane: self.first_lane + index, slot: lane.get_next_slot() };
        TakenSlot { id, skipped_count: lane.skipped_count, is_skipped }
    }

    /// Notes that this host owns `slot`, whose records are all before `sequence_end`. Returns false if the slot has been
    /// skipped. Rule `IgnoreSkippedCommits`.
    pub fn complete_slot(&mut self, slot: SlotId, sequence_end: Sequence) -> bool {
        let index = slot.lane - self.first_lane;
        let lane = &mut self.lanes[index];
        let is_current = slot.slot == lane.get_next_slot();
        let Some(completed) = lane.busy_slot.take_if(|_| is_current) else { return false };
        lane.sequence_ends.extend((0..std::mem::take(&mut lane.skipped_count)).map(|_| 0).chain([sequence_end]));
        for slot in self.lanes.iter_mut().filter_map(|lane| lane.busy_slot.as_mut()) {
            slot.overtaking_count += usize::from(slot.number < completed.number);
        }
        self.free_lanes.push_back(index);
        self.max_lane_count = (self.lanes.len() + self.working_count).min(LANES_PER_RANGE);
        true
    }

    /// Returns the slot that the first lane is writing, or will write next.
    pub fn get_first_lane_slot(&self) -> u64 {
        self.lanes[0].get_next_slot()
    }

    /// Iterates over the slot below which each lane is known to have records.
    pub fn iter_ends(&self) -> impl Iterator<Item = u64> {
        self.lanes.iter().map(Lane::get_end)
    }

    /// Raises each lane's floor over the slots whose records are all before `oldest_needed`, and returns the floors.
    pub fn raise_floors(&mut self, oldest_needed: Sequence) -> Vec<u64> {
        let raise_floor = |lane: &mut Lane| {
            while lane.sequence_ends.pop_front_if(|end| *end <= oldest_needed).is_some() {
                lane.floor += 1;
            }
            lane.floor
        };
        self.lanes.iter_mut().map(raise_floor).collect()
    }

    /// Adds a lane for each one that is stuck, and cannot skip its slot. Call it before [`Self::raise_floors`] for each heartbeat.
    pub fn replace_stuck_lanes(&mut self) {
        let mut busy_count = 0;
        for slot in self.lanes.iter_mut().filter_map(|lane| lane.busy_slot.as_mut()) {
            slot.heartbeat_count += 1;
            busy_count += 1;
        }
        let suspected_count = (SUSPECTED_SLOT_FACTOR * self.count_stuck_lanes()).min(busy_count);
        let lane_count = (self.working_count + suspected_count).min(self.max_lane_count);
        if lane_count > self.lanes.len() {
            self.lanes.resize_with(lane_count, Lane::default);
        }
    }

    fn count_stuck_lanes(&self) -> usize {
        let is_stuck = |lane: &&Lane| {
            lane.busy_slot.as_ref().is_some_and(|slot| slot.heartbeat_count >= STUCK_HEARTBEAT_COUNT)
                && self.get_skippable_slot(lane).is_none()
        };
        self.lanes.iter().filter(is_stuck).count()
    }

    /// Returns the factor, at least 1, by which commits should become fewer and larger. Without skipping, each risks a lane
    /// while a part of the store is silent, so at the full rate `LANES_PER_RANGE` would last only seconds.
    pub fn get_slowdown_factor(&self) -> f64 {
        let remaining_fraction = 1.0 - self.count_stuck_lanes() as f64 / LANES_PER_RANGE as f64;
        remaining_fraction.powi(-3).min(MAX_SLOWDOWN_FACTOR)
    }

    /// Notes that the descriptor has `lane_count` lanes. A takeover seals no others, so only those may get slots.
    pub fn record_heartbeat(&mut self, lane_count: usize) {
        self.free_lanes.extend(std::mem::replace(&mut self.published_count, lane_count)..lane_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raises_floors_only_over_checkpointed_slots() {
        let mut lanes = Lanes::new(256, 3);
        let [first, second] = [(); 2].map(|()| lanes.take_slot(Vec::new()).id);
        lanes.complete_slot(second, 2);
        lanes.complete_slot(first, 1);
        assert_eq!([0, 1, 2].map(|sequence| lanes.raise_floors(sequence)), [[0, 0, 0], [1, 0, 0], [1, 1, 0]]);
        assert_eq!(
            [(); 3].map(|()| lanes.take_slot(Vec::new()).id).map(|id| (id.lane, id.slot)),
            [(258, 0), (257, 1), (256, 1)]
        );
    }

    #[test]
    fn replaces_a_stuck_lane_only_while_others_work_and_uses_it_once_it_is_published() {
        let mut lanes = Lanes::new(0, 2);
        let [_stuck, other] = [(); 2].map(|()| lanes.take_slot(Vec::new()).id);
        (0..3).for_each(|_| lanes.replace_stuck_lanes());
        assert_eq!(lanes.raise_floors(0).len(), 2);
        lanes.complete_slot(other, 1);
        lanes.take_slot(Vec::new());
        lanes.replace_stuck_lanes();
        // The younger undecided slot counts as stuck too.
        assert_eq!((lanes.raise_floors(0).len(), lanes.has_free_lane(false)), (4, false));
        lanes.record_heartbeat(3);
        assert_eq!((lanes.take_slot(Vec::new()).id.lane, lanes.has_free_lane(false)), (2, false));
        (0..3).for_each(|_| lanes.replace_stuck_lanes());
        assert_eq!(lanes.raise_floors(0).len(), 4);
    }

    #[test]
    fn skips_a_limited_number_of_overtaken_slots_and_ignores_their_completion() {
        let mut lanes = Lanes::new(0, 2);
        lanes.skipping = Skipping::Supported;
        let [mut stuck, mut other] = [(); 2].map(|()| lanes.take_slot(Vec::new()));
        assert!(!lanes.needs_skipping());
        for skipped_count in 1..=MAX_SKIPPED_SLOT_COUNT + 1 {
            assert!(lanes.complete_slot(other.id, 1));
            other = lanes.take_slot(Vec::new());
            assert!(lanes.complete_slot(other.id, 1));
            other = lanes.take_slot(Vec::new());
            lanes.skipping = Skipping::Supported;
            assert!(lanes.needs_skipping() && !lanes.has_free_lane(false));
            lanes.skipping = Skipping::Allowed;
            assert_eq!(lanes.has_free_lane(false), skipped_count <= MAX_SKIPPED_SLOT_COUNT);
            if skipped_count <= MAX_SKIPPED_SLOT_COUNT {
                let skipped = std::mem::replace(&mut stuck, lanes.take_slot(Vec::new()));
                assert_eq!((stuck.id.lane, stuck.id.slot, stuck.skipped_count), (0, skipped_count, skipped_count));
                assert!(skipped.is_skipped.is_cancelled() && !lanes.complete_slot(skipped.id, 1));
            }
            assert!(lanes.needs_skipping());
            assert_eq!(lanes.iter_ends().next(), Some(0));
        }
        assert!(lanes.complete_slot(stuck.id, 2));
        assert_eq!([1, 2].map(|sequence| lanes.raise_floors(sequence)[0]), [stuck.id.slot, stuck.id.slot + 1]);
    }

    #[test]
    fn skips_a_large_record_only_once_it_is_durable() {
        let mut lanes = Lanes::new(0, 2);
        lanes.skipping = Skipping::Allowed;
        let [_large, other] = [vec![7], Vec::new()].map(|sequences| lanes.take_slot(sequences));
        lanes.complete_slot(other.id, 1);
        lanes.take_slot(Vec::new());
        for is_pending in [true, false] {
            lanes.retain_large_records(|_| is_pending);
            assert_eq!(lanes.has_free_lane(false), !is_pending);
        }
    }
}
