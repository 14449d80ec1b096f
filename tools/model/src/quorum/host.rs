//! The host's commits, checkpoints and truncation.

use super::state::{ALL_ZONES, GroupState, LogState, MAIN_BUCKET, RECORD_COUNT, Request, Slot, State};
use super::{QuorumModel, Rule};

/// A step on one lane.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LaneStep {
    /// Any record may go to any lane, which covers every order of buckets and every timeout.
    Send {
        record: u8,
    },
    Put {
        is_answered: bool,
    },
    /// The PUT succeeds in `zone`, which is not the lane's.
    MisroutePut {
        zone: usize,
    },
    Count,
    RaiseFloor,
    Delete {
        slot: u8,
    },
    /// Deletes a record or a seal, because the host's descriptor lacks the lane.
    Sweep {
        slot: u8,
    },
}

impl QuorumModel {
    pub(super) fn apply_lane_step(&self, state: &mut State, lane_index: usize, step: LaneStep) -> Option<()> {
        let ends = self.get_ends(state);
        let (lane, bucket) = (&mut state.lanes[lane_index], self.lane_buckets[lane_index]);
        match (step, lane.request) {
            (LaneStep::Send { record }, Request::Idle) if lane.next_slot < self.commits_per_lane => {
                (state.acknowledged_records & 1 << record == 0).then_some(())?;
                if bucket != MAIN_BUCKET && self.has_group_changes {
                    let is_early =
                        state.group_state == GroupState::Proposed && !self.has_rule(Rule::UseOnlyPublishedGroups);
                    (state.group_state == GroupState::Published || is_early).then_some(())?;
                    (!state.is_publication_unanswered).then_some(())?;
                    state.group_records |= 1 << record;
                }
                if self.has_silent_zone && state.witnessed_ends[usize::from(record)].is_none() {
                    state.witnessed_ends[usize::from(record)] = Some(ends);
                    state.history.predecessors[usize::from(record)] = state.acknowledged_records;
                }
                lane.request = Request::Undecided(record);
            }
            (LaneStep::MisroutePut { zone }, Request::Undecided(record)) if zone != bucket => {
                (lane.foreign_seals[zone] & 1 << lane.next_slot == 0).then_some(())?;
                lane.misrouted_slots[zone] |= 1 << lane.next_slot;
                state.misrouted_records[zone] |= 1 << record;
                (lane.request, lane.next_slot) = (Request::Written(record), lane.next_slot + 1);
            }
            (LaneStep::Put { is_answered }, Request::Undecided(record)) => {
                let slot = &mut lane.slots[usize::from(lane.next_slot)];
                (*slot != Slot::Seal).then_some(())?;
                *slot = Slot::Record(record);
                if is_answered {
                    (lane.request, lane.next_slot) = (Request::Written(record), lane.next_slot + 1);
                    state.has_valid_lease |= !self.has_rule(Rule::RenewLeaseOnlyByHeartbeat);
                }
            }
            (LaneStep::Count, Request::Written(record)) => {
                lane.request = Request::Idle;
                let is_valid = if self.uses_lease {
                    state.has_valid_lease
                } else if self.has_rule(Rule::ReadDescriptorWithoutLease) {
                    state.log_state == LogState::Active
                } else {
                    state.unmarked_zones & 1 << bucket == 0
                };
                (is_valid || bucket == MAIN_BUCKET || !self.has_rule(Rule::ValidateZonalWrite)).then_some(())?;
                let confirmations = &mut state.confirmations[usize::from(record)];
                let is_miscounted = *confirmations != 0 && !self.has_rule(Rule::CountDistinctBuckets);
                *confirmations |= if is_miscounted { ALL_ZONES } else { 1 << bucket };
                self.acknowledge_records(state);
            }
            (LaneStep::RaiseFloor, _) if lane.floor < lane.next_slot => {
                let Slot::Record(record) = lane.slots[usize::from(lane.floor)] else { return None };
                let may_swap =
                    state.log_state == LogState::Active || !self.has_rule(Rule::RaiseZonalFloorsOnlyWhileActive);
                (may_swap && state.published_records & !state.released_records & 1 << record != 0).then_some(())?;
                lane.floor += 1;
            }
            (LaneStep::Delete { slot }, _) if slot < lane.floor || state.log_state == LogState::Recovered => {
                let slot = &mut lane.slots[usize::from(slot)];
                (*slot != Slot::Seal || !self.has_rule(Rule::KeepZonalSeals)).then_some(())?;
                *slot = Slot::Empty;
            }
            (LaneStep::Sweep { slot }, _) if bucket != MAIN_BUCKET => {
                let is_early = state.is_publication_unanswered && !self.has_rule(Rule::SweepOnlyDroppedGroups);
                (state.group_state == GroupState::Dropped || is_early).then_some(())?;
                lane.slots[usize::from(slot)] = Slot::Empty;
            }
            _ => return None,
        }
        Some(())
    }

    pub(super) fn acknowledge_records(&self, state: &mut State) {
        let (mut durable_records, mut stored_records) = (0, 0);
        for record in 0..RECORD_COUNT {
            let confirmations = state.confirmations[record];
            let is_durable = (confirmations & ALL_ZONES).count_ones() >= 2
                || confirmations & 1 << MAIN_BUCKET != 0
                || state.acknowledged_records & 1 << record != 0;
            durable_records |= u8::from(is_durable) << record;
            stored_records |= u8::from(is_durable || confirmations != 0) << record;
            let accepted = if self.has_rule(Rule::RequireDurableAncestors) { durable_records } else { stored_records };
            if is_durable && self.get_chain(record) & !accepted == 0 {
                state.acknowledged_records |= 1 << record;
                state.confirmations[record] = 0;
            }
        }
    }
}
