//! The steps of `create --from`. A fork may pause or crash between any two.

use az::StrictAs;

use super::state::{ATTEMPT_COUNT, Fork, ForkStatus, Pin, Snapshot, State};
use super::{ForkModel, Rule};

/// A step of one fork.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForkStep {
    /// Resolves the snapshot's name and the child's name, and takes a new disk id.
    ResolveNames {
        parent_key: u8,
    },
    CreatePin,
    ConfirmSnapshot,
    CreateHead,
    CompletePin,
    /// Reads the fork's own head, and acknowledges the creation.
    ConfirmHead,
    DeleteOwnPin,
}

impl ForkModel {
    pub(super) fn list_fork_steps(&self, state: &State, index: usize, mut add: impl FnMut(ForkStep)) {
        let fork = &state.forks[index];
        // The forks are interchangeable, so fork 0 starts first.
        let can_start = index == 0 || state.forks[0] != Fork::default();
        match fork.status {
            ForkStatus::Idle if can_start && fork.attempt < self.attempt_count => {
                state.get_live_heads().for_each(|(parent_key, _)| add(ForkStep::ResolveNames { parent_key }));
            }
            ForkStatus::Resolved => add(ForkStep::CreatePin),
            ForkStatus::Pinned => add(ForkStep::ConfirmSnapshot),
            ForkStatus::Confirmed if self.has_rule(Rule::KeepPinWhileUndecided) => add(ForkStep::CreateHead),
            ForkStatus::Confirmed => [ForkStep::CreateHead, ForkStep::DeleteOwnPin].into_iter().for_each(add),
            ForkStatus::HeadCreated => add(ForkStep::CompletePin),
            ForkStatus::PinCompleted => add(ForkStep::ConfirmHead),
            ForkStatus::Failed => add(ForkStep::DeleteOwnPin),
            ForkStatus::Idle | ForkStatus::Done => {}
        }
    }

    pub(super) fn apply_fork_step(&self, state: &mut State, index: usize, step: ForkStep) -> Option<()> {
        let mut fork = state.forks[index];
        let disk = (1 + index * ATTEMPT_COUNT).strict_as::<u8>() + fork.attempt;
        match step {
            ForkStep::ResolveNames { parent_key } => {
                let parent = state.heads[usize::from(parent_key)]?;
                let (snapshot, packs) = parent.find_unmarked_snapshot()?;
                let owner_key = self.find_free_key(state, index)?;
                let pin = Pin { parent_disk: parent.disk?, snapshot, owner_key, is_present: true, is_completed: false };
                fork = Fork { status: ForkStatus::Resolved, parent_key, pin, packs, ..fork };
            }
            ForkStep::CreatePin => {
                state.pins[usize::from(disk)] = Some(fork.pin);
                fork.status =
                    if self.has_rule(Rule::ConfirmAfterPin) { ForkStatus::Pinned } else { ForkStatus::Confirmed };
            }
            ForkStep::ConfirmSnapshot => {
                let parent = state.heads[usize::from(fork.parent_key)]?;
                let is_confirmed = (!parent.is_tombstone || !self.has_rule(Rule::ConfirmParentIsLive))
                    && parent
                        .find_unmarked_snapshot()
                        .is_some_and(|(id, _)| id == fork.pin.snapshot || !self.has_rule(Rule::ConfirmSnapshotId));
                fork.status = if is_confirmed { ForkStatus::Confirmed } else { ForkStatus::Failed };
                if let Snapshot::Unmarked(packs) = parent.snapshots[usize::from(fork.pin.snapshot)]
                    && self.has_rule(Rule::ForkConfirmedManifest)
                {
                    fork.packs = packs;
                }
            }
            ForkStep::CreateHead if state.heads[usize::from(fork.pin.owner_key)].is_none() => {
                state.create_disk(fork.pin.owner_key, disk, Some(fork.parent_key), fork.packs);
                state.ancestor_packs[usize::from(disk)] =
                    fork.packs | state.ancestor_packs[usize::from(fork.pin.parent_disk)];
                // Without the loss of a head, the completion of a pin changes no decision.
                fork = match self.has_head_loss {
                    true => Fork { status: ForkStatus::HeadCreated, ..fork },
                    false => Fork { status: ForkStatus::Done, ..Fork::default() },
                };
            }
            ForkStep::CompletePin => {
                let pin = state.pins[usize::from(disk)].as_mut()?;
                pin.is_completed = pin.is_present && self.has_rule(Rule::CompletePinBeforeAcknowledgement);
                fork.status = ForkStatus::PinCompleted;
            }
            ForkStep::ConfirmHead => {
                let has_head = state.heads[usize::from(fork.pin.owner_key)].is_some_and(|head| head.disk == Some(disk));
                if has_head || !self.has_rule(Rule::ConfirmHeadAfterCompletion) {
                    state.acknowledged_disks |= 1 << disk;
                }
                fork = Fork { status: ForkStatus::Done, ..Fork::default() };
            }
            ForkStep::CreateHead if self.has_rule(Rule::PinEachAttempt) => fork.status = ForkStatus::Failed,
            ForkStep::CreateHead => fork.pin.owner_key = self.find_free_key(state, index)?,
            ForkStep::DeleteOwnPin => {
                state.delete_pin(disk);
                if fork.status == ForkStatus::Failed {
                    fork = Fork { attempt: fork.attempt + 1, ..Fork::default() };
                }
            }
        }
        state.forks[index] = fork;
        Some(())
    }

    /// Returns the first incarnation of the fork's name that is not a tombstone, if no head exists there.
    fn find_free_key(&self, state: &State, index: usize) -> Option<u8> {
        let first_key = 1 + if self.has_name_collision { 0 } else { index * ATTEMPT_COUNT };
        (first_key..first_key + ATTEMPT_COUNT)
            .find(|&key| state.heads[key].is_none_or(|head| !head.is_tombstone))
            .filter(|&key| state.heads[key].is_none())
            .map(|key| key.strict_as::<u8>())
    }
}
