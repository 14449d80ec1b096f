//! The indexes of live and of deleted heads, for two keys: the second reuses the name, or is an undelete's destination.
//!
//! A request that has been sent can take effect at any later time and any number of times, and a step needs only the
//! responses that its rule names. That covers any number of hosts, each of which can crash between any two requests.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const NO_DISK_IS_HIDDEN: &str = "a finalized bucket has the entry of each unfinished head";
pub const ENTRY_HAS_HEAD: &str = "each entry has a head, through which GC removes it";
pub const SCAN_IS_COMPLETE: &str = "a scan of both indexes finds a head that stays unfinished";
pub const NAME_IS_NOT_DELETED: &str = "a listing of names omits a head that was deleted before it began";

/// A protocol rule that [`HeadIndexModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An entry is written only after its head is known to exist.
    IndexOnlyExistingHead,
    /// A reservation is committed or linked only after its entry in `live/` is written.
    IndexBeforeCommit,
    /// A head is deleted only after its entry in `deleted/` is written.
    IndexBeforeDelete,
    /// An entry in `live/` is removed only after its head has been deleted.
    RemoveOnlyAfterDelete,
    /// An entry in `deleted/` is removed only after its head is a final tombstone or a redirect.
    RemoveOnlyAfterFinalTombstone,
    /// The indexes are used only after each head has been read, and its entry written, with no older host running.
    MigrateBeforeUse,
    /// A scan lists `live/` before `deleted/`.
    ListLiveBeforeDeleted,
    /// A listing of names takes each entry in `live/` only if its head is live. Otherwise it relies on `deleted/`.
    ConfirmEntryByHead,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct HeadIndexModel {
    pub removed_rule: Option<Rule>,
    /// Hosts that write no entries run at first.
    pub is_migrated: bool,
}

/// A head only moves to later states.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum HeadState {
    #[default]
    Absent,
    Creating,
    Live,
    SoftDeleted,
    Tombstone,
    /// A final tombstone or a redirect.
    Finished,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Index {
    Live,
    Deleted,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct KeyState {
    head: HeadState,
    entries: BTreeSet<Index>,
    /// The entries whose PUT has taken effect at least once.
    written: BTreeSet<Index>,
    /// The entries whose PUT has been sent.
    writes: BTreeSet<Index>,
    /// The entries whose DELETE has been sent.
    removals: BTreeSet<Index>,
    /// What the migration has read.
    migrated_head: Option<HeadState>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    keys: [KeyState; 2],
    has_older_hosts: bool,
    is_finalized: bool,
    /// The head at the second key is the disk's, although it may still be `Creating`.
    is_linked: bool,
    /// For each index that a scan has listed, whether it had the first key. The scan began after that head was committed.
    scan: Vec<bool>,
}

/// A transition of [`HeadIndexModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    WriteHead { key: usize, head: HeadState, is_older_host: bool },
    Link,
    SendWrite { key: usize, index: Index },
    ApplyWrite { key: usize, index: Index },
    SendRemoval { key: usize, index: Index },
    ApplyRemoval { key: usize, index: Index },
    StopOlderHosts,
    MigrateHead { key: usize },
    Finalize,
    ListIndex,
}

fn get_required_index(head: HeadState) -> Option<Index> {
    match head {
        HeadState::Live => Some(Index::Live),
        HeadState::SoftDeleted | HeadState::Tombstone => Some(Index::Deleted),
        HeadState::Absent | HeadState::Creating | HeadState::Finished => None,
    }
}

impl HeadIndexModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// The swap's condition is the state that it replaces, and its other premises stay true, so a delay changes nothing.
    fn can_write_head(&self, state: &State, key: usize, head: HeadState, is_older_host: bool) -> bool {
        use HeadState::*;
        let KeyState { head: previous, written, .. } = &state.keys[key];
        let is_indexed = |index, rule| is_older_host || written.contains(&index) || !self.has_rule(rule);
        let is_allowed = match (previous, head) {
            (Absent, Creating) => key == 0 || state.keys[0].head > Live,
            (Absent, Live) => is_older_host && (key == 0 || state.keys[0].head > Live),
            (Creating, Live) => is_indexed(Index::Live, Rule::IndexBeforeCommit),
            (Creating, Tombstone) if key == 1 && state.is_linked => false,
            (Creating | Live, Tombstone) | (Live, SoftDeleted) => is_indexed(Index::Deleted, Rule::IndexBeforeDelete),
            (SoftDeleted, Tombstone) | (Tombstone, Finished) => true,
            _ => false,
        };
        is_allowed && (state.has_older_hosts || !is_older_host)
    }

    fn can_remove_entry(&self, head: HeadState, index: Index) -> bool {
        match index {
            Index::Live => {
                head > HeadState::Live || head < HeadState::Live && !self.has_rule(Rule::RemoveOnlyAfterDelete)
            }
            Index::Deleted => {
                head == HeadState::Finished
                    || head == HeadState::Live && !self.has_rule(Rule::RemoveOnlyAfterFinalTombstone)
            }
        }
    }

    fn can_finalize(&self, state: &State) -> bool {
        let is_migrated = |key: &KeyState| {
            key.migrated_head
                .is_some_and(|head| get_required_index(head).is_none_or(|index| key.written.contains(&index)))
        };
        !state.has_older_hosts && (state.keys.iter().all(is_migrated) || !self.has_rule(Rule::MigrateBeforeUse))
    }
}

