//! The takeover of a disk whose key is missing, and whose two records are only on log servers.
//!
//! The servers may lose everything once the log is `Recovered`, unless the takeover has met an unreadable record. The first
//! record may never be stored, and a late checkpoint of the holder may then close that gap.

use stateright::{Model, Property};

pub const FLUSH_SURVIVES: &str = "a released disk has every acknowledged flush";
pub const DISK_IS_RECOVERABLE: &str = "a held disk needs only its key and the main bucket";

/// A protocol rule that [`ArchiveModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A log becomes `Recovered` only once the records of the disks that it holds are in the main bucket.
    ArchiveHeldRecords,
    /// The archive also has the records that follow a gap in the chain.
    ArchiveRecordsAfterGaps,
    /// A disk with an unreadable record is not listed as archived, so its streams stay.
    ArchiveOnlyIntactDisks,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveModel {
    pub removed_rule: Option<Rule>,
    /// 1 or 2.
    pub recoverer_count: usize,
}

/// Whether the record of each generation, from 1, is present.
type Records = [bool; 2];

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Archive {
    records: Records,
    is_stored: bool,
    is_listed: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// What the holder knows to be durable.
    logged: Records,
    is_fenced: bool,
    /// The servers do not return the last record at present.
    is_unreadable: bool,
    are_streams_lost: bool,
    head_generation: usize,
    acknowledged_generation: usize,
    is_released: bool,
    /// By recoverer. Each has its own slots.
    archives: [Option<Archive>; 2],
    /// The recoverer whose outcome the `Recovered` descriptor has.
    winner: Option<usize>,
}

/// A transition of [`ArchiveModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    LogRecord(usize),
    Checkpoint,
    Acknowledge,
    ToggleUnreadable,
    ReadRecords(usize),
    StoreArchive(usize),
    PublishOutcome(usize),
    LoseStreams,
    /// The key has returned.
    Repair,
}

impl State {
    fn get_chain_end(&self, records: Records) -> usize {
        self.head_generation + records[self.head_generation..].iter().take_while(|is_present| **is_present).count()
    }

    fn get_listed_archive(&self) -> Option<Archive> {
        self.archives[self.winner?].filter(|archive| archive.is_listed)
    }

    /// Returns what a repair would replay, or `None` if it fails.
    fn read_for_repair(&self) -> Option<Records> {
        match self.get_listed_archive() {
            Some(archive) => archive.is_stored.then_some(archive.records),
            None => (!self.are_streams_lost).then_some(self.logged),
        }
    }
}

impl ArchiveModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn read_records(&self, state: &State) -> Archive {
        let is_after_gap = state.get_chain_end(state.logged) == 0;
        let is_selected = state.logged[1] && (!is_after_gap || self.has_rule(Rule::ArchiveRecordsAfterGaps));
        let is_intact = !is_selected || !state.is_unreadable;
        let is_listed = is_intact || !self.has_rule(Rule::ArchiveOnlyIntactDisks);
        Archive { records: [state.logged[0], is_selected && is_intact], is_stored: false, is_listed }
    }
}

impl Model for ArchiveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Checkpoint, Acknowledge, ToggleUnreadable, LoseStreams, Repair]);
        actions.extend([LogRecord(0), LogRecord(1)]);
        for index in 0..self.recoverer_count {
            actions.extend([ReadRecords(index), StoreArchive(index), PublishOutcome(index)]);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::LogRecord(index) if !state.is_fenced => state.logged[index] = true,
            Action::Checkpoint if !state.is_released => state.head_generation = 1,
            Action::Acknowledge if !state.is_released => {
                state.acknowledged_generation = state.get_chain_end(state.logged);
            }
            Action::ToggleUnreadable => state.is_unreadable ^= true,
            Action::ReadRecords(index) if state.archives[index].is_none() => {
                (state.is_fenced, state.archives[index]) = (true, Some(self.read_records(&state)));
            }
            Action::StoreArchive(index) => state.archives[index].as_mut()?.is_stored = true,
            Action::PublishOutcome(index) if state.winner.is_none() => {
                (state.archives[index]?.is_stored || !self.has_rule(Rule::ArchiveHeldRecords)).then_some(())?;
                state.winner = Some(index);
            }
            Action::LoseStreams => state.are_streams_lost = state.get_listed_archive().is_some(),
            Action::Repair if state.winner.is_some() && !state.is_released => {
                (state.head_generation, state.is_released) = (state.get_chain_end(state.read_for_repair()?), true);
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FLUSH_SURVIVES, |_, state| {
                !state.is_released || state.head_generation >= state.acknowledged_generation
            }),
            Property::<Self>::always(DISK_IS_RECOVERABLE, |_, state| state.read_for_repair().is_some()),
            Property::<Self>::sometimes("both flushes survive the loss of the streams", |_, state| {
                state.are_streams_lost && state.is_released && state.head_generation == 2
            }),
        ]
    }
}
