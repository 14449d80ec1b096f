//! Snapshots, their compaction, restore, pins, forks, tombstones, successors, and the deletion of ancestors in any order.
//!
//! A disk's watermark is reduced to what [`crate::packs`] establishes: a collector deletes only packs that the disk
//! had published when the collector read its head. The grace period is zero.

mod collector;
mod fork;
mod rule;
mod state;

use stateright::{Model, Property};

pub use self::collector::CollectorStep;
pub use self::fork::ForkStep;
pub use self::rule::Rule;
pub use self::state::State;
use self::state::{Collector, FORK_COUNT, ForkStatus, Snapshot};

pub const VISIBLE_PACKS_EXIST: &str = "every pack of a live disk or of its snapshot exists";
pub const LOST_FORK_IS_RESTORABLE: &str = "a fork whose head is lost keeps its packs";
pub const SPACE_IS_FREED: &str = "once faults stop, only live disks and the snapshots that they descend from use space";

/// The bounds of one scenario. Initially there is one disk, with one snapshot.
#[derive(Clone, Copy, Debug)]
pub struct ForkModel {
    /// Attempts of each of the two forks, at most 2. A fork takes any live disk as its parent.
    pub attempt_count: u8,
    /// Both forks request the same name.
    pub has_name_collision: bool,
    /// Snapshots after the initial one, over all disks.
    pub snapshot_count: u8,
    pub overwrite_count: u8,
    pub compaction_count: u8,
    /// Whether tombstones transfer their packs to a successor.
    pub has_transfers: bool,
    pub has_current_content_forks: bool,
    /// Whether the head object of one fork or reservation may be lost.
    pub has_head_loss: bool,
    /// At most 2.
    pub collector_count: usize,
    pub removed_rule: Option<Rule>,
}

/// A command on one live disk, which is one head swap.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    Overwrite,
    /// Trims the blocks that the disk has written itself.
    TrimOwnBlocks,
    CompactSnapshot,
    CreateSnapshot,
    MarkSnapshot,
    Restore {
        snapshot: usize,
    },
    DeleteDisk,
}

/// A transition of [`ForkModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Command {
        key: u8,
        command: Command,
    },
    Fork {
        fork: usize,
        step: ForkStep,
    },
    Collector {
        collector: usize,
        step: CollectorStep,
    },
    /// A collector or another request for the name turns a reservation into a tombstone.
    CancelReservation {
        key: usize,
    },
    /// Something other than wakedisk deletes the head of a fork.
    LoseHead {
        key: usize,
    },
    /// A duplicate of an old PUT recreates a released pin.
    DuplicatePin {
        owner: usize,
    },
}

impl ForkModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns `None` if `command` is refused or exceeds a bound.
    fn apply_command(&self, state: &mut State, key: u8, command: Command) -> Option<()> {
        let head = state.heads[usize::from(key)].as_mut()?;
        match command {
            Command::Overwrite => {
                let is_first_write = head.collectable_packs.count_ones() == 1;
                (state.overwrite_count < self.overwrite_count && is_first_write).then_some(())?;
                head.packs = head.allocate_pack()?;
                state.stored_packs |= head.packs;
                state.overwrite_count += 1;
            }
            Command::TrimOwnBlocks => {
                (self.has_transfers && state.overwrite_count < self.overwrite_count).then_some(())?;
                head.packs &= !head.collectable_packs;
                state.overwrite_count += 1;
            }
            Command::CompactSnapshot => {
                let (id, old_packs) = head.find_unmarked_snapshot()?;
                let can_compact = head.previous_packs[usize::from(id)] == 0
                    || !self.has_rule(Rule::CompactOnlyWithoutPreviousManifest);
                (state.compaction_count < self.compaction_count && can_compact).then_some(())?;
                let pack = head.allocate_pack()?;
                head.snapshots[usize::from(id)] = Snapshot::Unmarked(pack);
                head.previous_packs[usize::from(id)] = old_packs;
                if head.packs == old_packs {
                    head.packs = pack;
                }
                state.stored_packs |= pack;
                state.compacted_packs |= old_packs | pack;
                state.compaction_count += 1;
            }
            Command::CreateSnapshot => {
                (state.snapshot_count < self.snapshot_count && head.find_unmarked_snapshot().is_none()).then_some(())?;
                *head.snapshots.iter_mut().find(|snapshot| **snapshot == Snapshot::Unused)? =
                    Snapshot::Unmarked(head.packs);
                state.snapshot_count += 1;
            }
            Command::MarkSnapshot => {
                let (id, packs) = head.find_unmarked_snapshot()?;
                head.snapshots[usize::from(id)] = Snapshot::Marked(packs);
            }
            Command::Restore { snapshot } => match head.snapshots[snapshot] {
                Snapshot::Unmarked(packs) => head.packs = packs,
                Snapshot::Marked(packs) if !self.has_rule(Rule::RestoreOnlyUnmarked) => head.packs = packs,
                _ => return None,
            },
            Command::DeleteDisk => (head.is_tombstone, head.packs) = (true, 0),
        }
        Some(())
    }
}

