//! GC's queue and clock, while one disk is soft-deleted, retained, purged and collected.
//!
//! Which packs a collection may delete is left to [`crate::packs`] and [`crate::forks`]: an entry only names a head to read.

use stateright::{Model, Property};

pub const RETENTION_IS_KEPT: &str = "no disk is purged before its retention has passed";
pub const QUEUE_FREES_THE_DISK: &str = "the queue alone frees a disk whose delete was acknowledged";
pub const AUDIT_FREES_THE_DISK: &str = "the audit frees every deleted disk";

const RETENTION: u8 = 2;
const MAX_STEP: u8 = 1;
/// The most time between the computation of a clock version and its landing that the next version counts.
const MAX_CREDIT: u8 = 1;
const MAX_CLOCK_VALUE: u8 = 4;
const HOST_COUNT: usize = 2;
const BATCH_COUNT: usize = 3;
const MAX_RECLAMATION_ROUND_COUNT: usize = 8;

/// A protocol rule that [`GcQueueModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A delete is acknowledged only after its entry is stored.
    EnqueueBeforeAcknowledging,
    /// A batch is deleted only after the entries that replace it are stored.
    RequeueBeforeDeletingBatch,
    /// A claim ends unless it is renewed.
    ExpireClaims,
    /// The audit examines every disk, whether or not it has an entry.
    AuditWithoutEntry,
    /// A version of the clock exceeds the previous one by at most that one's `max_step`.
    LimitClockStep,
    /// A timer starts at the highest value that the clock can reach without further time passing.
    StartTimerAtUpperBound,
    /// A timer of another clock id starts again.
    CompareClockId,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct GcQueueModel {
    /// At most 2.
    pub collector_count: usize,
    /// At most 2. With 0, the clock follows real time exactly.
    pub clock_writer_count: usize,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Head {
    #[default]
    Live,
    SoftDeleted,
    Purged,
    Final,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Timer {
    clock_id: u8,
    started_at: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Batch {
    timer: Option<Timer>,
    is_claimed: bool,
}

/// The request that a collector sends next.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Step {
    ReadHead,
    ReadClock,
    Purge,
    DeleteData,
    Requeue,
    DeleteBatch,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Job {
    /// `None` in the audit, and once the batch is deleted.
    batch_index: Option<usize>,
    timer: Option<Timer>,
    step: Step,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum ClockWriter {
    #[default]
    Idle,
    /// It has known the current version for `elapsed`.
    Observing { elapsed: u8 },
    /// It computed `value` this long ago.
    Swapping { value: u8, elapsed: u8 },
}

/// A state of [`GcQueueModel`].
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    head: Head,
    /// The real time for which the head has been `SoftDeleted`, up to `RETENTION`.
    retained_time: u8,
    is_entry_written: bool,
    is_acknowledged: bool,
    /// The delete's swap took longer than its entry's delay, so only the deleting host and the audit know of it.
    is_swap_late: bool,
    clock_id: u8,
    clock_value: u8,
    clock_writers: [ClockWriter; HOST_COUNT],
    batches: [Option<Batch>; BATCH_COUNT],
    /// Keys are never reused.
    written_batch_count: usize,
    jobs: [Option<Job>; HOST_COUNT],
}

/// A transition of [`GcQueueModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SwapHead,
    WriteEntry,
    Acknowledge,
    PassTime,
    StepClockWriter {
        host: usize,
    },
    /// The clock is lost, and created again from a wall clock that is ahead.
    ReplaceClock,
    ClaimBatch {
        host: usize,
        batch_index: usize,
    },
    StartAudit {
        host: usize,
    },
    StepJob {
        host: usize,
    },
    Crash {
        host: usize,
    },
}

impl State {
    fn write_batch(&mut self, timer: Option<Timer>) -> Option<()> {
        *self.batches.get_mut(self.written_batch_count)? = Some(Batch { timer, is_claimed: false });
        self.written_batch_count += 1;
        Some(())
    }

    fn pass_time(&mut self) {
        self.retained_time = RETENTION.min(self.retained_time + u8::from(self.head == Head::SoftDeleted));
        for writer in &mut self.clock_writers {
            if let ClockWriter::Observing { elapsed } | ClockWriter::Swapping { elapsed, .. } = writer {
                *elapsed = MAX_CLOCK_VALUE.min(*elapsed + 1);
            }
        }
    }
}

impl GcQueueModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn step_clock_writer(&self, state: &mut State, host: usize) -> Option<()> {
        state.clock_writers[host] = match state.clock_writers[host] {
            ClockWriter::Idle => ClockWriter::Observing { elapsed: 0 },
            ClockWriter::Observing { elapsed } => {
                let step = if self.has_rule(Rule::LimitClockStep) { elapsed.min(MAX_STEP) } else { elapsed };
                let value = state.clock_value + step;
                (step > 0 && value <= MAX_CLOCK_VALUE).then_some(ClockWriter::Swapping { value, elapsed: 0 })?
            }
            ClockWriter::Swapping { value, elapsed } => {
                // The swaps of the other writers now fail.
                (state.clock_value, state.clock_writers) = (value, Default::default());
                ClockWriter::Observing { elapsed: elapsed.min(MAX_CREDIT) }
            }
        };
        Some(())
    }

    /// Returns `None` if the job needs a batch beyond `BATCH_COUNT`.
    fn step_job(&self, state: &mut State, host: usize) -> Option<()> {
        let mut job = state.jobs[host].take()?;
        job.step = match job.step {
            Step::ReadHead => match state.head {
                Head::SoftDeleted => Step::ReadClock,
                Head::Purged => Step::DeleteData,
                Head::Live | Head::Final => {
                    state.is_swap_late |= state.head == Head::Live && job.batch_index.is_some();
                    Step::DeleteBatch
                }
            },
            Step::ReadClock => {
                let margin = if self.has_rule(Rule::StartTimerAtUpperBound) { MAX_STEP + MAX_CREDIT } else { 0 };
                job.timer.take_if(|timer| timer.clock_id != state.clock_id && self.has_rule(Rule::CompareClockId));
                let timer =
                    job.timer.get_or_insert(Timer { clock_id: state.clock_id, started_at: state.clock_value + margin });
                if state.clock_value >= timer.started_at + RETENTION { Step::Purge } else { Step::Requeue }
            }
            Step::Purge => {
                state.head = if state.head == Head::SoftDeleted { Head::Purged } else { state.head };
                Step::DeleteData
            }
            Step::DeleteData => {
                state.head = Head::Final;
                Step::DeleteBatch
            }
            Step::Requeue if job.batch_index.is_some() && !self.has_rule(Rule::RequeueBeforeDeletingBatch) => {
                state.batches[job.batch_index.take()?] = None;
                Step::Requeue
            }
            Step::Requeue => state.write_batch(job.timer).map(|()| Step::DeleteBatch)?,
            Step::DeleteBatch => {
                job.batch_index.into_iter().for_each(|index| state.batches[index] = None);
                return Some(());
            }
        };
        state.jobs[host] = Some(job);
        Some(())
    }

    fn is_claimable(&self, batch: Option<Batch>) -> bool {
        batch.is_some_and(|batch| !batch.is_claimed || self.has_rule(Rule::ExpireClaims))
    }

    /// Returns whether a new host frees the disk after all others have crashed.
    fn is_freed(&self, mut state: State, is_audited: bool) -> bool {
        for _ in 0..MAX_RECLAMATION_ROUND_COUNT {
            let batch_index = state.batches.iter().position(|batch| self.is_claimable(*batch));
            if batch_index.is_none() && !is_audited {
                break;
            }
            let timer = batch_index.and_then(|index| state.batches[index]?.timer);
            state.jobs[0] = Some(Job { batch_index, timer, step: Step::ReadHead });
            state.written_batch_count = (0..BATCH_COUNT).find(|index| Some(*index) != batch_index).unwrap_or_default();
            while self.step_job(&mut state, 0).is_some() {}
            state.clock_value += MAX_STEP + MAX_CREDIT + RETENTION;
        }
        state.head == Head::Final
    }
}

impl Model for GcQueueModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let may_acknowledge = state.is_entry_written || !self.has_rule(Rule::EnqueueBeforeAcknowledging);
        actions.push(match state.head {
            Head::Live => Action::SwapHead,
            _ if may_acknowledge => Action::Acknowledge,
            _ => Action::WriteEntry,
        });
        actions.extend((!state.is_entry_written).then_some(Action::WriteEntry));
        actions.extend((state.clock_id == 0).then_some(Action::ReplaceClock));
        actions.push(Action::PassTime);
        actions.extend((0..self.clock_writer_count).map(|host| Action::StepClockWriter { host }));
        for host in 0..self.collector_count {
            if state.jobs[host].is_some() {
                actions.extend([Action::StepJob { host }, Action::Crash { host }]);
                continue;
            }
            // A claim may expire while its host still runs.
            let batch_indices = (0..BATCH_COUNT).filter(|index| self.is_claimable(state.batches[*index]));
            actions.extend(batch_indices.map(|batch_index| Action::ClaimBatch { host, batch_index }));
            actions.push(Action::StartAudit { host });
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::SwapHead => state.head = Head::SoftDeleted,
            Action::WriteEntry => state.write_batch(None).map(|()| state.is_entry_written = true)?,
            Action::Acknowledge => state.is_acknowledged = true,
            Action::PassTime => {
                state.clock_value = MAX_CLOCK_VALUE.min(state.clock_value + u8::from(self.clock_writer_count == 0));
                state.pass_time();
            }
            Action::StepClockWriter { host } => self.step_clock_writer(&mut state, host)?,
            Action::ReplaceClock => {
                (state.clock_id, state.clock_value, state.clock_writers) = (1, MAX_CLOCK_VALUE, Default::default());
            }
            Action::ClaimBatch { host, batch_index } => {
                let batch = state.batches[batch_index].as_mut()?;
                batch.is_claimed = !self.has_rule(Rule::ExpireClaims);
                state.jobs[host] =
                    Some(Job { batch_index: Some(batch_index), timer: batch.timer, step: Step::ReadHead });
            }
            Action::StartAudit { host } => {
                state.jobs[host] = Some(Job { batch_index: None, timer: None, step: Step::ReadHead });
            }
            Action::StepJob { host } => self.step_job(&mut state, host)?,
            Action::Crash { host } => (state.jobs[host], state.clock_writers[host]) = Default::default(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RETENTION_IS_KEPT, |_, state| {
                matches!(state.head, Head::Live | Head::SoftDeleted) || state.retained_time == RETENTION
            }),
            Property::<Self>::always(QUEUE_FREES_THE_DISK, |model, state| {
                !state.is_acknowledged || state.is_swap_late || model.is_freed(*state, false)
            }),
            Property::<Self>::always(AUDIT_FREES_THE_DISK, |model, state| {
                state.head == Head::Live || model.is_freed(*state, model.has_rule(Rule::AuditWithoutEntry))
            }),
            Property::<Self>::sometimes("a timer of the first clock expires", |_, state| {
                state.head == Head::Final && state.clock_id == 0
            }),
        ]
    }
}
