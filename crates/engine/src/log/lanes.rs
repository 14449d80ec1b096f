//! The lanes of a log in one bucket, free of I/O.

use std::collections::VecDeque;

use wakedisk_format::LANES_PER_RANGE;

use super::queue::Sequence;
use crate::bucket::SlotId;

/// A slot that is still undecided at this many heartbeats, while others are decided, is stuck in a part of the store.
const STUCK_HEARTBEAT_COUNT: u32 = 2;
/// For each stuck slot, up to this many undecided ones count as stuck: the younger ones take two heartbeats to show it.
const SUSPECTED_SLOT_FACTOR: usize = 4;
/// At the default PUT budget, this leaves about one commit per second.
const MAX_SLOWDOWN_FACTOR: f64 = 100.0;

#[derive(Default)]
struct Lane {
    floor: u64,
    /// One more than the highest sequence in each slot from `floor` on.
    sequence_ends: VecDeque<Sequence>,
    /// While a slot is undecided, the heartbeats that have seen it so.
    busy_heartbeat_count: Option<u32>,
}

impl Lane {
    fn get_end(&self) -> u64 {
        self.floor + self.sequence_ends.len() as u64
    }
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
        }
    }

    /// Large records leave a quarter of the lanes to small ones.
    pub fn has_free_lane(&self, is_large: bool) -> bool {
        self.free_lanes.len() > if is_large { self.working_count / 4 } else { 0 }
    }

    /// The lane stays busy until [`Self::complete_slot`], so it never skips a slot.
    pub fn take_slot(&mut self) -> SlotId {
        let index = self.free_lanes.pop_front().expect("has_free_lane found a free lane");
        self.lanes[index].busy_heartbeat_count = Some(0);
        SlotId { lane: self.first_lane + index, slot: self.lanes[index].get_end() }
    }

    /// Notes that this host owns `slot`, whose records are all before `sequence_end`.
    pub fn complete_slot(&mut self, slot: SlotId, sequence_end: Sequence) {
        let index = slot.lane - self.first_lane;
        self.lanes[index].sequence_ends.push_back(sequence_end);
        self.lanes[index].busy_heartbeat_count = None;
        self.free_lanes.push_back(index);
        self.max_lane_count = (self.lanes.len() + self.working_count).min(LANES_PER_RANGE);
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

    /// Adds a lane for each one that is stuck. Call it before [`Self::raise_floors`] for each heartbeat.
    pub fn replace_stuck_lanes(&mut self) {
        let mut busy_count = 0;
        for heartbeat_count in self.lanes.iter_mut().filter_map(|lane| lane.busy_heartbeat_count.as_mut()) {
            *heartbeat_count += 1;
            busy_count += 1;
        }
        let suspected_count = (SUSPECTED_SLOT_FACTOR * self.count_stuck_lanes()).min(busy_count);
        let lane_count = (self.working_count + suspected_count).min(self.max_lane_count);
        if lane_count > self.lanes.len() {
            self.lanes.resize_with(lane_count, Lane::default);
        }
    }

    fn count_stuck_lanes(&self) -> usize {
        self.lanes.iter().filter(|lane| lane.busy_heartbeat_count >= Some(STUCK_HEARTBEAT_COUNT)).count()
    }

    /// Returns the factor, at least 1, by which commits should become fewer and larger. Each one risks a lane while a
    /// part of the store is silent, so at the full rate `LANES_PER_RANGE` would last only seconds.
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
        let [first, second] = [(); 2].map(|()| lanes.take_slot());
        lanes.complete_slot(second, 2);
        lanes.complete_slot(first, 1);
        assert_eq!([0, 1, 2].map(|sequence| lanes.raise_floors(sequence)), [[0, 0, 0], [1, 0, 0], [1, 1, 0]]);
        assert_eq!([(); 3].map(|()| lanes.take_slot()).map(|id| (id.lane, id.slot)), [(258, 0), (257, 1), (256, 1)]);
    }

    #[test]
    fn replaces_a_stuck_lane_only_while_others_work_and_uses_it_once_it_is_published() {
        let mut lanes = Lanes::new(0, 2);
        let [_stuck, other] = [(); 2].map(|()| lanes.take_slot());
        (0..3).for_each(|_| lanes.replace_stuck_lanes());
        assert_eq!(lanes.raise_floors(0).len(), 2);
        lanes.complete_slot(other, 1);
        lanes.take_slot();
        lanes.replace_stuck_lanes();
        // The younger undecided slot counts as stuck too.
        assert_eq!((lanes.raise_floors(0).len(), lanes.has_free_lane(false)), (4, false));
        lanes.record_heartbeat(3);
        assert_eq!((lanes.take_slot().lane, lanes.has_free_lane(false)), (2, false));
        (0..3).for_each(|_| lanes.replace_stuck_lanes());
        assert_eq!(lanes.raise_floors(0).len(), 4);
    }
}
