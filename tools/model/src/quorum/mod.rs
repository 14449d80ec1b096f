//! A log whose records go to two of three zonal buckets or to the main bucket, which also holds heads and descriptor.
//!
//! Re-attachment and empty flushes depend only on the main bucket, and are in [`crate::takeover`].

mod host;
mod loss;
mod recovery;
mod rule;
mod state;

use stateright::{Model, Property};

pub use self::host::LaneStep;
pub use self::loss::LossStep;
pub use self::recovery::RecoveryStep;
pub use self::rule::Rule;
use self::state::{GroupState, LogState, RECORD_COUNT, RecordMask, ZONE_COUNT};
pub use self::state::{MAIN_BUCKET, State};

/// This covers fencing too: a flush that was issued after the release is not in the released head. Only
/// [`QuorumModel::has_silent_zone`] has exceptions.
pub const RELEASED_HEADS_HAVE_EVERY_FLUSH: &str = "a released head includes every flush that is ever acknowledged";

/// The bounds of one scenario. There are two records.
#[derive(Clone, Copy, Debug)]
pub struct QuorumModel {
    /// The bucket of each of at most four lanes.
    pub lane_buckets: &'static [usize],
    /// At most 2.
    pub commits_per_lane: u8,
    /// The records belong to two disks, instead of being consecutive generations of one.
    pub has_two_disks: bool,
    pub uses_lease: bool,
    /// One zonal bucket loses all its objects once, and then accepts requests again.
    pub has_erasure: bool,
    /// One zonal bucket loses any of its objects, one by one.
    pub has_gradual_loss: bool,
    /// With `has_gradual_loss`, that bucket can also return to any earlier content.
    pub has_old_content: bool,
    /// With `has_gradual_loss`, a second fault: an intact bucket does not answer the recoverer. A flush may then be
    /// lost if its copy was lost, it preceded the release, and neither a heartbeat nor a recovered record followed it.
    pub has_silent_zone: bool,
    /// Any PUT of the host may reach another zonal bucket than that of its lane.
    pub has_misrouting: bool,
    /// Enables checkpoints, floors and the deletion of slots.
    pub has_truncation: bool,
    /// Heartbeats add the zonal lanes to the descriptor, and drop them. Enables checkpoints, and with `has_truncation`
    /// the sweep of dropped lanes.
    pub has_group_changes: bool,
    /// At most 2.
    pub recoverer_count: usize,
    pub removed_rule: Option<Rule>,
}

/// A transition of [`QuorumModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lane {
        lane: usize,
        step: LaneStep,
    },
    Recovery {
        recoverer: usize,
        step: RecoveryStep,
    },
    Heartbeat,
    AdvanceGroup,
    /// The host gets the response to the heartbeat that published the group.
    AnswerPublication,
    Checkpoint {
        record: usize,
    },
    Erase {
        zone: usize,
    },
    Loss(LossStep),
    RewriteMarkers,
    /// The address of the erased bucket now reaches another bucket of the group.
    RerouteErasedZone,
}

impl QuorumModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `record` with its ancestors.
    fn get_chain(&self, record: usize) -> RecordMask {
        self.get_disk_records(record) & ((2 << record) - 1)
    }

    fn get_disk_records(&self, record: usize) -> RecordMask {
        if self.has_two_disks { 1 << record } else { (1 << RECORD_COUNT) - 1 }
    }
}

