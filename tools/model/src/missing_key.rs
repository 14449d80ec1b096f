//! The takeover of a disk with one logged flush, while its key may vanish and return at any step.
//!
//! The log may be unreadable too, which alone justifies a discard. The holder may be alive, and has the key in memory.

use stateright::{Model, Property};

pub const FLUSH_SURVIVES: &str = "a missing key discards no flush";
pub const GUEST_SURVIVES: &str = "a missing key fails no running guest";

/// A protocol rule that [`MissingKeyModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A takeover lists a disk whose key it lacks in `damaged_disks`, which keeps the log.
    HoldDiskWithoutKey,
    /// A repair that has lacked the key reports that, and not damage, even if the key was there before and after it.
    ReportMissingKey,
    /// A restore or a discard of a held disk first loads its key.
    DiscardOnlyWithKey,
    /// A restore of a held disk first tries a repair, since a tenant's record that loads may lack the key of the flush.
    RepairBeforeRestore,
    /// The takeovers of a host use the keys of its open disks, whatever the key store says.
    RecoverWithHeldKeys,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct MissingKeyModel {
    pub removed_rule: Option<Rule>,
    pub is_holder_alive: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Discard {
    #[default]
    Idle,
    KeyChecked,
    RepairFailed,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    is_key_missing: bool,
    /// The tenant's record loads, but is older than the key. Implies `is_key_missing`.
    is_record_outdated: bool,
    is_log_unreadable: bool,
    was_log_unreadable: bool,
    is_recovered: bool,
    /// The head no longer names the log.
    is_released: bool,
    has_flush: bool,
    discard: Discard,
    /// A restore has asked for other content, and no missing key was the only obstacle to a replay.
    is_replaced: bool,
    is_guest_failed: bool,
}

/// A transition of [`MissingKeyModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    LoseOrRestoreKey,
    RestoreOutdatedRecord,
    LoseOrRestoreLog,
    TakeOver,
    Wake,
    Reattach,
    Restore,
    AdvanceDiscard,
}

impl MissingKeyModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for MissingKeyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([LoseOrRestoreKey, RestoreOutdatedRecord, LoseOrRestoreLog]);
        actions.extend([TakeOver, Wake, Reattach, Restore, AdvanceDiscard]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let (is_listed, can_replay) =
            (state.is_recovered && !state.is_released, !state.is_key_missing && !state.is_log_unreadable);
        let may_discard = !state.is_key_missing || state.is_record_outdated || !self.has_rule(Rule::DiscardOnlyWithKey);
        // A repair that cannot read the flush does not learn which key it needs.
        let does_repair_lack_key = state.is_record_outdated && !state.is_log_unreadable;
        let may_restore = may_discard && !(does_repair_lack_key && self.has_rule(Rule::RepairBeforeRestore));
        match (action, state.discard) {
            (Action::LoseOrRestoreKey, _) => {
                (state.is_key_missing, state.is_record_outdated) = (!state.is_key_missing, false)
            }
            (Action::RestoreOutdatedRecord, _) => (state.is_key_missing, state.is_record_outdated) = (true, true),
            (Action::LoseOrRestoreLog, _) => {
                (state.is_log_unreadable, state.was_log_unreadable) = (!state.is_log_unreadable, true)
            }
            (Action::TakeOver, _) if !state.is_recovered => {
                (state.is_recovered, state.has_flush) = (true, can_replay);
                state.is_released = can_replay || state.is_key_missing && !self.has_rule(Rule::HoldDiskWithoutKey);
            }
            (Action::Wake, _) if is_listed && can_replay => (state.is_released, state.has_flush) = (true, true),
            (Action::Reattach, _) if is_listed && self.is_holder_alive && !state.is_log_unreadable => {
                match can_replay || self.has_rule(Rule::RecoverWithHeldKeys) {
                    true => (state.is_released, state.has_flush) = (true, true),
                    false => state.is_guest_failed = true,
                }
            }
            (Action::Restore, _) if is_listed && may_restore => {
                let is_damaged = state.is_record_outdated && state.is_log_unreadable;
                (state.is_released, state.is_replaced) = (true, !state.is_key_missing || is_damaged)
            }
            (Action::AdvanceDiscard, Discard::Idle) if is_listed && may_discard => state.discard = Discard::KeyChecked,
            (Action::AdvanceDiscard, Discard::KeyChecked) if is_listed => {
                (state.is_released, state.has_flush) = (can_replay, can_replay);
                let is_reported = (does_repair_lack_key || state.is_key_missing && !state.is_record_outdated)
                    && self.has_rule(Rule::ReportMissingKey);
                state.discard = if can_replay || is_reported { Discard::Idle } else { Discard::RepairFailed };
            }
            (Action::AdvanceDiscard, Discard::RepairFailed) if is_listed => state.is_released = true,
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FLUSH_SURVIVES, |_, state| {
                let is_damaged = state.was_log_unreadable && state.discard == Discard::RepairFailed;
                !state.is_released || state.has_flush || state.is_replaced || is_damaged
            }),
            Property::<Self>::always(GUEST_SURVIVES, |_, state| !state.is_guest_failed),
            Property::<Self>::sometimes("a damaged log is discarded", |_, state| {
                state.is_released && !state.has_flush && !state.is_replaced
            }),
        ]
    }
}
