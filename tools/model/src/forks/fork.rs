//! The steps of `create --from`. A fork may pause or crash between any two.

use az::StrictAs;

use super::state::{ATTEMPT_COUNT, Fork, ForkStatus, Head, Pin, Snapshot, State};
use super::{ForkModel, Rule};

/// A step of one fork.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForkStep {
    /// Reads the parent, and reserves the child's name under a new disk id. The two requests commute.
    Reserve {
        parent_key: u8,
        is_of_current_content: bool,
    },
    CreatePin,
    /// Reads the snapshot again, or adds a marked one with the parent's current content.
    ConfirmSnapshot,
    Commit,
    DeleteOwnPin,
}

impl ForkModel {
    pub(super) fn list_fork_steps(&self, state: &State, index: usize, mut add: impl FnMut(ForkStep)) {
        let fork = &state.forks[index];
        // The forks are interchangeable, so fork 0 starts first.
        let can_start = index == 0 || state.forks[0] != Fork::default();
        match fork.status {
            ForkStatus::Idle if can_start && fork.attempt < self.attempt_count => {
                for (parent_key, _) in state.get_live_heads() {
                    add(ForkStep::Reserve { parent_key, is_of_current_content: false });
                    if self.has_current_content_forks {
                        add(ForkStep::Reserve { parent_key, is_of_current_content: true });
                    }
                }
            }
            ForkStatus::Reserved if fork.is_of_current_content && !self.has_rule(Rule::PinBeforeMarkedSnapshot) => {
                add(ForkStep::ConfirmSnapshot);
            }
            ForkStatus::Reserved | ForkStatus::ConfirmedWithoutPin => add(ForkStep::CreatePin),
            ForkStatus::Pinned => add(ForkStep::ConfirmSnapshot),
            ForkStatus::Confirmed if self.has_rule(Rule::KeepPinWhileUndecided) => add(ForkStep::Commit),
            ForkStatus::Confirmed => [ForkStep::Commit, ForkStep::DeleteOwnPin].into_iter().for_each(add),
            ForkStatus::Failed => add(ForkStep::DeleteOwnPin),
            ForkStatus::Idle | ForkStatus::Done => {}
        }
    }

    pub(super) fn apply_fork_step(&self, state: &mut State, index: usize, step: ForkStep) -> Option<()> {
        let mut fork = state.forks[index];
        let disk = (1 + index * ATTEMPT_COUNT).strict_as::<u8>() + fork.attempt;
        match step {
            ForkStep::Reserve { parent_key, is_of_current_content } => {
                let parent = state.heads[usize::from(parent_key)]?;
                let (snapshot, packs) = match is_of_current_content {
                    true => (parent.snapshots.iter().position(|entry| *entry == Snapshot::Unused)?.strict_as(), 0),
                    false => parent.find_unmarked_snapshot()?,
                };
                let owner_key = self.reserve_key(state, index, disk)?;
                let pin = Pin { parent_disk: parent.disk, snapshot, owner_key, is_present: true };
                fork = Fork { status: ForkStatus::Reserved, parent_key, pin, packs, is_of_current_content, ..fork };
            }
            ForkStep::CreatePin => {
                state.pins[usize::from(disk)] = Some(fork.pin);
                let is_confirmed =
                    fork.status == ForkStatus::ConfirmedWithoutPin || !self.has_rule(Rule::ConfirmAfterPin);
                fork.status = if is_confirmed { ForkStatus::Confirmed } else { ForkStatus::Pinned };
            }
            ForkStep::ConfirmSnapshot => {
                fork.status = match (self.confirm_snapshot(state, &mut fork), fork.status) {
                    (None, _) => ForkStatus::Failed,
                    (Some(()), ForkStatus::Pinned) => ForkStatus::Confirmed,
                    (Some(()), _) => ForkStatus::ConfirmedWithoutPin,
                };
            }
            ForkStep::Commit if self.can_commit(state.heads[usize::from(fork.pin.owner_key)], disk) => {
                state.create_disk(fork.pin.owner_key, disk, Some(fork.parent_key), fork.packs);
                state.ancestor_packs[usize::from(disk)] =
                    fork.packs | state.ancestor_packs[usize::from(fork.pin.parent_disk)];
                fork = Fork { status: ForkStatus::Done, ..Fork::default() };
            }
            ForkStep::Commit if self.has_rule(Rule::PinEachAttempt) => fork.status = ForkStatus::Failed,
            ForkStep::Commit => fork.pin.owner_key = self.reserve_key(state, index, disk)?,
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

    /// Sets the packs of `fork`, or returns `None` if its source is gone.
    fn confirm_snapshot(&self, state: &mut State, fork: &mut Fork) -> Option<()> {
        let parent = state.heads[usize::from(fork.parent_key)].as_mut();
        let parent = parent.filter(|parent| parent.disk == fork.pin.parent_disk)?;
        (!parent.is_tombstone || !self.has_rule(Rule::ConfirmParentIsLive)).then_some(())?;
        let snapshot = parent.snapshots[usize::from(fork.pin.snapshot)];
        if fork.is_of_current_content {
            (snapshot == Snapshot::Unused).then_some(())?;
            parent.snapshots[usize::from(fork.pin.snapshot)] = Snapshot::Marked(parent.packs);
            fork.packs = parent.packs;
            return Some(());
        }
        let (id, _) = parent.find_unmarked_snapshot()?;
        if let Snapshot::Unmarked(packs) = snapshot
            && self.has_rule(Rule::ForkConfirmedManifest)
        {
            fork.packs = packs;
        }
        (id == fork.pin.snapshot || !self.has_rule(Rule::ConfirmSnapshotId)).then_some(())
    }

    fn can_commit(&self, occupant: Option<Head>, disk: u8) -> bool {
        match occupant {
            None => !self.has_rule(Rule::ReserveBeforePin),
            Some(head) => head.disk == disk && (head.is_reservation || !self.has_rule(Rule::CommitOnlyReservation)),
        }
    }

    /// Reserves the first incarnation of the fork's name that is not a tombstone, if no head exists there.
    fn reserve_key(&self, state: &mut State, index: usize, disk: u8) -> Option<u8> {
        let first_key = 1 + if self.has_name_collision { 0 } else { index * ATTEMPT_COUNT };
        let key = (first_key..first_key + ATTEMPT_COUNT)
            .find(|&key| state.heads[key].is_none_or(|head| !head.is_tombstone))
            .filter(|&key| state.heads[key].is_none())?;
        if self.has_rule(Rule::ReserveBeforePin) {
            state.heads[key] = Some(Head { disk, is_reservation: true, ..Head::default() });
        }
        Some(key.strict_as::<u8>())
    }
}
