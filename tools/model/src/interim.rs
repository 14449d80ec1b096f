//! Interim checkpoints of one disk, which a log's checkpoint table publishes instead of the head.
//!
//! The log is reduced to what [`crate::takeover`] establishes: records land in any order until it is sealed. The
//! manifest of each checkpoint is in one pack, named by its generation, and supersedes all earlier ones.

use stateright::{Model, Property};

pub const DISK_IS_RECOVERABLE: &str = "a takeover publishes every acknowledged flush, in packs that exist";
pub const REATTACHMENT_KEEPS_WRITES: &str = "a holder that re-attaches still has every completed write";

const MAX_TABLE_COUNT: usize = 3;

/// A protocol rule that [`InterimModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The holder drops a generation from memory for an interim checkpoint only once it is durable.
    CheckpointOnlyDurableGenerations,
    /// Floors pass the records of an interim checkpoint only once the `Active` descriptor names a table that has it.
    TruncateOnlyPublishedTables,
    /// Every table has a disk's newest interim checkpoint until its head has that generation.
    KeepEntryUntilHeadSwap,
    /// A table is deleted only once the `Active` descriptor names a later one.
    KeepPublishedTable,
    /// GC treats the packs of an interim checkpoint as those of records that the head lacks.
    ProtectInterimPacks,
    /// Recovery starts from the table's manifest, also for a disk without records.
    ReplayFromInterimCheckpoint,
    /// Recovery ignores an entry that is not newer than the head.
    IgnoreSupersededEntries,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct InterimModel {
    /// At most 7.
    pub generation_count: u8,
    pub removed_rule: Option<Rule>,
}

/// All numbers but those of tables are generations. Table 0 and an entry of 0 mean none.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    committed: u8,
    acknowledged: u8,
    /// One bit for each record in the log.
    records: u8,
    /// One bit for each pack.
    packs: u8,
    /// The holder's manifest. Its memory has only later generations.
    base: u8,
    /// The entry of the holder's next table.
    entry: u8,
    /// The entry of each table that exists, from table 1 on.
    tables: [Option<u8>; MAX_TABLE_COUNT],
    written_table: usize,
    /// The one that the descriptor names.
    published_table: usize,
    /// The log may drop the records up to this one.
    covered: u8,
    is_sealed: bool,
    head: u8,
    /// The checkpoint that the recovered head builds on, and its generation.
    recovered: Option<(u8, u8)>,
    is_table_missing: bool,
}

/// A transition of [`InterimModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit,
    LandRecord(u8),
    InterimCheckpoint(u8),
    SwapHead(u8),
    WriteTable,
    Heartbeat,
    DeleteTable(usize),
    Truncate,
    Collect,
    Seal,
    Recover,
}

impl InterimModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn recover_disk(&self, state: &mut State) {
        let entry = state.published_table.checked_sub(1).map_or(Some(0), |index| state.tables[index]);
        state.is_table_missing = entry.is_none();
        let is_used = |entry: &u8| {
            let min_generation = if self.has_rule(Rule::IgnoreSupersededEntries) { state.head } else { 0 };
            *entry > min_generation && self.has_rule(Rule::ReplayFromInterimCheckpoint)
        };
        let base = entry.filter(is_used).unwrap_or(state.head);
        state.recovered = Some((base, state.find_chain_end(base)));
    }
}

impl State {
    fn find_chain_end(&self, base: u8) -> u8 {
        (base..7).find(|generation| self.records & 2 << generation == 0).unwrap_or(7)
    }
}

impl Model for InterimModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { packs: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.recovered.is_some() {
            return;
        }
        actions.extend((state.acknowledged + 1..=state.committed).map(LandRecord));
        actions.extend((state.base + 1..=state.committed).map(InterimCheckpoint));
        actions.extend((state.base..=state.committed).map(SwapHead));
        actions.extend((1..=state.written_table).map(DeleteTable));
        actions.extend([Commit, WriteTable, Heartbeat, Truncate, Collect, Seal, Recover]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Commit if state.committed < self.generation_count => state.committed += 1,
            Action::LandRecord(generation) if !state.is_sealed => {
                state.records |= 1 << generation;
                state.acknowledged = state.find_chain_end(state.acknowledged);
            }
            Action::InterimCheckpoint(generation) => {
                (generation <= state.acknowledged || !self.has_rule(Rule::CheckpointOnlyDurableGenerations))
                    .then_some(())?;
                (state.packs, state.base, state.entry) = (state.packs | 1 << generation, generation, generation);
            }
            Action::SwapHead(generation) => {
                state.packs |= u8::from(generation > state.base) << generation;
                (state.head, state.base, state.entry) = (generation, generation, 0);
                state.covered = state.covered.max(generation);
                state.acknowledged = state.find_chain_end(state.acknowledged.max(generation));
            }
            Action::WriteTable if state.written_table < MAX_TABLE_COUNT => {
                state.tables[state.written_table] = Some(state.entry);
                state.written_table += 1;
                if !self.has_rule(Rule::TruncateOnlyPublishedTables) {
                    state.covered = state.covered.max(state.entry);
                }
                if !self.has_rule(Rule::KeepEntryUntilHeadSwap) {
                    state.entry = 0;
                }
            }
            Action::Heartbeat if !state.is_sealed && state.written_table > 0 => {
                state.published_table = state.written_table;
                state.covered = state.covered.max(state.tables[state.written_table - 1].unwrap_or(0));
            }
            Action::DeleteTable(number) => {
                let kept_table =
                    if self.has_rule(Rule::KeepPublishedTable) { state.published_table } else { state.written_table };
                (number < kept_table).then(|| state.tables[number - 1] = None)?;
            }
            Action::Truncate if !state.is_sealed => state.records &= u8::MAX << state.covered << 1,
            Action::Collect if self.has_rule(Rule::ProtectInterimPacks) => state.packs &= u8::MAX << state.head,
            Action::Collect => state.packs &= 1 << state.head,
            Action::Seal => state.is_sealed = true,
            Action::Recover if state.is_sealed => self.recover_disk(&mut state),
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DISK_IS_RECOVERABLE, |_, state| {
                let is_intact =
                    |(base, generation): (u8, u8)| generation >= state.acknowledged && state.packs & 1 << base != 0;
                !state.is_table_missing && state.recovered.is_none_or(is_intact)
            }),
            Property::<Self>::always(REATTACHMENT_KEEPS_WRITES, |_, state| {
                state.recovered.is_none_or(|(_, generation)| generation >= state.base)
            }),
            Property::<Self>::sometimes("records extend an interim checkpoint whose own are gone", |_, state| {
                state
                    .recovered
                    .is_some_and(|(base, end)| state.head < base && base < end && state.records & 1 << base == 0)
            }),
        ]
    }
}