impl Model for QuorumModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let group_state = if self.has_group_changes { GroupState::Proposed } else { GroupState::Published };
        vec![State { has_valid_lease: self.uses_lease, group_state, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use LaneStep::*;
        let mut lane_steps = vec![Count, Put { is_answered: false }, Put { is_answered: true }];
        lane_steps.extend((0..).take(RECORD_COUNT).map(|record| Send { record }));
        if self.has_truncation {
            lane_steps.extend((0..=self.commits_per_lane).map(|slot| Delete { slot }).chain([RaiseFloor]));
        }
        if self.has_truncation && self.has_group_changes {
            lane_steps.extend((0..=self.commits_per_lane).map(|slot| Sweep { slot }));
            actions.push(Action::AnswerPublication);
        }
        if self.has_misrouting {
            lane_steps.extend((0..ZONE_COUNT).map(|zone| MisroutePut { zone }));
        }
        if self.has_gradual_loss {
            actions.extend(self.list_loss_steps().map(Action::Loss));
        }
        if self.has_truncation || self.has_group_changes {
            actions.extend((0..RECORD_COUNT).map(|record| Action::Checkpoint { record }));
        }
        for lane in 0..self.lane_buckets.len() {
            actions.extend(lane_steps.iter().map(|&step| Action::Lane { lane, step }));
        }
        for recoverer in 0..self.recoverer_count {
            actions.extend(self.list_recovery_steps().map(|step| Action::Recovery { recoverer, step }));
        }
        actions.extend((0..ZONE_COUNT).map(|zone| Action::Erase { zone }));
        actions.extend([Action::Heartbeat, Action::AdvanceGroup, Action::RewriteMarkers, Action::RerouteErasedZone]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Lane { lane, step } => self.apply_lane_step(&mut state, lane, step)?,
            Action::Recovery { recoverer, step } => {
                state.recoverers[recoverer] =
                    self.apply_recovery_step(&mut state, previous_state.recoverers[recoverer], step)?;
                state.recoverers[..self.recoverer_count].sort_unstable();
            }
            Action::Heartbeat if state.log_state == LogState::Active => {
                state.has_valid_lease = self.uses_lease;
                if self.has_silent_zone {
                    let ends = self.get_ends(&state);
                    state.lanes.iter_mut().zip(ends).for_each(|(lane, end)| lane.published_end = end);
                    state.history.announced_records = state.acknowledged_records;
                }
            }
            Action::Loss(step) => self.apply_loss_step(&mut state, step),
            Action::AnswerPublication => state.is_publication_unanswered = false,
            Action::AdvanceGroup if self.has_group_changes && state.log_state == LogState::Active => {
                state.is_publication_unanswered = self.has_truncation && state.group_state == GroupState::Proposed;
                let is_checkpointed = state.group_records & !state.published_records == 0;
                state.group_state = match state.group_state {
                    GroupState::Proposed => GroupState::Published,
                    _ if is_checkpointed || !self.has_rule(Rule::DropOnlyCheckpointedGroups) => GroupState::Dropped,
                    _ => return None,
                };
            }
            Action::Checkpoint { record } if state.released_records & 1 << record == 0 => {
                state.published_records |= self.get_chain(record);
                state.acknowledged_records |= self.get_chain(record);
                self.acknowledge_records(&mut state);
            }
            Action::Erase { zone } if self.has_erasure && !state.has_erased => {
                (state.has_erased, state.unmarked_zones) = (true, 1 << zone);
                for (lane, _) in state.lanes.iter_mut().zip(self.lane_buckets).filter(|(_, bucket)| **bucket == zone) {
                    lane.slots = Default::default();
                }
            }
            Action::RewriteMarkers if !self.has_rule(Rule::WriteMarkerOnce) => state.unmarked_zones = 0,
            Action::RerouteErasedZone if !self.has_rule(Rule::CheckStoreIdentity) => state.unmarked_zones = 0,
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RELEASED_HEADS_HAVE_EVERY_FLUSH, |_, state| {
                let expected_records = state.acknowledged_records & !state.history.undetectable_records;
                expected_records & state.released_records & !state.published_records == 0
            }),
            Property::<Self>::sometimes("an acknowledged flush is recovered", |model, state| {
                state.log_state == LogState::Recovered
                    && state.acknowledged_records != 0
                    && state.has_erased == model.has_erasure
                    && (state.history.lost_records != 0) == model.has_silent_zone
            }),
        ]
    }
}
