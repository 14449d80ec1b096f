//! Soft deletion. An undelete moves a disk's head, with its disk id, to the next incarnation of a name.
//!
//! An undelete reserves the destination, links the source to it, and commits. Before a bucket is finalized, it instead
//! claims the destination in the source, and creates a live head there.
//!
//! A process may crash at any step. A retry is a process that starts again and finds the reservation or the claim.

mod reservation;
mod rule;
mod state;

use stateright::{Model, Property};

use self::reservation::Decision;
pub use self::rule::Rule;
pub use self::state::State;
use self::state::{Fork, Head, HeadState, NAME_COUNT, Process, RETENTION};

pub const DISK_HAS_ONE_HEAD: &str =
    "the disk's first key leads to its content or its tombstone, and to its only live head";
pub const DATA_EXISTS: &str = "only a purged disk loses its packs and its pin, and no fork loses its snapshot";
pub const RETENTION_IS_KEPT: &str = "GC purges no disk before its retention has passed";

/// The bounds of one scenario. The disk is a fork, and has a snapshot.
#[derive(Clone, Copy, Debug)]
pub struct UndeleteModel {
    pub max_delete_count: u8,
    /// Bounds the reservations and claims.
    pub max_attempt_count: u8,
    pub has_claims: bool,
    /// Whether one head object may be lost.
    pub has_head_loss: bool,
    /// Bounds the other disks that are created under either name.
    pub max_create_count: u8,
    pub has_fork: bool,
    pub has_expiry: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    ReadSource {
        source: usize,
    },
    ChooseDestination {
        name: usize,
    },
    Reserve,
    ReadReservation {
        key: usize,
    },
    ReadLink,
    Link,
    FenceSource,
    /// Commits or cancels a reservation.
    Decide,
    Claim,
    CreateDestination,
    FenceDestination,
    RecordOutcome,
    Purge,
    DeductRetention,
    Crash,
}

/// A transition of [`UndeleteModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Process {
        index: usize,
        step: Step,
    },
    SoftDelete,
    CreateOther {
        name: usize,
    },
    DeleteOther,
    LoseHead {
        key: usize,
    },
    Collect,
    AdvanceFork,
    /// Deletes the snapshot of the live disk, and drops it because it has no pin.
    DropSnapshot,
    Tick,
}

