//! The steps of a recoverer. A bucket that is down is one on whose lanes it takes no step.

use super::state::{
    ALL_ZONES, BucketMask, FAULTY_ZONE, GroupState, LogState, MAIN_BUCKET, RECORD_COUNT, Recoverer, SILENT_ZONE,
    Sealing, Slot, State, ZONE_COUNT,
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
    /// Copies the seal of `lane` to the bucket of another zone.
    CopySeal {
        lane: usize,
        zone: usize,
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
        let is_answering = |lane: &usize| !self.has_silent_zone || self.lane_buckets[*lane] != SILENT_ZONE;
        let lane_steps =
            (0..self.lane_buckets.len()).filter(is_answering).flat_map(|lane| [Seal { lane }, Read { lane }]);
        let misrouted_lanes = 0..if self.has_misrouting { self.lane_buckets.len() } else { 0 };
        lane_steps
            .chain(misrouted_lanes.flat_map(|lane| (0..ZONE_COUNT).map(move |zone| CopySeal { lane, zone })))
            .chain((0..ZONE_COUNT).map(|zone| CheckMarker { zone }))
            .chain((0..RECORD_COUNT).map(|record| Release { record }))
            .chain([Begin, WaitForLease, CopyRecords, Finish])
    }

    /// Returns the buckets all of whose lanes satisfy `predicate`.
    fn select_buckets(&self, predicate: impl Fn(usize) -> bool) -> BucketMask {
        let excluded = self.lane_buckets.iter().enumerate().filter(|(lane, _)| !predicate(*lane));
        excluded.fold(ALL_ZONES | 1 << MAIN_BUCKET, |buckets, (_, bucket)| buckets & !(1 << bucket))
    }

    /// Returns the buckets whose seals are not below the ends in the commit objects that were read.
    fn select_complete_buckets(&self, state: &State, sealing: &Sealing) -> BucketMask {
        let is_witness =
            |record: &usize| sealing.found_records & 1 << record != 0 && self.has_rule(Rule::CheckWitnessedEnds);
        self.select_buckets(|lane| {
            let mut witnessed_ends =
                (0..RECORD_COUNT).filter(is_witness).filter_map(|record| state.witnessed_ends[record]);
            witnessed_ends.all(|ends| sealing.seals[lane].unwrap_or(0) >= ends[lane])
        })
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
                if self.has_silent_zone {
                    self.record_undetectable_losses(state, found_records);
                }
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
        let has_foreign_seals = self
            .lane_buckets
            .iter()
            .zip(&state.lanes)
            .all(|(bucket, lane)| (0..ZONE_COUNT).all(|zone| zone == *bucket || lane.foreign_seals[zone] != 0));
        let is_fenced = read_buckets & ALL_ZONES == ALL_ZONES
            && (!self.has_misrouting || has_foreign_seals || !self.has_rule(Rule::SealLanesInEveryStore));
        let is_lease_irrelevant = sealing.has_waited || is_fenced || !self.has_rule(Rule::WaitForHeartbeatLease);
        match step {
            RecoveryStep::Seal { lane } if sealing.seals[lane].is_none() => {
                let end = if self.has_rule(Rule::CheckPublishedEnds) { state.lanes[lane].published_end } else { 0 };
                let slots = &mut state.lanes[lane].slots;
                let last_record =
                    (0..self.commits_per_lane).rfind(|slot| matches!(slots[usize::from(*slot)], Slot::Record(_)));
                let seal = last_record.map_or(0, |slot| slot + 1).max(sealing.floors[lane]).max(end);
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
                if !self.has_gradual_loss || self.lane_buckets[lane] != FAULTY_ZONE {
                    (sealing.floors[lane], sealing.seals[lane]) = (0, Some(0));
                }
            }
            RecoveryStep::CopySeal { lane, zone } if zone != self.lane_buckets[lane] => {
                let lane = &mut state.lanes[lane];
                let seal = lane.slots.iter().position(|slot| *slot == Slot::Seal)?;
                (lane.misrouted_slots[zone] & 1 << seal == 0).then_some(())?;
                lane.foreign_seals[zone] |= 1 << seal;
            }
            RecoveryStep::WaitForLease => (sealing.has_waited, state.has_valid_lease) = (true, false),
            RecoveryStep::CheckMarker { zone } if sealed_buckets & !state.unmarked_zones & 1 << zone != 0 => {
                (is_lease_irrelevant || !self.has_rule(Rule::CheckMarkersAfterLease)).then_some(())?;
                if self.has_gradual_loss && zone == FAULTY_ZONE && self.has_rule(Rule::CheckSealsAfterLease) {
                    let has_seal = |lane: usize| {
                        sealing.seals[lane].is_some_and(|slot| state.lanes[lane].slots[usize::from(slot)] == Slot::Seal)
                    };
                    (self.select_buckets(has_seal) & 1 << zone != 0).then_some(())?;
                }
                if self.has_rule(Rule::ReadMisroutedSlots) {
                    sealing.found_records |= state.misrouted_records[zone];
                }
                sealing.marked_zones |= 1 << zone;
            }
            RecoveryStep::CopyRecords if is_lease_irrelevant => {
                let marked_zones = if self.has_rule(Rule::CheckMarkers) { sealing.marked_zones } else { ALL_ZONES };
                let counted_zones = read_buckets & marked_zones & self.select_complete_buckets(state, &sealing);
                let answering_zones = match self {
                    Self { has_misrouting: true, .. } => ALL_ZONES,
                    Self { has_gradual_loss: true, has_silent_zone: false, .. } => ALL_ZONES & !(1 << FAULTY_ZONE),
                    _ => 0,
                };
                (answering_zones & !counted_zones == 0 || !self.has_rule(Rule::ReadEveryAnsweringStore))
                    .then_some(())?;
                let required_zone_count = match state.group_state {
                    GroupState::Published if self.has_rule(Rule::SealZonalQuorum) => 2,
                    GroupState::Published => 1,
                    GroupState::Proposed | GroupState::Dropped => 0,
                };
                let has_main_bucket = read_buckets & 1 << MAIN_BUCKET != 0 || !self.has_rule(Rule::SealMainBucket);
                return (has_main_bucket && counted_zones.count_ones() >= required_zone_count)
                    .then_some(Recoverer::Releasing(sealing.found_records));
            }
            _ => return None,
        }
        Some(Recoverer::Sealing(sealing))
    }
}
