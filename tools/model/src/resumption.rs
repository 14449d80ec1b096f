//! Successive processes of one machine that continue a guest from its write journal, beside another host.
//!
//! Process `n` writes log `n`. Each write is one generation, so the guest's content is a count. A takeover is one step,
//! since `takeover` checks its parts. The swap of a process that has crashed can take effect at any later time.
//! A resumption may start whenever the journal is unlocked, also while the successor of a hand-over is alive.

use stateright::{Model, Property};

pub const GUEST_HAS_ITS_WRITES: &str = "a reconnected guest reads exactly the writes that it completed";
pub const OLD_HOLDER_IS_FENCED: &str = "promise 3: no replaced holder has a lease";
pub const ENDED_GUEST_IS_REFUSED: &str = "an attachment that a sleep or a forced wake has ended is not resumed";
pub const INTACT_GUEST_IS_RESUMED: &str = "a guest whose journal and disk are intact is not refused";

const PROCESS_COUNT: usize = 3;
/// The log of the other host, and the attachment id of its guest.
const PEER: usize = PROCESS_COUNT;

/// A protocol rule that [`ResumptionModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A process resumes only from a journal whose lock it has, which its owner holds until it exits.
    LockJournalBeforeResuming,
    /// It skips the lease wait only of a log that a head with the journal's attachment and wake nonce names.
    SkipLeaseOnlyOfJournalOwner,
    /// A write completes only once it is in the journal, or the journal's base generation has passed it.
    JournalBeforeCompleting,
    /// A resumption requires that the head has the journal's base generation.
    RequireJournalBase,
    /// It requires the journal's attachment id.
    CompareJournalAttachment,
    /// Unless the disk is suspended, it requires the journal's wake nonce.
    CompareJournalNonce,
    /// Its swap replaces the wake nonce.
    ReplaceNonceOnResumption,
    /// The new nonce is in the journal before the swap is sent.
    RecordNonceBeforeSwap,
    /// It refuses a disk that has slept, unless that was a suspension.
    ResumeOnlySuspendedSleep,
    /// It refuses an attachment that the head's log names as evicted.
    CheckEvictionOnResumption,
    /// Before GC deletes a pack of unflushed writes, the journal stops naming it.
    RewriteJournalBeforeCollecting,
    /// The nonce of a hand-over is in the journal before its swap is sent.
    RecordHandoverNonce,
    /// A resumption waits for the lease of a log that a head with that nonce names.
    AwaitLeaseOfSuccessor,
    /// A successor adopts a disk only with the lock of its journal.
    LockJournalBeforeAdopting,
    /// It refuses a disk whose journal shows a later resumption.
    AdoptOnlyUnresumedJournal,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct ResumptionModel {
    pub write_count: u8,
    pub has_handovers: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Release {
    #[default]
    None,
    Slept,
    Suspended,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Head {
    holder: Option<usize>,
    attachment_id: usize,
    wake_nonce: usize,
    generation: u8,
    release: Release,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Log {
    generation: u8,
    has_lease: bool,
    is_recovered: bool,
    is_evicting: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Journal {
    wake_nonce: usize,
    next_wake_nonce: Option<usize>,
    handover_nonce: Option<usize>,
    is_abandoned: bool,
    base_generation: u8,
    generation: u8,
    /// The newest generation is in a pack, which GC may move.
    has_pack: bool,
    is_pack_deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Process {
    #[default]
    Absent,
    Resuming,
    Serving {
        generation: u8,
    },
    /// The guest is paused, and the swap of a hand-over is in flight.
    HandingOver,
    /// A successor that has its log, and waits for the disk.
    Receiving,
    Exited,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    head: Head,
    logs: [Log; PROCESS_COUNT + 1],
    processes: [Process; PROCESS_COUNT],
    /// The swap that each process has in flight: the version that it replaces, and the one that it writes.
    swaps: [Option<(Head, Head)>; PROCESS_COUNT],
    /// The head that a predecessor has sent to its successor.
    moved_head: Option<Head>,
    journal: Journal,
    /// A version of the journal from between two processes, which may replace the current one between two later ones.
    old_journal: Option<Journal>,
    /// The history variables.
    completed_write_count: u8,
    has_ended: bool,
    is_journal_outdated: bool,
    has_wrong_content: bool,
    has_resumed_after_end: bool,
    has_refused_intact_guest: bool,
}

/// A transition of [`ResumptionModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Process(usize, Step),
    ExpireLease {
        log: usize,
    },
    /// The other host takes over the log that the head names.
    TakeOver {
        is_evicting: bool,
    },
    WakeOnPeer,
    SuspendOnPeer,
    CopyJournal,
    RestoreJournal,
}

/// A step of one process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Start,
    Crash,
    Write {
        has_space: bool,
    },
    /// The guest sees a write complete that the journal does not have yet.
    CompleteEarly,
    UploadPack,
    MovePack,
    Flush,
    Truncate,
    Sleep {
        is_suspension: bool,
    },
    ExamineHead,
    ApplySwap,
    ConfirmSwap,
    /// Starts the next process, and sends the swap that names its log.
    HandOver,
    Adopt,
}

impl State {
    fn is_held(&self) -> bool {
        self.head.holder.is_some_and(|log| !self.logs[log].is_recovered)
    }

    fn is_journal_locked(&self) -> bool {
        let has_lock = |process| matches!(process, Process::Resuming | Process::Serving { .. } | Process::HandingOver);
        self.processes.into_iter().any(has_lock)
    }

    /// A head without records in the log keeps its holder, so only the descriptor shows its eviction.
    fn recover_log(&mut self, log: usize) {
        self.logs[log].is_recovered = true;
        if self.logs[log].generation > self.head.generation {
            (self.head.generation, self.head.holder) = (self.logs[log].generation, None);
            self.head.attachment_id += if self.logs[log].is_evicting { PEER + 1 } else { 0 };
        }
    }
}

impl ResumptionModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn apply_serving_step(&self, state: &mut State, index: usize, generation: u8, step: Step) -> Option<()> {
        let (journal, log) = (&mut state.journal, &mut state.logs[index]);
        let is_holder = state.head.holder == Some(index) && !log.is_recovered;
        let is_unflushed = generation > log.generation.max(state.head.generation);
        match step {
            Step::Write { has_space } if generation < self.write_count => {
                state.processes[index] = Process::Serving { generation: generation + 1 };
                state.completed_write_count = state.completed_write_count.max(generation + 1);
                journal.generation = generation + 1;
                journal.base_generation = if has_space { journal.base_generation } else { generation + 1 };
            }
            Step::CompleteEarly if !self.has_rule(Rule::JournalBeforeCompleting) => {
                state.completed_write_count = generation + 1;
            }
            Step::UploadPack if is_unflushed => journal.has_pack = true,
            Step::MovePack if is_unflushed && journal.has_pack => {
                journal.is_pack_deleted = !self.has_rule(Rule::RewriteJournalBeforeCollecting);
            }
            Step::Flush if is_holder => log.generation = generation,
            Step::Truncate if !is_unflushed => {
                (journal.base_generation, journal.has_pack, journal.is_pack_deleted) = (generation, false, false);
            }
            Step::Sleep { is_suspension } if is_holder => {
                let release = if is_suspension { Release::Suspended } else { Release::Slept };
                state.head = Head { holder: None, generation, release, ..state.head };
                (state.processes[index], log.has_lease) = (Process::Exited, false);
                state.has_ended |= !is_suspension;
            }
            Step::HandOver
                if self.has_handovers && is_holder && state.processes.get(index + 1) == Some(&Process::Absent) =>
            {
                let wake_nonce = PEER + 1 + index;
                journal.handover_nonce = self.has_rule(Rule::RecordHandoverNonce).then_some(wake_nonce);
                state.swaps[index] =
                    Some((state.head, Head { holder: Some(index + 1), wake_nonce, generation, ..state.head }));
                state.processes[index] = Process::HandingOver;
                (state.processes[index + 1], state.logs[index + 1].has_lease) = (Process::Receiving, true);
            }
            _ => return None,
        }
        Some(())
    }

    /// Unlocks the journal, which keeps only its header, and sends the head to the successor.
    fn confirm_handover(state: &mut State, index: usize) -> Option<()> {
        let (_, head) = state.swaps[index].take().filter(|(_, head)| head.wake_nonce == state.head.wake_nonce)?;
        let journal = &mut state.journal;
        (journal.base_generation, journal.has_pack, journal.is_pack_deleted) = (head.generation, false, false);
        (state.processes[index], state.moved_head) = (Process::Exited, Some(head));
        Some(())
    }

    fn adopt_disk(&self, state: &mut State, index: usize) -> Option<()> {
        let head = state.moved_head.take().filter(|head| head.holder == Some(index))?;
        let journal = state.journal;
        let is_unresumed = journal.handover_nonce == Some(head.wake_nonce) && journal.next_wake_nonce.is_none();
        if state.is_journal_locked() && self.has_rule(Rule::LockJournalBeforeAdopting)
            || !is_unresumed && self.has_rule(Rule::AdoptOnlyUnresumedJournal)
        {
            return None;
        }
        state.journal = Journal { wake_nonce: head.wake_nonce, handover_nonce: None, ..journal };
        state.has_wrong_content |= head.generation != state.completed_write_count;
        state.processes[index] = Process::Serving { generation: head.generation };
        Some(())
    }

    fn examine_head(&self, state: &mut State, index: usize) -> Option<()> {
        let (head, journal) = (state.head, &mut state.journal);
        if journal.is_abandoned {
            state.processes[index] = Process::Exited;
            return Some(());
        } else if let Some(nonce) = journal.next_wake_nonce.take_if(|nonce| *nonce == head.wake_nonce) {
            (journal.wake_nonce, journal.handover_nonce) = (nonce, None);
        }
        let is_in_transit = journal.handover_nonce == Some(head.wake_nonce);
        journal.wake_nonce = if is_in_transit { head.wake_nonce } else { journal.wake_nonce };
        let journal = *journal;
        let is_same_attachment = head.attachment_id == 0 || !self.has_rule(Rule::CompareJournalAttachment);
        let is_matching = is_same_attachment
            && match head.release {
                Release::None => head.wake_nonce == journal.wake_nonce || !self.has_rule(Rule::CompareJournalNonce),
                Release::Slept => !self.has_rule(Rule::ResumeOnlySuspendedSleep),
                Release::Suspended => true,
            };
        if let Some(log) = head.holder.filter(|_| state.is_held())
            && (is_matching || !self.has_rule(Rule::SkipLeaseOnlyOfJournalOwner))
        {
            let is_waiting = is_in_transit && state.logs[log].has_lease && self.has_rule(Rule::AwaitLeaseOfSuccessor);
            return (!is_waiting).then(|| state.recover_log(log));
        }
        let is_evicted = head.holder.is_some_and(|log| state.logs[log].is_evicting);
        let has_base = head.generation >= journal.base_generation;
        if is_matching
            && (!is_evicted || !self.has_rule(Rule::CheckEvictionOnResumption))
            && (has_base || !self.has_rule(Rule::RequireJournalBase))
            && head.generation <= journal.generation
        {
            let new_nonce = if self.has_rule(Rule::ReplaceNonceOnResumption) { index } else { journal.wake_nonce };
            let nonce = journal.next_wake_nonce.unwrap_or(new_nonce);
            state.journal.next_wake_nonce = self.has_rule(Rule::RecordNonceBeforeSwap).then_some(nonce);
            state.swaps[index] =
                Some((head, Head { holder: Some(index), wake_nonce: nonce, release: Release::None, ..head }));
        } else {
            state.has_refused_intact_guest |= has_base && !state.has_ended && !state.is_journal_outdated;
            (state.processes[index], state.has_ended) = (Process::Exited, true);
        }
        Some(())
    }

    fn confirm_swap(&self, state: &mut State, index: usize) -> Option<()> {
        let (base, Head { wake_nonce: nonce, .. }) = state.swaps[index].take()?;
        if state.head == base {
            return None;
        } else if state.head.holder != Some(index) || state.logs[index].is_recovered {
            // A process that has lost its log opens another, which a later process stands for.
            state.processes[index] = if state.logs[index].is_recovered { Process::Exited } else { Process::Resuming };
            return Some(());
        }
        let journal = &mut state.journal;
        (journal.wake_nonce, journal.next_wake_nonce, journal.handover_nonce) = (nonce, None, None);
        let is_replayed = journal.generation > base.generation;
        state.has_wrong_content |= journal.generation != state.completed_write_count
            || base.generation < journal.base_generation
            || base.attachment_id == PEER
            || is_replayed && journal.is_pack_deleted;
        state.has_resumed_after_end |=
            base.release == Release::Slept || base.holder.is_some_and(|log| state.logs[log].is_evicting);
        (state.processes[index], state.logs[index].has_lease) =
            (Process::Serving { generation: journal.generation }, true);
        Some(())
    }

    fn apply_step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        match (state.processes[index], step) {
            (Process::Absent, Step::Start) if state.processes[index - 1] != Process::Absent => {
                if state.is_journal_locked() && self.has_rule(Rule::LockJournalBeforeResuming) {
                    return None;
                }
                state.processes[index] = Process::Resuming;
            }
            (process, Step::Crash) if process != Process::Absent => state.processes[index] = Process::Exited,
            (_, Step::ApplySwap) => state.head = state.swaps[index].filter(|(base, _)| *base == state.head)?.1,
            (Process::Resuming, Step::ExamineHead) if state.swaps[index].is_none() => {
                self.examine_head(state, index)?
            }
            (Process::HandingOver, Step::ConfirmSwap) => Self::confirm_handover(state, index)?,
            (Process::Receiving, Step::Adopt) => self.adopt_disk(state, index)?,
            (Process::Resuming, Step::ConfirmSwap) => self.confirm_swap(state, index)?,
            (Process::Serving { generation }, step) => self.apply_serving_step(state, index, generation, step)?,
            _ => return None,
        }
        Some(())
    }
}

impl Model for ResumptionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { head: Head { holder: Some(0), ..Head::default() }, ..State::default() };
        (state.processes[0], state.logs[0].has_lease) = (Process::Serving { generation: 0 }, true);
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Step::*;
        let steps = [
            Start,
            Crash,
            CompleteEarly,
            UploadPack,
            MovePack,
            Flush,
            Truncate,
            ExamineHead,
            ApplySwap,
            ConfirmSwap,
            HandOver,
            Adopt,
        ];
        let variable_steps = [false, true].map(|flag| [Write { has_space: flag }, Sleep { is_suspension: flag }]);
        for step in steps.iter().chain(variable_steps.as_flattened()) {
            actions.extend((0..PROCESS_COUNT).map(|index| Action::Process(index, *step)));
        }
        actions.extend((0..=PEER).map(|log| Action::ExpireLease { log }));
        actions.extend([false, true].map(|is_evicting| Action::TakeOver { is_evicting }));
        actions.extend([Action::WakeOnPeer, Action::SuspendOnPeer, Action::CopyJournal, Action::RestoreJournal]);
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Process(index, step) => self.apply_step(&mut state, index, step)?,
            Action::ExpireLease { log } => state.logs[log].has_lease = false,
            Action::TakeOver { is_evicting } => {
                let log = state.head.holder.filter(|log| state.is_held() && !state.logs[*log].has_lease)?;
                state.logs[log].is_evicting = is_evicting;
                state.has_ended |= is_evicting;
                state.recover_log(log);
            }
            Action::WakeOnPeer if !state.is_held() && state.head.attachment_id != PEER => {
                let generation = state.head.generation;
                state.head = Head {
                    holder: Some(PEER),
                    attachment_id: PEER,
                    wake_nonce: PEER,
                    generation,
                    release: Release::None,
                };
                (state.logs[PEER].has_lease, state.has_ended) = (true, true);
            }
            Action::SuspendOnPeer if state.head.holder == Some(PEER) && state.is_held() => {
                (state.head.holder, state.head.release, state.logs[PEER].has_lease) = (None, Release::Suspended, false);
            }
            // A copy that precedes the next change of the head's wake nonce would be an undetectable one.
            Action::CopyJournal
                if !state.is_journal_locked()
                    && state.journal.next_wake_nonce.or(state.journal.handover_nonce).is_none() =>
            {
                state.old_journal = Some(state.journal);
            }
            Action::RestoreJournal if !state.is_journal_locked() => {
                state.journal = state.old_journal.take().filter(|journal| *journal != state.journal)?;
                state.is_journal_outdated = true;
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(GUEST_HAS_ITS_WRITES, |_, state| !state.has_wrong_content),
            Property::<Self>::always(OLD_HOLDER_IS_FENCED, |_, state| {
                let is_running = |log| state.processes.get(log).is_none_or(|process| *process != Process::Exited);
                (0..=PEER).all(|log| !(is_running(log) && state.logs[log].has_lease && state.logs[log].is_recovered))
            }),
            Property::<Self>::always(ENDED_GUEST_IS_REFUSED, |_, state| !state.has_resumed_after_end),
            Property::<Self>::always(INTACT_GUEST_IS_RESUMED, |_, state| !state.has_refused_intact_guest),
            Property::<Self>::sometimes(
                "an unflushed write is resumed during the lease of a crashed process",
                |_, state| {
                    state.logs[0].has_lease
                        && state.processes[1] == Process::Serving { generation: state.head.generation + 1 }
                },
            ),
            Property::<Self>::sometimes("a process resumes after the late swap of a crashed one", |_, state| {
                state.swaps[1].is_some()
                    && state.logs[1].is_recovered
                    && matches!(state.processes[2], Process::Serving { .. })
            }),
            Property::<Self>::sometimes("a process resumes a disk that its successor never adopted", |model, state| {
                !model.has_handovers
                    || state.moved_head.is_some() && matches!(state.processes[2], Process::Serving { .. })
            }),
            Property::<Self>::sometimes("a successor continues the journal", |model, state| {
                !model.has_handovers
                    || state.head.wake_nonce > PEER && matches!(state.processes[1], Process::Serving { .. })
            }),
        ]
    }
}
