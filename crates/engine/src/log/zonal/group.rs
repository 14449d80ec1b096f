//! The host's side of one lane group, free of I/O.

use az::StrictAs;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{LOG_STORE_COUNT, LaneGroup, get_first_lane};

use crate::bucket::SlotId;
use crate::log::lanes::Lanes;
use crate::log::queue::Sequence;

/// The lanes in each member's range of lane numbers.
const LANE_COUNT: usize = 12;

/// Every log store is a member, and gets every slot of every lane.
pub(in crate::log) struct Group {
    pub number: u32,
    /// One more than the highest sequence that the group was given.
    pub sequence_end: Sequence,
    /// By store index, cancelled once the group no longer writes to the store. That is final, so an undecided slot stays
    /// its lane's last.
    pub exclusions: [CancellationToken; LOG_STORE_COUNT],
    /// By store index. The ranges are used in turn.
    lane_ranges: [Lanes; LOG_STORE_COUNT],
    last_range_index: usize,
}

impl Group {
    /// All members are excluded when `sealed` is cancelled.
    pub fn new(number: u32, sealed: &CancellationToken) -> Self {
        Self {
            number,
            sequence_end: 0,
            exclusions: std::array::from_fn(|_| sealed.child_token()),
            lane_ranges: std::array::from_fn(|index| Lanes::new(get_first_lane(number, index), LANE_COUNT)),
            last_range_index: LOG_STORE_COUNT - 1,
        }
    }

    pub fn has_free_lane(&self, is_large: bool) -> bool {
        self.lane_ranges.iter().any(|lanes| lanes.has_free_lane(is_large))
    }

    pub fn record_batch(&mut self, sequence_end: Sequence) {
        self.sequence_end = self.sequence_end.max(sequence_end);
    }

    /// Returns the next slot of a free lane, with the index of the lane's range.
    pub fn take_slot(&mut self) -> (usize, SlotId) {
        self.last_range_index = (1..=LOG_STORE_COUNT)
            .map(|offset| (self.last_range_index + offset) % LOG_STORE_COUNT)
            .find(|index| self.lane_ranges[*index].has_free_lane(false))
            .expect("has_free_lane found a free lane");
        (self.last_range_index, self.lane_ranges[self.last_range_index].take_slot(Vec::new()).id)
    }

    /// Notes that every member has `slot`.
    pub fn complete_slot(&mut self, range_index: usize, slot: SlotId, sequence_end: Sequence) {
        self.lane_ranges[range_index].complete_slot(slot, sequence_end);
    }

    /// Returns the slot below which each lane is known to have records. Rules `CheckPublishedEnds` and
    /// `CheckWitnessedEnds`: a store that later lacks one of them has lost it.
    pub fn list_ends(&self) -> Vec<u64> {
        self.lane_ranges.iter().flat_map(Lanes::iter_ends).collect()
    }

    /// Raises each lane's floor over the slots whose records are all before `oldest_needed`.
    pub fn raise_floors(&mut self, oldest_needed: Sequence) -> LaneGroup {
        LaneGroup {
            number: self.number,
            members: (0..LOG_STORE_COUNT).map(|index| index.strict_as()).collect(),
            floors: self.lane_ranges.iter_mut().flat_map(|lanes| lanes.raise_floors(oldest_needed)).collect(),
            ends: self.list_ends(),
            is_mirrored: true,
        }
    }
}
