//! The steps that decide a reservation. An undelete, a request for the reserved name and a collector all take them.

use super::state::{Head, HeadState, Key, Process, State};
use super::{Rule, Step, UndeleteModel};

/// What a process knows about the reservation that it has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Decision {
    SourceUnread,
    /// The source had the version `swap_count`, which can be linked.
    Open {
        swap_count: u8,
    },
    Linked,
    Unlinkable,
}

impl UndeleteModel {
    /// Applies `step` to `reservation`, which the process has read at `key`.
    pub(super) fn decide_reservation(
        &self,
        state: &mut State,
        (key, reservation, decision): (Key, Head, Decision),
        step: Step,
    ) -> Option<Process> {
        let source_key = reservation.source?;
        let source = state.heads[source_key];
        let decision = match (decision, step) {
            (Decision::SourceUnread, Step::ReadLink) => self.read_link(state, key, reservation)?,
            (Decision::Open { swap_count }, Step::Link) => {
                let redirect = Head { state: HeadState::Moved, swap_count, destination: Some(key), ..Head::default() };
                (source.state == HeadState::SoftDeleted).then(|| state.swap_head(source_key, redirect))??;
                Decision::Linked
            }
            (Decision::Open { swap_count }, Step::FenceSource) if source.state == HeadState::SoftDeleted => {
                if self.has_rule(Rule::FenceSourceBeforeCancel) {
                    state.swap_head(source_key, Head { swap_count, ..source })?;
                }
                Decision::Unlinkable
            }
            (Decision::Open { .. }, Step::Decide) if !self.has_rule(Rule::LinkBeforeCommit) => Decision::Linked,
            (Decision::Linked | Decision::Unlinkable, Step::Decide) if state.heads[key] == reservation => {
                let next_state = match decision {
                    Decision::Linked => HeadState::Live,
                    _ if self.has_rule(Rule::CancelWithNewId) => HeadState::OtherTombstone,
                    _ => HeadState::Purged,
                };
                state.swap_head(key, Head { state: next_state, source: None, ..reservation })?;
                return Some(Process::Idle);
            }
            _ => return None,
        };
        Some(Process::HasReservation { key, reservation, decision })
    }

    fn read_link(&self, state: &State, key: Key, reservation: Head) -> Option<Decision> {
        let source_key = reservation.source?;
        if !state.has_disk_id(source_key) {
            return (!self.has_rule(Rule::KeepReservationOfLostSource)).then_some(Decision::Unlinkable);
        }
        let Head { state: source_state, swap_count, destination, .. } = state.heads[source_key];
        let is_copied_version = swap_count == reservation.swap_count || !self.has_rule(Rule::LinkOnlyCopiedVersion);
        Some(match source_state {
            HeadState::Moved if destination == Some(key) && self.has_rule(Rule::CommitLinkedReservation) => {
                Decision::Linked
            }
            HeadState::SoftDeleted if is_copied_version => Decision::Open { swap_count },
            _ => Decision::Unlinkable,
        })
    }
}
