//! The index of labels, for one head and one label. Other labels and other swaps change the head too.
//!
//! A request that has been sent can take effect at any later time and any number of times, and a step needs only the
//! responses that its rule names. That covers any number of hosts, each of which can crash between any two requests.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const LABEL_IS_INDEXED: &str = "a finalized bucket has the entry of a head's label";
const MAX_SWAP_COUNT: u8 = 3;

/// A protocol rule that [`LabelIndexModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A swap that changes the labels is sent only after the entries of all new ones are written.
    IndexBeforeLabel,
    /// That swap's number is the head's `label_version`, and is in the entries' keys.
    VersionLabelEntries,
    /// An entry is removed only after a read of a head that has reached its version, and does not need it.
    RemoveOnlyPassedVersion,
    /// An entry of version 0, to which release 0.4.0 resets the head, is removed only once the bucket is finalized.
    KeepUnversionedEntries,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct LabelIndexModel {
    pub removed_rule: Option<Rule>,
    /// Hosts that write no entries run at first.
    pub is_migrated: bool,
}

/// Entries are identified by their versions.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    swap_count: u8,
    label_version: u8,
    has_label: bool,
    entries: BTreeSet<u8>,
    /// The entries whose PUT has taken effect at least once.
    written: BTreeSet<u8>,
    /// The entries whose DELETE has been sent.
    removals: BTreeSet<u8>,
    is_finalized: bool,
}

/// A transition of [`LabelIndexModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ChangeLabels {
        has_label: bool,
        is_older_host: bool,
    },
    KeepLabels,
    ApplyWrite {
        version: u8,
    },
    SendRemoval {
        version: u8,
    },
    ApplyRemoval {
        version: u8,
    },
    /// Older hosts have stopped, and the migration has written the entry that it found missing.
    Finalize,
}

impl LabelIndexModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_next_version(&self, state: &State) -> u8 {
        if self.has_rule(Rule::VersionLabelEntries) { state.swap_count + 1 } else { 1 }
    }

    fn can_remove_entry(&self, state: &State, version: u8) -> bool {
        !(state.has_label && state.label_version == version)
            && (version <= state.swap_count || !self.has_rule(Rule::RemoveOnlyPassedVersion))
            && (version > 0 || state.is_finalized || !self.has_rule(Rule::KeepUnversionedEntries))
    }
}

impl Model for LabelIndexModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { is_finalized: !self.is_migrated, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(Finalize);
        if state.swap_count < MAX_SWAP_COUNT {
            actions.push(KeepLabels);
            for has_label in [false, true] {
                actions.extend([false, true].map(|is_older_host| ChangeLabels { has_label, is_older_host }));
            }
        }
        for version in 0..=MAX_SWAP_COUNT {
            actions.extend([ApplyWrite { version }, SendRemoval { version }, ApplyRemoval { version }]);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let (mut state, next_version) = (previous_state.clone(), self.get_next_version(previous_state));
        match action {
            Action::ChangeLabels { has_label, is_older_host: true } if !state.is_finalized => {
                (state.swap_count, state.label_version, state.has_label) = (state.swap_count + 1, 0, has_label);
            }
            Action::ChangeLabels { has_label, is_older_host: false }
                if !has_label || state.written.contains(&next_version) || !self.has_rule(Rule::IndexBeforeLabel) =>
            {
                (state.swap_count, state.label_version, state.has_label) =
                    (state.swap_count + 1, next_version, has_label);
            }
            Action::KeepLabels => state.swap_count += 1,
            Action::ApplyWrite { version } if version <= state.swap_count + 1 => {
                state.entries.insert(version);
                state.written.insert(version);
            }
            Action::SendRemoval { version } if self.can_remove_entry(previous_state, version) => {
                state.removals.insert(version);
            }
            Action::ApplyRemoval { version } if state.removals.contains(&version) => {
                state.entries.remove(&version);
            }
            Action::Finalize if !state.has_label || state.entries.contains(&state.label_version) => {
                state.is_finalized = true;
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LABEL_IS_INDEXED, |_, state| {
                !state.is_finalized || !state.has_label || state.entries.contains(&state.label_version)
            }),
            Property::<Self>::sometimes("a head has its label after the removal of an entry", |_, state| {
                state.has_label && state.written.len() > state.entries.len()
            }),
        ]
    }
}