impl UndeleteModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// A swap that fails returns `None`, because [`Step::Crash`] has the same result.
    fn apply_step(&self, state: &mut State, process: Process, step: Step) -> Option<Process> {
        use Process::*;
        let read_source = |key: usize| Some(state.heads[key]).filter(|head| head.state == HeadState::SoftDeleted);
        Some(match (process, step) {
            (_, Step::Crash) => Idle,
            (Idle, Step::ReadSource { source }) => HasSource { source, head: read_source(source)?, observed_ticks: 0 },
            (HasSource { observed_ticks, .. }, Step::ReadSource { source })
                if !self.has_rule(Rule::MeasureRetentionPerVersion) =>
            {
                HasSource { source, head: read_source(source)?, observed_ticks }
            }
            (Idle, Step::ChooseDestination { name }) if !self.has_rule(Rule::ReadSourceBeforeDestination) => {
                HasOnlyDestination { destination: state.find_free_key(name)? }
            }
            (HasOnlyDestination { destination }, Step::ReadSource { source }) => HasDestination {
                source,
                head: read_source(source).filter(|head| head.destination.is_none())?,
                destination,
            },
            (HasSource { source, head, .. }, Step::ChooseDestination { name }) if head.destination.is_none() => {
                HasDestination { source, head, destination: state.find_free_key(name)? }
            }
            (HasDestination { source, head, destination }, Step::Reserve)
                if state.attempt_count < self.max_attempt_count
                    && state.heads[destination].state == HeadState::Absent =>
            {
                state.attempt_count += 1;
                state.heads[destination] =
                    Head { state: HeadState::Reserved, source: Some(source), remaining_retention: 0, ..head };
                Idle
            }
            (Idle, Step::ReadReservation { key }) if state.heads[key].state == HeadState::Reserved => {
                HasReservation { key, reservation: state.heads[key], decision: Decision::SourceUnread }
            }
            (HasReservation { key, reservation, decision }, _) => {
                self.decide_reservation(state, (key, reservation, decision), step)?
            }
            _ => self.apply_source_step(state, process, step)?,
        })
    }

    /// Applies a step of a claim, a purge or a deduction.
    fn apply_source_step(&self, state: &mut State, process: Process, step: Step) -> Option<Process> {
        use Process::*;
        let can_claim = self.has_claims || !self.has_rule(Rule::ReserveBeforeLink);
        Some(match (process, step) {
            (HasDestination { source, mut head, destination }, Step::Claim)
                if can_claim && state.attempt_count < self.max_attempt_count =>
            {
                state.attempt_count += 1;
                head.destination = Some(destination);
                if self.has_rule(Rule::ClaimSourceFirst) {
                    head = state.swap_head(source, head)?;
                }
                HasSource { source, head, observed_ticks: 0 }
            }
            (HasSource { source, head, .. }, Step::CreateDestination | Step::FenceDestination) => {
                let destination = head.destination?;
                let created = &mut state.heads[destination];
                if created.state == HeadState::Absent && step == Step::CreateDestination {
                    *created = Head { state: HeadState::Live, has_snapshot: head.has_snapshot, ..Head::default() };
                } else if created.state == HeadState::Absent && self.has_rule(Rule::FenceAbsentDestination) {
                    created.state = HeadState::OtherTombstone;
                }
                let is_moved = match state.heads[destination].state {
                    HeadState::Reserved => !self.has_rule(Rule::IgnoreUnlinkedReservation),
                    _ => state.has_disk_id(destination) || !self.has_rule(Rule::CompareDestinationId),
                };
                HasOutcome { source, head, is_moved }
            }
            (HasOutcome { source, head, is_moved: true }, Step::RecordOutcome) => {
                state.swap_head(
                    source,
                    Head { state: HeadState::Moved, has_snapshot: false, remaining_retention: 0, ..head },
                )?;
                Idle
            }
            (HasOutcome { source, head, is_moved: false }, Step::RecordOutcome) => {
                state.swap_head(source, Head { destination: None, ..head })?;
                Idle
            }
            (HasSource { source, mut head, observed_ticks }, Step::Purge | Step::DeductRetention)
                if head.destination.is_none() || !self.has_rule(Rule::PurgeOnlyWithoutDestination) =>
            {
                // A wall clock can show any time.
                let is_measured = step == Step::DeductRetention && self.has_rule(Rule::IgnoreWallClock);
                let deducted_ticks =
                    Some(if is_measured { observed_ticks } else { RETENTION }).filter(|ticks| *ticks > 0)?;
                head.remaining_retention = head.remaining_retention.saturating_sub(deducted_ticks);
                if head.remaining_retention == 0 {
                    head.state = HeadState::Purged;
                    state.has_expired_early |= step == Step::DeductRetention && state.ticks_since_delete < RETENTION;
                }
                state.swap_head(source, head)?;
                Idle
            }
            _ => return None,
        })
    }

    fn is_collectable(&self, head: &Head) -> bool {
        match head.state {
            HeadState::Purged => true,
            HeadState::SoftDeleted => !self.has_rule(Rule::RetainSoftDeletedDisk),
            HeadState::Moved => !self.has_rule(Rule::RetainMovedDisk),
            _ => false,
        }
    }
}

