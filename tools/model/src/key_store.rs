//! One tenant's record in the key store: its creation, loss and return, a rotation, and a change of the master key.
//!
//! A reader uses a copy of the record that is at most one tick old. A lost record returns as it was.

use stateright::{Model, Property};

pub const DATA_IS_READABLE: &str = "a reader has the key of all data";
pub const KEYS_SURVIVE: &str = "an acknowledged tenant keeps its keys";
pub const ONE_KEY_STORE: &str = "all acknowledged tenants are in one key store";

/// A protocol rule that [`KeyStoreModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A new data key becomes active only once every usable copy of the record has it.
    PublishKeyBeforeUse,
    /// A creation refuses a tenant that has a marker in the main bucket, and no record.
    CreateOnlyWithoutMarker,
    /// A creation reads the master key's record again after its write, and rewraps the keys if that has changed.
    RewrapAfterWrite,
    /// A creation uses only the key store that the main bucket names. The first one to be used is named there.
    BindKeyStore,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct KeyStoreModel {
    pub removed_rule: Option<Rule>,
    pub creation_count: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Record {
    id: u8,
    master_key: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Creation {
    #[default]
    Idle,
    Prepared {
        master_key: u8,
        has_marker: bool,
    },
    Written {
        id: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Rewrap {
    #[default]
    Idle,
    Begun,
    /// Hosts drop the previous master key.
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    record: Option<Record>,
    lost_record: Option<Record>,
    has_marker: bool,
    /// Whether the main bucket names the other key store, that of a host with a wrong setting.
    is_bound_to_other: Option<bool>,
    has_other_tenant: bool,
    creation: Creation,
    started_count: u8,
    /// A bit for each id that a creation has returned.
    acknowledged_ids: u8,
    rewrap: Rewrap,
    /// The ticks since the second data key was added, up to 2.
    new_key_age: Option<u8>,
    is_new_key_active: bool,
    /// The reader's copy: its age in ticks, up to 2, and whether it has the second key.
    copy: (u8, bool),
    has_read_failed: bool,
}

/// A transition of [`KeyStoreModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AdvanceCreation,
    CreateInOtherStore,
    AdvanceRewrap,
    AdvanceRotation,
    LoseOrRestoreRecord,
    Tick,
    ReadData,
}

impl KeyStoreModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn bind_store(&self, state: &mut State, is_other: bool) -> Option<()> {
        (*state.is_bound_to_other.get_or_insert(is_other) == is_other || !self.has_rule(Rule::BindKeyStore))
            .then_some(())
    }

    fn advance_creation(&self, state: &mut State) -> Option<()> {
        let master_key = u8::from(state.rewrap > Rewrap::Idle);
        state.creation = match state.creation {
            Creation::Idle => {
                self.bind_store(state, false)?;
                state.started_count = Some(state.started_count + 1).filter(|count| *count <= self.creation_count)?;
                Creation::Prepared { master_key, has_marker: state.has_marker }
            }
            Creation::Prepared { has_marker: true, .. }
                if state.record.is_none() && self.has_rule(Rule::CreateOnlyWithoutMarker) =>
            {
                Creation::Idle
            }
            Creation::Prepared { master_key, .. } => {
                state.has_marker = true;
                Creation::Written { id: state.record.get_or_insert(Record { id: state.started_count, master_key }).id }
            }
            Creation::Written { id } if self.has_rule(Rule::RewrapAfterWrite) => {
                let can_unwrap = |record: &&mut Record| record.master_key == 1 || state.rewrap < Rewrap::Finished;
                if let Some(record) = state.record.as_mut().filter(can_unwrap) {
                    record.master_key = master_key;
                    state.acknowledged_ids |= 1 << id;
                }
                Creation::Idle
            }
            Creation::Written { id } => {
                state.acknowledged_ids |= 1 << id;
                Creation::Idle
            }
        };
        Some(())
    }
}

impl Model for KeyStoreModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            AdvanceCreation,
            CreateInOtherStore,
            AdvanceRewrap,
            AdvanceRotation,
            LoseOrRestoreRecord,
            Tick,
            ReadData,
        ]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::AdvanceCreation => self.advance_creation(&mut state)?,
            Action::CreateInOtherStore => state.has_other_tenant = self.bind_store(&mut state, true).map(|()| true)?,
            Action::AdvanceRewrap if state.rewrap == Rewrap::Idle => state.rewrap = Rewrap::Begun,
            // The rewrap refuses to finish while a tenant with a marker has no record.
            Action::AdvanceRewrap if state.rewrap == Rewrap::Begun && (state.record.is_some() || !state.has_marker) => {
                state.record.iter_mut().for_each(|record| record.master_key = 1);
                state.rewrap = Rewrap::Finished;
            }
            Action::AdvanceRewrap => return None,
            Action::AdvanceRotation => match state.new_key_age {
                None => state.new_key_age = state.record.map(|_| 0),
                Some(age) => state.is_new_key_active = age == 2 || !self.has_rule(Rule::PublishKeyBeforeUse),
            },
            Action::LoseOrRestoreRecord => match state.lost_record.take() {
                None => state.lost_record = state.record.take(),
                lost => state.record = lost,
            },
            Action::Tick => {
                (state.copy.0, state.new_key_age) =
                    (2.min(state.copy.0 + 1), state.new_key_age.map(|age| 2.min(age + 1)))
            }
            Action::ReadData => {
                if state.copy.0 > 1 {
                    state.copy = state.record.map(|_| (0, state.new_key_age.is_some()))?;
                }
                state.has_read_failed |= state.is_new_key_active && !state.copy.1;
            }
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DATA_IS_READABLE, |_, state| !state.has_read_failed),
            Property::<Self>::always(KEYS_SURVIVE, |_, state| {
                let is_usable = |record: &Record| record.master_key == 1 || state.rewrap < Rewrap::Finished;
                let usable_ids =
                    state.lost_record.or(state.record).filter(is_usable).map_or(0, |record| 1 << record.id);
                state.acknowledged_ids & !usable_ids == 0
            }),
            Property::<Self>::always(ONE_KEY_STORE, |_, state| !state.has_other_tenant || state.acknowledged_ids == 0),
            Property::<Self>::sometimes("a rewrapped tenant uses its new key", |_, state| {
                state.acknowledged_ids != 0 && state.rewrap == Rewrap::Finished && state.is_new_key_active
            }),
        ]
    }
}
