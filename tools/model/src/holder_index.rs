//! The index of each host's disks, for one disk and a host that opens a second log.
//!
//! Each request can be delayed for any time. A host may not have noticed that its log was recovered.

use stateright::{Model, Property};

pub const HELD_DISK_IS_LISTED: &str = "a head that a log has held has an entry while it names that log";

pub const LISTING_IS_COMPLETE: &str = "a listing finds a disk whose head names a log throughout";

const ENTRY_COUNT: usize = 3;
const MAX_VERSION: u8 = 4;

/// A protocol rule that [`HolderIndexModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A swap that makes a log the holder is sent only after an entry is written.
    IndexBeforeHolder,
    /// That entry names the same log, also if the disk only moves between two logs of one host.
    IndexEachLog,
    /// A host removes its entry only while no swap that relies on it is undecided.
    KeepEntryDuringSwap,
    /// Once a host has begun to remove an entry, a wake writes another.
    ReplaceRemovedEntry,
    /// Another process removes an entry only if it found the log recovered, and then a head that does not name it.
    RemoveOnlyRecoveredEntry,
    /// A batch is removed only after the entry that it stands for is written, or if that could be removed.
    ExpandBeforeRemoval,
    /// A listing reads the batches before the entries.
    ListBatchesFirst,
    /// A swap relies on a batch only if no host that ignores batches can run.
    BatchOnlyWithoutOlderHosts,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct HolderIndexModel {
    /// Entries are first written in batches.
    pub has_batches: bool,
    /// The listing is that of a running host which ignores batches.
    pub has_older_host: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Entry {
    /// Set once the PUT has been sent.
    log: Option<usize>,
    exists: bool,
    is_acknowledged: bool,
    /// Its host has begun to remove it.
    is_retired: bool,
    is_removal_sent: bool,
    batch: Batch,
}

/// The object that stands for an entry until that is written.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Batch {
    is_sent: bool,
    exists: bool,
    is_acknowledged: bool,
    is_expansion_sent: bool,
    is_removal_sent: bool,
}

/// A listing of the host's disks, during which the head has not changed.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Listing {
    has_read_batches: bool,
    has_read_entries: bool,
    has_found_disk: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Swap {
    version: u8,
    log: usize,
    entry: usize,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    version: u8,
    /// The log that holds the disk, has suspended it, or has lost it in a takeover.
    named_log: Option<usize>,
    /// The head named the log only after its recovery, so no guest has used the disk through it.
    is_named_late: bool,
    is_recovered: [bool; 2],
    entries: [Entry; ENTRY_COUNT],
    swap: Option<Swap>,
    listing: Listing,
}

impl State {
    fn needs_entry(&self) -> bool {
        self.named_log.is_some() && !self.is_named_late
    }
}

/// A transition of [`HolderIndexModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SendWrite {
        entry: usize,
        log: usize,
    },
    ApplyWrite {
        entry: usize,
    },
    SendSwap {
        entry: usize,
        log: usize,
    },
    ApplySwap,
    /// A sleep, or a wake on another host.
    Release,
    RecoverLog {
        log: usize,
    },
    Retire {
        entry: usize,
    },
    SendRemoval {
        entry: usize,
    },
    ApplyRemoval {
        entry: usize,
    },
    ApplyBatchWrite {
        entry: usize,
    },
    SendExpansion {
        entry: usize,
    },
    SendBatchRemoval {
        entry: usize,
    },
    ApplyBatchRemoval {
        entry: usize,
    },
    ListBatches,
    ListEntries,
}

impl HolderIndexModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_entry_count(&self) -> usize {
        ENTRY_COUNT - usize::from(self.has_batches)
    }

    fn can_use_entry(&self, entry: Entry, log: usize) -> bool {
        let is_batch_usable =
            entry.batch.is_acknowledged && (!self.has_older_host || !self.has_rule(Rule::BatchOnlyWithoutOlderHosts));
        entry.log.is_some_and(|entry_log| entry_log == log || !self.has_rule(Rule::IndexEachLog))
            && (entry.is_acknowledged || is_batch_usable || !self.has_rule(Rule::IndexBeforeHolder))
            && (!entry.is_retired || !self.has_rule(Rule::ReplaceRemovedEntry))
    }
}

