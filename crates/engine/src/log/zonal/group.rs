//! The host's side of one lane group, free of I/O.

use std::time::Duration;

use az::StrictAs;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{LaneGroup, WRITE_QUORUM, get_first_lane};

use crate::log::lanes::Lanes;
use crate::log::queue::Sequence;

/// The commit objects that may be in flight to one log store.
const LANE_COUNT: usize = 12;
const INITIAL_LATENCY: Duration = Duration::from_millis(8);
/// A latency counts as at most this multiple of the mean, so that one slow request does not demote a store for long.
const MAX_LATENCY_RATIO: u32 = 3;

/// The lanes of one log store.
pub(in crate::log) struct Member {
    pub store_index: usize,
    /// Cancelled once the group no longer writes to the store. That is final, so an undecided slot stays its lane's last.
    pub excluded: CancellationToken,
    /// Whether the latest check of its marker failed, so that its records may be gone.
    pub is_lost: bool,
    pub mean_latency: Duration,
    /// The writes in flight that have outlasted their hedge delay.
    pub overdue_count: usize,
    pub lanes: Lanes,
}

impl Member {
    pub fn record_latency(&mut self, latency: Duration) {
        let max_latency = self.mean_latency.max(INITIAL_LATENCY) * MAX_LATENCY_RATIO;
        self.mean_latency = (self.mean_latency * 7 + latency.min(max_latency)) / 8;
    }
}

pub(in crate::log) struct Group {
    pub number: u32,
    /// One more than the highest sequence that the group was given.
    pub sequence_end: Sequence,
    members: Vec<Member>,
}

impl Group {
    /// All members are excluded when `sealed` is cancelled.
    pub fn new(number: u32, store_indices: impl Iterator<Item = usize>, sealed: &CancellationToken) -> Self {
        let create_member = |store_index| Member {
            store_index,
            excluded: sealed.child_token(),
            is_lost: false,
            mean_latency: INITIAL_LATENCY,
            overdue_count: 0,
            lanes: Lanes::new(get_first_lane(number, store_index), LANE_COUNT),
        };
        Self { number, sequence_end: 0, members: store_indices.map(create_member).collect() }
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub fn has_lost_member(&self) -> bool {
        self.members.iter().any(|member| member.is_lost)
    }

    pub fn list_stores(&self) -> Vec<usize> {
        self.members.iter().map(|member| member.store_index).collect()
    }

    pub fn iter_usable_members(&mut self) -> impl Iterator<Item = &mut Member> {
        self.members.iter_mut().filter(|member| !member.excluded.is_cancelled())
    }

    pub fn list_usable_stores(&mut self) -> Vec<usize> {
        self.iter_usable_members().map(|member| member.store_index).collect()
    }

    pub fn get_member(&mut self, store_index: usize) -> &mut Member {
        self.members.iter_mut().find(|member| member.store_index == store_index).expect("the store is a member")
    }

    pub fn has_free_quorum(&mut self, is_large: bool) -> bool {
        self.iter_usable_members().filter(|member| member.lanes.has_free_lane(is_large)).count() >= WRITE_QUORUM
    }

    pub fn record_batch(&mut self, sequence_end: Sequence) {
        self.sequence_end = self.sequence_end.max(sequence_end);
    }

    /// Returns the fastest member that has a free lane. Rule `CountDistinctBuckets`: it is none of `used_stores`.
    pub fn choose_member(&mut self, used_stores: &[usize]) -> Option<&mut Member> {
        self.iter_usable_members()
            .filter(|member| member.lanes.has_free_lane(false) && !used_stores.contains(&member.store_index))
            .min_by_key(|member| (member.overdue_count, member.mean_latency))
    }

    /// Returns the slot below which each lane is known to have records. Rules `CheckPublishedEnds` and
    /// `CheckWitnessedEnds`: a store that later lacks one of them has lost it.
    pub fn list_ends(&self) -> Vec<u64> {
        self.members.iter().flat_map(|member| member.lanes.iter_ends()).collect()
    }

    /// Raises each lane's floor over the slots whose records are all before `oldest_needed`.
    pub fn raise_floors(&mut self, oldest_needed: Sequence) -> LaneGroup {
        LaneGroup {
            number: self.number,
            members: self.members.iter().map(|member| member.store_index.strict_as()).collect(),
            floors: self.members.iter_mut().flat_map(|member| member.lanes.raise_floors(oldest_needed)).collect(),
            ends: self.list_ends(),
        }
    }
}
