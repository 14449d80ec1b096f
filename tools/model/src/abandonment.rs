//! The abandonment of a sealed log that two log stores have lost, while the head of its disk may be missing.
//!
//! The disk has one flush, whose record was in all three log stores. Lost objects may be restored at any time. Only a
//! request abandons the log.

use stateright::{Model, Property};

pub const LOSS_IS_REPORTED: &str = "no disk wakes without its flush";

/// A protocol rule that [`AbandonmentModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An abandoned log releases no head that names it, even if `damaged_disks` lacks that disk.
    HoldUnlistedDisks,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct AbandonmentModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The head names the log, and lacks the flush. Otherwise the disk was slept before the crash.
    is_held: bool,
    is_head_missing: bool,
    is_store_lost: [bool; 3],
    is_abandonment_requested: bool,
    /// Of the `Recovered` descriptor: whether `damaged_disks` has the disk.
    is_listed: Option<bool>,
    is_record_deleted: bool,
    has_woken_without_flush: bool,
}

/// A transition of [`AbandonmentModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    DeleteOrRestoreHead,
    LoseOrRestoreStore { index: usize },
    RequestAbandonment,
    FinishAbandonment,
    DeleteRecord,
    Wake,
}

impl AbandonmentModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for AbandonmentModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        [false, true].map(|is_held| State { is_held, is_store_lost: [true, true, false], ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([DeleteOrRestoreHead, RequestAbandonment, FinishAbandonment, DeleteRecord, Wake]);
        actions.extend((0..3).map(|index| LoseOrRestoreStore { index }));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let is_found_held = state.is_held && !state.is_head_missing;
        let complete_count =
            state.is_store_lost.iter().filter(|is_lost| !**is_lost && !state.is_record_deleted).count();
        match action {
            Action::DeleteOrRestoreHead => state.is_head_missing ^= true,
            Action::LoseOrRestoreStore { index } => state.is_store_lost[index] ^= true,
            Action::RequestAbandonment => state.is_abandonment_requested = true,
            Action::FinishAbandonment if state.is_abandonment_requested => {
                state.is_listed.get_or_insert(is_found_held);
            }
            Action::DeleteRecord => {
                state.is_record_deleted |= !(state.is_listed? && (state.is_held || state.is_head_missing));
            }
            Action::Wake if is_found_held => {
                if state.is_listed == Some(false) && !self.has_rule(Rule::HoldUnlistedDisks) {
                    state.has_woken_without_flush = true;
                } else if complete_count >= 2 {
                    state.is_held = false;
                }
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LOSS_IS_REPORTED, |_, state| !state.has_woken_without_flush),
            Property::<Self>::sometimes("the record is deleted", |_, state| state.is_record_deleted),
        ]
    }
}