impl Model for HeadIndexModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { has_older_hosts: self.is_migrated, is_finalized: !self.is_migrated, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        use HeadState::*;
        actions.extend([Link, StopOlderHosts, Finalize, ListIndex]);
        for key in 0..2 {
            actions.push(MigrateHead { key });
            for head in [Creating, Live, SoftDeleted, Tombstone, Finished] {
                actions.extend([false, true].map(|is_older_host| WriteHead { key, head, is_older_host }));
            }
            for index in [Index::Live, Index::Deleted] {
                actions.extend([SendWrite { key, index }, ApplyWrite { key, index }]);
                actions.extend([SendRemoval { key, index }, ApplyRemoval { key, index }]);
            }
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = previous_state.clone();
        let keys = &mut state.keys;
        match action {
            Action::WriteHead { key, head, is_older_host }
                if self.can_write_head(previous_state, key, head, is_older_host) =>
            {
                keys[key].head = head;
            }
            Action::Link
                if state.is_finalized
                    && (keys[0].head, keys[1].head) == (HeadState::SoftDeleted, HeadState::Creating)
                    && (keys[1].written.contains(&Index::Live) || !self.has_rule(Rule::IndexBeforeCommit)) =>
            {
                (keys[0].head, state.is_linked) = (HeadState::Finished, true);
            }
            Action::SendWrite { key, index }
                if keys[key].head != HeadState::Absent || !self.has_rule(Rule::IndexOnlyExistingHead) =>
            {
                keys[key].writes.insert(index);
            }
            Action::ApplyWrite { key, index } if keys[key].writes.contains(&index) => {
                keys[key].entries.insert(index);
                keys[key].written.insert(index);
            }
            Action::SendRemoval { key, index } if self.can_remove_entry(keys[key].head, index) => {
                keys[key].removals.insert(index);
            }
            Action::ApplyRemoval { key, index } if keys[key].removals.contains(&index) => {
                keys[key].entries.remove(&index);
            }
            Action::StopOlderHosts => state.has_older_hosts = false,
            Action::MigrateHead { key } if !state.has_older_hosts && !state.is_finalized => {
                keys[key].migrated_head = Some(keys[key].head);
            }
            Action::Finalize if self.can_finalize(previous_state) => {
                keys.iter_mut().for_each(|key| key.migrated_head = None);
                state.is_finalized = true;
            }
            Action::ListIndex if state.is_finalized && keys[0].head >= HeadState::Live && state.scan.len() < 2 => {
                let is_live = state.scan.is_empty() == self.has_rule(Rule::ListLiveBeforeDeleted);
                state.scan.push(keys[0].entries.contains(if is_live { &Index::Live } else { &Index::Deleted }));
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_DISK_IS_HIDDEN, |_, state| {
                let is_indexed = |(number, key): (usize, &KeyState)| {
                    let head = if number == 1 && state.is_linked { key.head.max(HeadState::Live) } else { key.head };
                    get_required_index(head).is_none_or(|index| key.entries.contains(&index))
                };
                !state.is_finalized || state.keys.iter().enumerate().all(is_indexed)
            }),
            Property::<Self>::always(ENTRY_HAS_HEAD, |_, state| {
                state.keys.iter().all(|key| key.entries.is_empty() || key.head != HeadState::Absent)
            }),
            Property::<Self>::always(SCAN_IS_COMPLETE, |_, state| {
                state.scan != [false, false] || state.keys[0].head == HeadState::Finished
            }),
            Property::<Self>::always(NAME_IS_NOT_DELETED, |model, state| {
                let is_listed = |key: &KeyState| {
                    key.entries.contains(&Index::Live)
                        && match model.has_rule(Rule::ConfirmEntryByHead) {
                            true => key.head == HeadState::Live,
                            false => key.head == HeadState::Live || !key.entries.contains(&Index::Deleted),
                        }
                };
                !state.is_finalized || state.keys.iter().all(|key| key.head <= HeadState::Live || !is_listed(key))
            }),
            Property::<Self>::sometimes("both entries of a disk are removed", |_, state| {
                state.is_finalized && state.keys[0].written.len() == 2 && state.keys[0].entries.is_empty()
            }),
            Property::<Self>::sometimes("a disk is undeleted", |_, state| state.is_linked),
        ]
    }
}
