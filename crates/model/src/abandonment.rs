//! The abandonment of a sealed log that two log stores have lost, while the head of its disk may be missing.
//!
//! The disk has one flush, whose record was in all three log stores. Lost objects may be restored at any time.

use stateright::{Model, Property};

pub const LOSS_IS_REPORTED: &str = "no disk wakes without its flush";
pub const RECORD_IS_KEPT: &str = "without a request, no record that a disk needs is deleted";

/// A protocol rule that [`AbandonmentModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An abandoned log releases no head that names it, even if `damaged_disks` lacks that disk.
    HoldUnlistedDisks,
    /// A watcher abandons a log only if one log store has all its slots.
    AbandonOnlyWithCompleteCopy,
    /// A watcher abandons a log only if each disk that a record names has a head that no longer needs the log.
    ReadHeadsOfLoggedDisks,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct AbandonmentModel {
    /// A request for another disk may abandon the log. Otherwise a host of release 0.3.0 may wake the disk.
    pub has_requests: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The head names the log, and lacks the flush. Otherwise the disk was slept before the crash.
    is_held: bool,
    is_head_missing: bool,
    is_store_lost: [bool; 3],
    /// The result of the watcher's read of the log: whether it found the disk's record.
    has_found_record: Option<bool>,
    is_abandonment_started: bool,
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
    ReadLog,
    ReadHeads,
    RequestAbandonment,
    FinishAbandonment,
    DeleteRecord,
    Wake { is_old_release: bool },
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
        actions.extend([DeleteOrRestoreHead, ReadLog, ReadHeads, FinishAbandonment, DeleteRecord]);
        actions.extend((0..3).map(|index| LoseOrRestoreStore { index }));
        actions.push(Wake { is_old_release: false });
        actions.push(if self.has_requests { RequestAbandonment } else { Wake { is_old_release: true } });
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let is_found_held = state.is_held && !state.is_head_missing;
        let complete_count =
            state.is_store_lost.iter().filter(|is_lost| !**is_lost && !state.is_record_deleted).count();
        match action {
            Action::DeleteOrRestoreHead => state.is_head_missing ^= true,
            Action::LoseOrRestoreStore { index } => state.is_store_lost[index] ^= true,
            Action::ReadLog if complete_count > 0 || !self.has_rule(Rule::AbandonOnlyWithCompleteCopy) => {
                state.has_found_record = Some(complete_count > 0);
            }
            Action::ReadHeads => {
                let is_head_required = state.has_found_record? && self.has_rule(Rule::ReadHeadsOfLoggedDisks);
                state.is_abandonment_started |= !(is_found_held || is_head_required && state.is_head_missing);
            }
            Action::RequestAbandonment => (state.is_abandonment_started, state.is_abandonment_requested) = (true, true),
            Action::FinishAbandonment if state.is_abandonment_started => {
                state.is_listed.get_or_insert(is_found_held);
            }
            Action::DeleteRecord => {
                state.is_record_deleted |= !(state.is_listed? && (state.is_held || state.is_head_missing));
            }
            Action::Wake { is_old_release } if is_found_held => {
                let is_damaged = self.has_rule(Rule::HoldUnlistedDisks) && !is_old_release;
                if state.is_listed == Some(false) && !is_damaged {
                    state.has_woken_without_flush = true;
                } else if complete_count >= 2 && !is_old_release {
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
            Property::<Self>::always(RECORD_IS_KEPT, |_, state| {
                !(state.is_record_deleted && state.is_held) || state.is_abandonment_requested
            }),
            Property::<Self>::sometimes("the record is deleted without a request", |_, state| {
                state.is_record_deleted && !state.is_abandonment_requested
            }),
        ]
    }
}
