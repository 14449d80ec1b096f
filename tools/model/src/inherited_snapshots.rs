//! A fork that starts with several snapshots of its parent, and so has several pins. [`crate::forks`] has forks with one.
//!
//! Meanwhile the parent's snapshots are deleted and created again under their names, the parent is purged, and collectors
//! release snapshots and pins, and cancel the reservation. Only a sole pin makes a successor, so there is none.
//! Each snapshot id has a pack of its own.

use stateright::{Model, Property};

pub const INHERITED_PACKS_EXIST: &str = "the pack of each snapshot of a committed fork exists";
/// The snapshot ids of each name, as a bit mask. The lower one exists at first.
const NAME_IDS: [u8; 2] = [0b0101, 0b1010];
const FIRST_IDS: u8 = 0b0011;
const ID_COUNT: u8 = 4;

/// A protocol rule that [`InheritedSnapshotModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A fork pins each snapshot that it inherits, and not only the one that it starts from.
    PinEachInheritedSnapshot,
    /// It reads the parent again after all of its pins exist.
    ConfirmAfterAllPins,
    /// That read finds each name with an id that the fork has pinned.
    ConfirmEachPinnedId,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct InheritedSnapshotModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum ForkHead {
    #[default]
    Reservation,
    Committed,
    Cancelled,
}

/// Each number is a bit mask of snapshot ids.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    used_ids: u8,
    named_ids: u8,
    marked_ids: u8,
    stored_packs: u8,
    pins: u8,
    is_purged: bool,
    fork_head: ForkHead,
    /// What the fork has resolved the names to, the pins that it has created, and what it has confirmed.
    source_ids: u8,
    created_pins: u8,
    confirmed_ids: u8,
    /// The marked snapshots that a collector has read, and those of them that it has then found without a pin.
    examined_ids: u8,
    released_ids: u8,
}

/// A transition of [`InheritedSnapshotModel`]. `id` has one bit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ReadSources,
    CreatePin { id: u8 },
    Confirm,
    Commit,
    CreateSnapshot { id: u8 },
    MarkSnapshot { id: u8 },
    PurgeParent,
    ReadParent,
    ListPins,
    DeletePacks,
    CancelReservation,
    ReleasePin { id: u8 },
}

impl InheritedSnapshotModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_required_pins(&self, state: &State) -> u8 {
        state.source_ids & if self.has_rule(Rule::PinEachInheritedSnapshot) { u8::MAX } else { NAME_IDS[0] }
    }

    fn can_confirm(&self, state: &State) -> bool {
        let awaited_pins = self.get_required_pins(state)
            & if self.has_rule(Rule::ConfirmAfterAllPins) { u8::MAX } else { NAME_IDS[0] };
        let compared_ids = if self.has_rule(Rule::ConfirmEachPinnedId) { u8::MAX } else { NAME_IDS[0] };
        state.source_ids != 0
            && awaited_pins & !state.created_pins == 0
            && has_all_names(state)
            && (state.named_ids ^ state.source_ids) & compared_ids == 0
    }
}

fn has_all_names(state: &State) -> bool {
    NAME_IDS.iter().all(|ids| state.named_ids & ids != 0)
}

impl Model for InheritedSnapshotModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { used_ids: FIRST_IDS, named_ids: FIRST_IDS, stored_packs: FIRST_IDS, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            ReadSources,
            Confirm,
            Commit,
            PurgeParent,
            ReadParent,
            ListPins,
            DeletePacks,
            CancelReservation,
        ]);
        for id in (0..ID_COUNT).map(|index| 1 << index) {
            actions.extend([CreatePin { id }, CreateSnapshot { id }, MarkSnapshot { id }, ReleasePin { id }]);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let is_reserved = state.fork_head == ForkHead::Reservation;
        match action {
            Action::ReadSources if state.source_ids == 0 && has_all_names(&state) => state.source_ids = state.named_ids,
            // The PUT can be repeated at any time.
            Action::CreatePin { id } if self.get_required_pins(&state) & id != 0 => {
                (state.pins, state.created_pins) = (state.pins | id, state.created_pins | id);
            }
            Action::Confirm if state.confirmed_ids == 0 && self.can_confirm(&state) => {
                state.confirmed_ids = state.named_ids
            }
            Action::Commit
                if is_reserved && state.confirmed_ids != 0 && state.created_pins == self.get_required_pins(&state) =>
            {
                state.fork_head = ForkHead::Committed;
            }
            Action::CreateSnapshot { id } if !state.is_purged && state.used_ids & id == 0 => {
                NAME_IDS.iter().all(|ids| ids & id == 0 || ids & state.named_ids == 0).then_some(())?;
                (state.used_ids, state.named_ids) = (state.used_ids | id, state.named_ids | id);
                state.stored_packs |= id;
            }
            Action::MarkSnapshot { id } if state.named_ids & id != 0 => {
                (state.named_ids, state.marked_ids) = (state.named_ids & !id, state.marked_ids | id);
            }
            Action::PurgeParent => {
                (state.is_purged, state.named_ids, state.marked_ids) = (true, 0, state.marked_ids | state.named_ids);
            }
            Action::ReadParent => state.examined_ids = state.marked_ids,
            Action::ListPins => state.released_ids |= std::mem::take(&mut state.examined_ids) & !state.pins,
            Action::DeletePacks => state.stored_packs &= !state.released_ids,
            Action::CancelReservation if is_reserved => state.fork_head = ForkHead::Cancelled,
            Action::ReleasePin { id } if state.fork_head == ForkHead::Cancelled => state.pins &= !id,
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(INHERITED_PACKS_EXIST, |_, state| {
                state.fork_head != ForkHead::Committed || state.confirmed_ids & !state.stored_packs == 0
            }),
            Property::<Self>::sometimes("a fork outlasts its parent, whose other snapshots are freed", |_, state| {
                state.fork_head == ForkHead::Committed && state.is_purged && state.stored_packs != state.used_ids
            }),
        ]
    }
}
