//! The degraded mode of a log, in which its host skips undecided slots, and commits extend its lease without a heartbeat.
//!
//! Any request may stay undecided for ever, so every silent partition of the store is included. Records, heads and the
//! ordinary leases are those of [`crate::takeover`]. Here a commit is its slot, and the ordinary leases are one flag.

use stateright::{Model, Property};

pub const COMMITS_ARE_RECOVERED: &str = "the recoverer reads every acknowledged commit";
pub const RESULT_IS_FINAL: &str = "no commit lands after the release";
pub const LEASE_ENDS_FIRST: &str = "the host has no lease after the release";

const LANE_COUNT: usize = 2;
const MAX_SKIPPED_COUNT: u8 = 1;
/// The host uses this many slots of each lane, and the others have room for the seals.
const WRITABLE_SLOT_COUNTS: [u8; LANE_COUNT] = [3, 1];
const SLOT_COUNT: usize = (WRITABLE_SLOT_COUNTS[0] + MAX_SKIPPED_COUNT + 1) as usize;

/// A protocol rule that [`DegradedLogModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A host skips a slot only after the success of a commit or heartbeat with `is_degraded`.
    SkipOnlyWhileDegraded,
    /// A lane skips at most `MAX_SKIPPED_COUNT` slots in a row.
    LimitSkippedSlots,
    /// A skipped slot acknowledges nothing, even if its PUT succeeds.
    IgnoreSkippedCommits,
    /// A heartbeat has `is_degraded` while any lane has skipped a slot since its last commit.
    StayDegradedWhileSkipping,
    /// A heartbeat without `is_degraded` first ends the mode, which no earlier commit then begins again.
    EndModeBeforeHeartbeat,
    /// If the descriptor or a commit beyond its ends has `is_degraded`, each lane gets `MAX_SKIPPED_COUNT + 1` seals in a row.
    SealSkippableSlots,
    /// A recoverer seals each skipped slot that is empty.
    FillSkippedSlots,
    /// Below a lane's end, a recoverer seals only the slots that a later commit lists as skipped.
    FillOnlySkippedSlots,
    /// A takeover fails if a commit follows a seal that it has not skipped, since that seal has replaced a commit or been replaced.
    CheckSkippedSeals,
    /// The recoverer of a degraded log waits for one lease extension after it has sealed all lanes.
    WaitForLeaseExtension,
    /// After the lease, it checks every seal after each lane's last commit.
    CheckTrailingSeals,
    /// Those seals are never deleted.
    KeepTrailingSeals,
}