impl Model for UndeleteModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.heads[0] = Head { state: HeadState::Live, has_snapshot: true, ..Head::default() };
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        let mut steps = vec![Claim, CreateDestination, FenceDestination, RecordOutcome, Purge, DeductRetention, Crash];
        steps.extend([Reserve, ReadLink, Link, FenceSource, Decide]);
        steps.extend((0..state.heads.len()).flat_map(|key| [ReadSource { source: key }, ReadReservation { key }]));
        steps.extend((0..NAME_COUNT).map(|name| ChooseDestination { name }));
        for index in 0..state.processes.len() {
            actions.extend(steps.iter().map(|&step| Action::Process { index, step }));
        }
        actions.extend((0..NAME_COUNT).map(|name| Action::CreateOther { name }));
        actions.extend([Action::SoftDelete, Action::DeleteOther, Action::Collect]);
        if self.has_fork {
            actions.extend([Action::AdvanceFork, Action::DropSnapshot]);
        }
        if self.has_head_loss && state.lost_head.is_none() && !state.has_outdated_undelete() {
            actions.extend((0..state.heads.len()).map(|key| Action::LoseHead { key }));
        }
        if self.has_expiry {
            actions.push(Action::Tick);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let find_key = |head_state| previous_state.heads.iter().position(|head| head.state == head_state);
        match action {
            Action::Process { index, step } => {
                state.processes[index] = self.apply_step(&mut state, previous_state.processes[index], step)?;
                state.processes.sort_unstable();
            }
            Action::SoftDelete if state.delete_count < self.max_delete_count => {
                let key = find_key(HeadState::Live)?;
                state.swap_head(
                    key,
                    Head { state: HeadState::SoftDeleted, remaining_retention: RETENTION, ..state.heads[key] },
                );
                (state.delete_count, state.ticks_since_delete) = (state.delete_count + 1, 0);
            }
            Action::CreateOther { name } if state.create_count < self.max_create_count => {
                state.heads[previous_state.find_free_key(name)?].state = HeadState::OtherLive;
                state.create_count += 1;
            }
            Action::DeleteOther => state.heads[find_key(HeadState::OtherLive)?].state = HeadState::OtherTombstone,
            Action::LoseHead { key } if state.has_disk_id(key) => {
                state.lost_head = Some((key, std::mem::take(&mut state.heads[key])));
            }
            Action::Collect => state.is_collected |= state.heads.iter().any(|head| self.is_collectable(head)),
            Action::AdvanceFork if state.fork == Fork::Started => state.fork = Fork::Pinned,
            Action::AdvanceFork
                if state.heads[0].has_snapshot
                    && (state.heads[0].state == HeadState::Live || !self.has_rule(Rule::ConfirmOnlyLiveHead)) =>
            {
                state.fork = Fork::Confirmed;
            }
            Action::DropSnapshot if state.fork == Fork::Started => {
                state.heads[find_key(HeadState::Live)?].has_snapshot = false;
                state.is_snapshot_dropped = true;
            }
            Action::Tick if state.ticks_since_delete < RETENTION => {
                state.ticks_since_delete += 1;
                for process in &mut state.processes {
                    if let Process::HasSource { observed_ticks, .. } = process {
                        *observed_ticks = RETENTION.min(*observed_ticks + 1);
                    }
                }
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DISK_HAS_ONE_HEAD, |_, state| {
                let Some(state) = state.restore_lost_head() else { return true };
                state.resolve_key().map(|key| state.heads[key].state).is_some_and(|resolved| {
                    resolved != HeadState::Moved
                        && state.count_heads(HeadState::Live) == usize::from(resolved == HeadState::Live)
                })
            }),
            Property::<Self>::always(DATA_EXISTS, |_, state| {
                let Some(state) = state.restore_lost_head() else { return true };
                let is_purged = state.resolve_key().is_some_and(|key| state.heads[key].state == HeadState::Purged);
                (is_purged || !state.is_collected) && (state.fork != Fork::Confirmed || !state.is_snapshot_dropped)
            }),
            Property::<Self>::always(RETENTION_IS_KEPT, |_, state| !state.has_expired_early),
            Property::<Self>::sometimes("every delete is undone", |model, state| {
                state.count_heads(HeadState::Moved) == usize::from(model.max_delete_count)
            }),
            Property::<Self>::sometimes("an undeleted disk is purged and collected", |_, state| {
                state.is_collected && state.count_heads(HeadState::Moved) > 0
            }),
        ]
    }
}