impl Model for HolderIndexModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([ApplySwap, Release, RecoverLog { log: 0 }, RecoverLog { log: 1 }]);
        actions.extend([ListBatches, ListEntries].into_iter().filter(|_| self.has_batches));
        for entry in 0..self.get_entry_count() {
            actions.extend([ApplyBatchWrite { entry }, SendExpansion { entry }]);
            actions.extend([SendBatchRemoval { entry }, ApplyBatchRemoval { entry }]);
            actions.extend([ApplyWrite { entry }, Retire { entry }, SendRemoval { entry }, ApplyRemoval { entry }]);
            actions.extend((0..2).flat_map(|log| [SendWrite { entry, log }, SendSwap { entry, log }]));
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let entries = &mut state.entries;
        match action {
            Action::SendWrite { entry, log } if entries.iter().position(|entry| entry.log.is_none()) == Some(entry) => {
                (entries[entry].log, entries[entry].batch.is_sent) = (Some(log), self.has_batches);
            }
            Action::ApplyBatchWrite { entry } if entries[entry].batch.is_sent => {
                (entries[entry].batch.exists, entries[entry].batch.is_acknowledged) = (true, true);
            }
            Action::SendExpansion { entry } if entries[entry].batch.is_acknowledged => {
                entries[entry].batch.is_expansion_sent = true;
            }
            Action::SendBatchRemoval { entry } => {
                let Entry { log, is_acknowledged, is_retired, .. } = entries[entry];
                let is_unneeded = state.named_log != log && (state.is_recovered[log?] || is_retired);
                entries[entry].batch.is_removal_sent |=
                    is_acknowledged || is_unneeded || !self.has_rule(Rule::ExpandBeforeRemoval);
            }
            Action::ApplyBatchRemoval { entry } if entries[entry].batch.is_removal_sent => {
                entries[entry].batch.exists = false;
            }
            Action::ListBatches if !state.listing.has_read_batches => {
                state.listing.has_read_batches = true;
                state.listing.has_found_disk |= !self.has_older_host && entries.iter().any(|entry| entry.batch.exists);
            }
            Action::ListEntries
                if !state.listing.has_read_entries
                    && (state.listing.has_read_batches || !self.has_rule(Rule::ListBatchesFirst)) =>
            {
                state.listing.has_read_entries = true;
                state.listing.has_found_disk |= entries.iter().any(|entry| entry.exists);
            }
            Action::ApplyWrite { entry }
                if entries[entry].log.is_some()
                    && entries[entry].batch.is_sent == entries[entry].batch.is_expansion_sent =>
            {
                (entries[entry].exists, entries[entry].is_acknowledged) = (true, true);
            }
            Action::SendSwap { entry, log } if state.swap.is_none() && self.can_use_entry(entries[entry], log) => {
                state.swap = Some(Swap { version: state.version, log, entry });
            }
            Action::ApplySwap if state.version < MAX_VERSION => {
                let Swap { version, log, .. } = state.swap.take()?;
                if version == state.version {
                    (state.version, state.named_log) = (version + 1, Some(log));
                    state.is_named_late = state.is_recovered[log];
                }
            }
            Action::Release if state.version < MAX_VERSION => {
                (state.version, state.named_log, state.is_named_late) = (state.version + 1, None, false);
            }
            Action::RecoverLog { log } => state.is_recovered[log] = true,
            Action::Retire { entry }
                if state.swap.is_none_or(|swap| swap.entry != entry) || !self.has_rule(Rule::KeepEntryDuringSwap) =>
            {
                entries[entry].is_retired = entries[entry].log.is_some();
            }
            // The head is read now, after the other premise has been established.
            Action::SendRemoval { entry } if state.named_log != entries[entry].log => {
                let is_recovered = state.is_recovered[entries[entry].log?];
                entries[entry].is_removal_sent |=
                    entries[entry].is_retired || is_recovered || !self.has_rule(Rule::RemoveOnlyRecoveredEntry);
            }
            Action::ApplyRemoval { entry } if entries[entry].is_removal_sent => entries[entry].exists = false,
            _ => return None,
        }
        if state.version != previous_state.version {
            state.listing = Listing::default();
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HELD_DISK_IS_LISTED, |_, state| {
                !state.needs_entry() || state.entries.iter().any(|entry| entry.exists || entry.batch.exists)
            }),
            Property::<Self>::always(LISTING_IS_COMPLETE, |_, state| {
                let Listing { has_read_batches, has_read_entries, has_found_disk } = state.listing;
                !state.needs_entry() || !has_read_batches || !has_read_entries || has_found_disk
            }),
            Property::<Self>::sometimes("every entry is removed", |model, state| {
                let is_removed = |entry: &Entry| entry.is_acknowledged && !entry.exists && !entry.batch.exists;
                state.version > 1 && state.entries[..model.get_entry_count()].iter().all(is_removed)
            }),
        ]
    }
}