/// The fault of a scenario, besides undecided requests. A loss affects one object.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The host's lease never ends.
    StoppedClock,
    SealLoss,
    /// Of a commit below the descriptor's ends.
    CommitLoss,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct DegradedLogModel {
    pub commit_count: u8,
    pub fault: Fault,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Header {
    is_degraded: bool,
    skipped_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Slot {
    #[default]
    Empty,
    Commit(Header),
    Seal,
}

/// A timer of one lease extension, relative to the recoverer's wait.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Timer {
    #[default]
    Expired,
    EndsBeforeWait,
    Running,
}

/// A commit that has not been acknowledged.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Request {
    header: Header,
    is_complete: bool,
    /// A heartbeat has ended the mode since it was sent.
    is_outdated: bool,
    timer: Timer,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Lane {
    slots: [Slot; SLOT_COUNT],
    /// The PUTs of skipped slots, which may still land.
    skipped_puts: [Option<Header>; SLOT_COUNT],
    /// Host memory: one more than its last commit, and the slots that it has skipped since.
    end: u8,
    skipped_count: u8,
    request: Option<Request>,
    /// Recoverer memory: its next slot, and the seals directly below that.
    next_slot: u8,
    seal_count: u8,
    /// Bit masks of slots.
    read_slots: u8,
    acknowledged_slots: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Descriptor {
    is_degraded: bool,
    ends: [u8; LANE_COUNT],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Active,
    Sealing,
    Waiting,
    Checking {
        lane: u8,
    },
    Released,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    lanes: [Lane; LANE_COUNT],
    descriptor: Descriptor,
    /// With whether the store has applied it.
    heartbeat: Option<(Descriptor, bool)>,
    sent_count: u8,
    may_skip: bool,
    has_ordinary_lease_ended: bool,
    extension: Timer,
    phase: Phase,
    has_read_degraded: bool,
    has_late_commit: bool,
    has_lost_object: bool,
}

/// A transition of [`DegradedLogModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SendCommit { lane: usize, is_degraded: bool },
    ApplyCommit { lane: usize },
    CompleteCommit { lane: usize },
    AcknowledgeCommit { lane: usize },
    SkipSlot { lane: usize },
    ApplySkippedCommit { lane: usize, slot: usize },
    DeleteSlot { lane: usize, slot: usize },
    SendHeartbeat { is_degraded: bool },
    AdvanceHeartbeat,
    ReadOrSealSlot { lane: usize },
    AdvanceTakeover,
}

impl DegradedLogModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn has_lease(&self, state: &State) -> bool {
        !state.has_ordinary_lease_ended || state.extension != Timer::Expired || self.fault == Fault::StoppedClock
    }

    fn is_lane_sealed(&self, state: &State, lane: usize) -> bool {
        let is_skippable = state.has_read_degraded && self.has_rule(Rule::SealSkippableSlots);
        let Lane { next_slot, seal_count, .. } = state.lanes[lane];
        next_slot > state.descriptor.ends[lane] && seal_count > if is_skippable { MAX_SKIPPED_COUNT } else { 0 }
    }

    /// Without `rule`, only the first of the seals after the lane's last commit counts.
    fn list_trailing_seals(&self, lane: &Lane, rule: Rule) -> std::ops::Range<usize> {
        let first = usize::from(lane.next_slot - lane.seal_count);
        first..if self.has_rule(rule) { lane.next_slot.into() } else { first + 1 }
    }

    fn apply_host_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let (has_lease, is_released) = (self.has_lease(state), state.phase == Phase::Released);
        let lane = &mut state.lanes[index];
        let slot = lane.end + lane.skipped_count;
        let undecided = lane.request.filter(|request| !request.is_complete);
        match action {
            Action::SendCommit { is_degraded, .. } => {
                (lane.request.is_none() && slot < WRITABLE_SLOT_COUNTS[index] && state.sent_count < self.commit_count)
                    .then_some(())?;
                let header = Header { is_degraded, skipped_count: lane.skipped_count };
                let timer = if is_degraded { Timer::Running } else { Timer::Expired };
                lane.request = Some(Request { header, is_complete: false, is_outdated: false, timer });
                state.sent_count += 1;
            }
            Action::ApplyCommit { .. } => {
                (lane.slots[usize::from(slot)] == Slot::Empty).then_some(())?;
                lane.slots[usize::from(slot)] = Slot::Commit(undecided?.header);
                state.has_late_commit |= is_released;
            }
            Action::CompleteCommit { .. } => {
                (lane.slots[usize::from(slot)] == Slot::Commit(undecided?.header)).then_some(())?;
                (lane.end, lane.skipped_count) = (slot + 1, 0);
                lane.request.as_mut()?.is_complete = true;
            }
            Action::AcknowledgeCommit { .. } => {
                let request = lane.request.take().filter(|request| request.is_complete && has_lease)?;
                lane.acknowledged_slots |= 1 << (lane.end - 1);
                if request.header.is_degraded && !request.is_outdated {
                    (state.may_skip, state.extension) = (true, state.extension.max(request.timer));
                }
            }
            Action::SkipSlot { .. } => {
                (state.may_skip || !self.has_rule(Rule::SkipOnlyWhileDegraded)).then_some(())?;
                (lane.skipped_count < MAX_SKIPPED_COUNT || !self.has_rule(Rule::LimitSkippedSlots)).then_some(())?;
                lane.skipped_puts[usize::from(slot)] = Some(undecided?.header);
                (lane.request, lane.skipped_count) = (None, lane.skipped_count + 1);
            }
            Action::ApplySkippedCommit { slot, .. } => {
                (lane.slots[slot] == Slot::Empty).then_some(())?;
                lane.slots[slot] = Slot::Commit(lane.skipped_puts[slot].take()?);
                state.has_late_commit |= is_released;
                lane.acknowledged_slots |= u8::from(has_lease && !self.has_rule(Rule::IgnoreSkippedCommits)) << slot;
            }
            _ => return None,
        }
        Some(())
    }

    fn send_heartbeat(&self, state: &mut State, is_degraded: bool) -> Option<()> {
        let is_skipping = state.lanes.iter().any(|lane| lane.skipped_count > 0);
        (is_degraded || !is_skipping || !self.has_rule(Rule::StayDegradedWhileSkipping)).then_some(())?;
        (state.heartbeat.is_none() && state.phase == Phase::Active).then_some(())?;
        if !is_degraded {
            (state.may_skip, state.extension) = (false, Timer::Expired);
            for request in state.lanes.iter_mut().filter_map(|lane| lane.request.as_mut()) {
                request.is_outdated = request.header.is_degraded && self.has_rule(Rule::EndModeBeforeHeartbeat);
            }
        }
        state.heartbeat = Some((Descriptor { is_degraded, ends: state.lanes.map(|lane| lane.end) }, false));
        Some(())
    }

    /// Returns `None` if the takeover fails, because a commit or seal is lost.
    fn read_or_seal_slot(&self, state: &mut State, index: usize) -> Option<()> {
        (state.phase == Phase::Sealing && !self.is_lane_sealed(state, index)).then_some(())?;
        let (lane, end) = (&mut state.lanes[index], state.descriptor.ends[index]);
        let slot = lane.next_slot;
        let lists_slot = |(later, object): (u8, &Slot)| matches!(object, Slot::Commit(header) if (later - header.skipped_count..later).contains(&slot));
        let is_skipped = (0..).zip(&lane.slots).any(lists_slot);
        lane.next_slot += 1;
        lane.seal_count += 1;
        match lane.slots[usize::from(slot)] {
            Slot::Commit(header)
                if header.skipped_count < lane.seal_count - 1 && self.has_rule(Rule::CheckSkippedSeals) =>
            {
                return None;
            }
            Slot::Commit(header) => {
                (lane.read_slots, lane.seal_count) = (lane.read_slots | 1 << slot, 0);
                state.has_read_degraded |= header.is_degraded && slot >= end;
            }
            Slot::Empty if slot < end && !is_skipped && self.has_rule(Rule::FillOnlySkippedSlots) => return None,
            Slot::Empty if slot < end && !self.has_rule(Rule::FillSkippedSlots) => {}
            _ => lane.slots[usize::from(slot)] = Slot::Seal,
        }
        Some(())
    }

    fn advance_takeover(&self, state: &mut State) -> Option<()> {
        let replace_timers = |state: &mut State, old: Timer, new: Timer| {
            let timers = state.lanes.iter_mut().filter_map(|lane| Some(&mut lane.request.as_mut()?.timer));
            timers.chain([&mut state.extension]).filter(|timer| **timer == old).for_each(|timer| *timer = new);
        };
        state.phase = match state.phase {
            Phase::Active => {
                state.has_read_degraded = state.descriptor.is_degraded;
                Phase::Sealing
            }
            Phase::Sealing => {
                (0..LANE_COUNT).all(|lane| self.is_lane_sealed(state, lane)).then_some(())?;
                if state.has_read_degraded && self.has_rule(Rule::WaitForLeaseExtension) {
                    replace_timers(state, Timer::Running, Timer::EndsBeforeWait);
                }
                Phase::Waiting
            }
            Phase::Waiting => {
                replace_timers(state, Timer::EndsBeforeWait, Timer::Expired);
                state.has_ordinary_lease_ended = true;
                Phase::Checking { lane: 0 }
            }
            Phase::Checking { lane } => {
                let checked = &state.lanes[usize::from(lane)];
                let seals = &checked.slots[self.list_trailing_seals(checked, Rule::CheckTrailingSeals)];
                if seals.iter().any(|slot| *slot != Slot::Seal) {
                    state.lanes.iter_mut().for_each(|lane| (lane.next_slot, lane.seal_count) = (0, 0));
                    Phase::Sealing
                } else if usize::from(lane) + 1 < LANE_COUNT {
                    Phase::Checking { lane: lane + 1 }
                } else {
                    Phase::Released
                }
            }
            Phase::Released => return None,
        };
        Some(())
    }

    /// Covers the clean-up and the scenario's loss.
    fn delete_slot(&self, state: &mut State, index: usize, slot: usize) -> Option<()> {
        let lane = &mut state.lanes[index];
        let is_deletable = match (self.fault, lane.slots[slot]) {
            (Fault::StoppedClock, _) => {
                state.phase == Phase::Released
                    && !self.list_trailing_seals(lane, Rule::KeepTrailingSeals).contains(&slot)
            }
            _ if std::mem::replace(&mut state.has_lost_object, true) => false,
            (Fault::SealLoss, Slot::Seal) => true,
            (Fault::CommitLoss, Slot::Commit(_)) => {
                state.phase == Phase::Active && slot < state.descriptor.ends[index].into()
            }
            _ => false,
        };
        is_deletable.then(|| lane.slots[slot] = Slot::Empty)
    }
}