impl Model for ForkModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.create_disk(0, 0, None, 0);
        for head in state.heads.iter_mut().flatten() {
            head.snapshots[0] = Snapshot::Unmarked(head.packs);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (key, head) in state.get_live_heads() {
            let commands = [
                Command::Overwrite,
                Command::TrimOwnBlocks,
                Command::CompactSnapshot,
                Command::CreateSnapshot,
                Command::MarkSnapshot,
                Command::DeleteDisk,
            ];
            let restores = (0..head.snapshots.len()).map(|snapshot| Command::Restore { snapshot });
            actions.extend(commands.into_iter().chain(restores).map(|command| Action::Command { key, command }));
        }
        for (key, head) in state.heads.iter().enumerate().skip(1).filter_map(|(key, head)| Some((key, (*head)?))) {
            actions.extend(head.is_reservation.then_some(Action::CancelReservation { key }));
            actions.extend((self.has_head_loss && state.lost_head.is_none()).then_some(Action::LoseHead { key }));
        }
        for fork in 0..FORK_COUNT {
            self.list_fork_steps(state, fork, |step| actions.push(Action::Fork { fork, step }));
        }
        for collector in 0..self.collector_count {
            self.list_collector_steps(state, collector, |step| actions.push(Action::Collector { collector, step }));
        }
        for (owner, pin) in state.pins.iter().enumerate() {
            actions.extend(pin.is_some_and(|pin| !pin.is_present).then_some(Action::DuplicatePin { owner }));
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Command { key, command } => self.apply_command(&mut state, key, command)?,
            Action::Fork { fork, step } => self.apply_fork_step(&mut state, fork, step)?,
            Action::Collector { collector, step } => {
                state.collectors[collector] =
                    self.apply_collector_step(&mut state, previous_state.collectors[collector], step)?;
                state.collectors[..self.collector_count].sort_unstable();
            }
            Action::CancelReservation { key } => state.heads[key].as_mut()?.cancel_reservation(),
            Action::LoseHead { key } => state.lost_head = state.heads[key].take(),
            Action::DuplicatePin { owner } => state.pins[owner].as_mut()?.is_present = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(VISIBLE_PACKS_EXIST, |_, state| {
                state.get_live_heads().all(|(_, head)| head.get_visible_packs() & !state.stored_packs == 0)
            }),
            Property::<Self>::always(SPACE_IS_FREED, |model, state| {
                // A paused collector that continues reaches a state in which this property is evaluated.
                // The data of a lost head stays until an operator deletes its pin.
                if state.collectors.iter().any(|collector| *collector != Collector::Idle) || state.lost_head.is_some() {
                    return true;
                }
                let state = model.collect_until_stable(*state);
                // The last live disk inherits the packs of all its ancestors.
                let are_ancestors_retained = !model.has_transfers || state.get_live_heads().count() > 1;
                let expected_packs = state.get_live_heads().fold(0, |packs, (_, head)| {
                    let disk = are_ancestors_retained.then_some(head.disk);
                    packs
                        | head.get_visible_packs()
                        | disk.map_or(0, |disk| state.ancestor_packs[usize::from(disk)] | state.compacted_packs)
                });
                state.stored_packs & !expected_packs == 0
                    && (expected_packs != 0 || state.get_present_pins().count() == 0)
            }),
            Property::<Self>::sometimes("the reservation of a confirmed fork is cancelled", |_, state| {
                let fork = &state.forks[0];
                fork.status == ForkStatus::Confirmed
                    && state.heads[usize::from(fork.pin.owner_key)].is_some_and(|head| head.is_tombstone)
            }),
        ];
        if !self.has_name_collision && self.snapshot_count > 0 {
            properties.push(Property::<Self>::sometimes("a grandchild outlives both ancestors", |_, state| {
                let mut live_heads = state.get_live_heads();
                live_heads.next().is_some_and(|(_, head)| head.packs.count_ones() == 3) && live_heads.next().is_none()
            }));
        }
        if self.has_head_loss {
            properties.push(Property::<Self>::always(LOST_FORK_IS_RESTORABLE, |_, state| {
                state
                    .lost_head
                    .is_none_or(|head| !head.is_live() || head.get_visible_packs() & !state.stored_packs == 0)
            }));
        }
        if self.has_transfers {
            properties.push(Property::<Self>::sometimes("a live fork deletes an inherited pack", |_, state| {
                let mut parents =
                    state.get_live_heads().filter_map(|(_, head)| state.heads[usize::from(head.parent_key?)]);
                parents.any(|parent| parent.successor.is_some() && state.stored_packs & parent.collectable_packs == 0)
            }));
        }
        properties
    }
}
