//! The steps of a recoverer. A bucket that is down is one on whose lanes it takes no step.

use super::state::{
    ALL_ZONES, BucketMask, GroupState, LogState, MAIN_BUCKET, RECORD_COUNT, Recoverer, Sealing, Slot, State, ZONE_COUNT,
};
use super::{QuorumModel, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryStep {
    Begin,
    Seal {
        lane: usize,
    },
    Read {
        lane: usize,
    },
    WaitForLease,
    CheckMarker {
        zone: usize,
    },
    CopyRecords,
    /// Swaps the head of the disk that `record` belongs to.
    Release {
        record: usize,
    },
    Finish,
}

impl QuorumModel {
    pub(super) fn list_recovery_steps(&self) -> impl Iterator<Item = RecoveryStep> {
        use RecoveryStep::*;
        let lane_steps = (0..self.lane_buckets.len()).flat_map(|lane| [Seal { lane }, Read { lane }]);
        lane_steps
            .chain((0..ZONE_COUNT).map(|zone| CheckMarker { zone }))
            .chain((0..RECORD_COUNT).map(|record| Release { record }))
            .chain([Begin, WaitForLease, CopyRecords, Finish])
    }

    /// Returns the buckets all of whose lanes satisfy `predicate`.
    fn select_buckets(&self, predicate: impl Fn(usize) -> bool) -> BucketMask {
        let excluded = self.lane_buckets.iter().enumerate().filter(|(lane, _)| !predicate(*lane));
        excluded.fold(ALL_ZONES | 1 << MAIN_BUCKET, |buckets, (_, bucket)| buckets & !(1 << bucket))
    }

    pub(super) fn apply_recovery_step(
        &self,
        state: &mut State,
        recoverer: Recoverer,
        step: RecoveryStep,
    ) -> Option<Recoverer> {
        match (recoverer, step) {
            (Recoverer::Idle, RecoveryStep::Begin) if state.log_state != LogState::Recovered => {
                state.log_state = LogState::Sealing;
                let floors = state.lanes.map(|lane| lane.floor);
                return Some(Recoverer::Sealing(Sealing {
                    floors,
                    has_waited: !self.uses_lease,
                    ..Sealing::default()
                }));
            }
            (Recoverer::Sealing(sealing), _) => return self.apply_sealing_step(state, sealing, step),
            (Recoverer::Releasing(found_records), RecoveryStep::Release { record }) => {
                let held_records = self.get_disk_records(record) & !state.released_records;
                for chain in (0..RECORD_COUNT).map(|record| self.get_chain(record)) {
                    if chain & !(found_records | state.published_records) == 0 {
                        state.published_records |= chain & held_records;
                    }
                }
                state.released_records |= held_records;
            }
            (Recoverer::Releasing(_), RecoveryStep::Finish) if state.released_records == (1 << RECORD_COUNT) - 1 => {
                state.log_state = LogState::Recovered;
            }
            _ => return None,
        }
        Some(recoverer)
    }

    fn apply_sealing_step(&self, state: &mut State, mut sealing: Sealing, step: RecoveryStep) -> Option<Recoverer> {
        let sealed_buckets = self.select_buckets(|lane| sealing.seals[lane].is_some());
        let read_buckets = self.select_buckets(|lane| sealing.read_lanes & 1 << lane != 0);
        let is_lease_irrelevant =
            sealing.has_waited || read_buckets & ALL_ZONES == ALL_ZONES || !self.has_rule(Rule::WaitForHeartbeatLease);
        match step {
            RecoveryStep::Seal { lane } if sealing.seals[lane].is_none() => {
                let slots = &mut state.lanes[lane].slots;
                let seal = (sealing.floors[lane]..=self.commits_per_lane)
                    .find(|slot| !matches!(slots[usize::from(*slot)], Slot::Record(_)))?;
                slots[usize::from(seal)] = Slot::Seal;
                sealing.seals[lane] = Some(seal);
            }
            RecoveryStep::Read { lane } if sealing.read_lanes & 1 << lane == 0 => {
                for slot in sealing.floors[lane]..sealing.seals[lane]? {
                    match state.lanes[lane].slots[usize::from(slot)] {
                        Slot::Record(record) => sealing.found_records |= 1 << record,
                        _ if self.has_rule(Rule::RefuseMissingZonalSlot) => return None,
                        _ => {}
                    }
                }
                sealing.read_lanes |= 1 << lane;
                (sealing.floors[lane], sealing.seals[lane]) = (0, Some(0));
            }
            RecoveryStep::WaitForLease => (sealing.has_waited, state.has_valid_lease) = (true, false),
            RecoveryStep::CheckMarker { zone } if sealed_buckets & !state.unmarked_zones & 1 << zone != 0 => {
                (is_lease_irrelevant || !self.has_rule(Rule::CheckMarkersAfterLease)).then_some(())?;
                sealing.marked_zones |= 1 << zone;
            }
            RecoveryStep::CopyRecords if is_lease_irrelevant => {
                let marked_zones = if self.has_rule(Rule::CheckMarkers) { sealing.marked_zones } else { ALL_ZONES };
                let required_zone_count = match state.group_state {
                    GroupState::Published if self.has_rule(Rule::SealZonalQuorum) => 2,
                    GroupState::Published => 1,
                    GroupState::Proposed | GroupState::Dropped => 0,
                };
                let has_main_bucket = read_buckets & 1 << MAIN_BUCKET != 0 || !self.has_rule(Rule::SealMainBucket);
                return (has_main_bucket && (read_buckets & marked_zones).count_ones() >= required_zone_count)
                    .then_some(Recoverer::Releasing(sealing.found_records));
            }
            _ => return None,
        }
        Some(Recoverer::Sealing(sealing))
    }
}