impl Model for DegradedLogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([false, true].map(|is_degraded| SendHeartbeat { is_degraded }));
        actions.extend([AdvanceHeartbeat, AdvanceTakeover]);
        for lane in 0..LANE_COUNT {
            actions.extend([false, true].map(|is_degraded| SendCommit { lane, is_degraded }));
            actions.extend([ApplyCommit { lane }, CompleteCommit { lane }, AcknowledgeCommit { lane }]);
            actions.extend([SkipSlot { lane }, ReadOrSealSlot { lane }]);
            actions.extend(
                (0..SLOT_COUNT).flat_map(|slot| [ApplySkippedCommit { lane, slot }, DeleteSlot { lane, slot }]),
            );
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        use Action::*;
        let mut state = *previous_state;
        match action {
            SendCommit { lane, .. }
            | ApplyCommit { lane }
            | CompleteCommit { lane }
            | AcknowledgeCommit { lane }
            | SkipSlot { lane }
            | ApplySkippedCommit { lane, .. } => self.apply_host_action(&mut state, lane, action)?,
            DeleteSlot { lane, slot } => self.delete_slot(&mut state, lane, slot)?,
            SendHeartbeat { is_degraded } => self.send_heartbeat(&mut state, is_degraded)?,
            AdvanceHeartbeat => match state.heartbeat.take()? {
                (descriptor, true) => state.may_skip |= descriptor.is_degraded,
                (descriptor, false) if state.phase == Phase::Active => {
                    (state.descriptor, state.heartbeat) = (descriptor, Some((descriptor, true)));
                }
                _ => {}
            },
            ReadOrSealSlot { lane } => self.read_or_seal_slot(&mut state, lane)?,
            AdvanceTakeover => self.advance_takeover(&mut state)?,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(COMMITS_ARE_RECOVERED, |_, state| {
                state.phase != Phase::Released
                    || state.lanes.iter().all(|lane| lane.acknowledged_slots & !lane.read_slots == 0)
            }),
            // The other scenarios delete seals.
            Property::<Self>::always(RESULT_IS_FINAL, |model, state| {
                model.fault != Fault::CommitLoss || !state.has_late_commit
            }),
            Property::<Self>::always(LEASE_ENDS_FIRST, |model, state| {
                state.phase != Phase::Released || model.fault == Fault::StoppedClock || !model.has_lease(state)
            }),
            Property::<Self>::sometimes("a commit after a skipped slot is recovered", |_, state| {
                let is_after_seal = |lane: &Lane| lane.slots[0] == Slot::Seal && lane.acknowledged_slots == 0b10;
                state.phase == Phase::Released && state.lanes.iter().any(is_after_seal)
            }),
        ]
    }
}
