//! Deletions by a host that keeps running while its bucket is restored from a backup, any number of times.
//!
//! One object is garbage once the head of its disk and that of an ancestor both have a version that releases it. The
//! backup can be from any moment, also of a history that a restore has undone. A restore keeps the store unavailable for
//! longer than a validation lasts, and leaves a gap in the heartbeats. The heartbeats of a log behave like the swaps of a holder.

use stateright::{Model, Property};

pub const NEEDED_OBJECT_EXISTS: &str = "no object that the bucket references is deleted";

const MAX_SWAP_COUNT: u8 = 3;

/// A protocol rule that [`RestoreModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Each attempt of a DELETE, a retry too, follows a read of the versions that made its object garbage.
    ValidateEachAttempt,
    /// No attempt is sent once its validation has expired. That time counts from when the first read was sent.
    ExpireValidation,
    /// The validation also reads the ancestors that have transferred the object.
    ValidateAncestors,
    /// After a gap in the heartbeats, a higher `swap_count` passes only with the holder and epoch of the collected version.
    AcceptOnlyHoldersVersions,
    /// A collector sends no swap that relies on a read from before a gap in its heartbeats.
    AbandonSwapAfterGap,
}

#[derive(Clone, Copy, Debug)]
pub struct RestoreModel {
    /// Bounds the swaps in all histories together.
    pub max_version_count: u8,
    /// Whether a fork pins the object at first.
    pub has_fork: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Head {
    swap_count: u8,
    /// Unique to each version.
    nonce: u8,
    /// Unique to each wake.
    holder: Option<u8>,
    is_object_released: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Bucket {
    head: Head,
    /// A fork needs the object.
    is_pinned: bool,
    is_ancestor_purged: bool,
    is_object_deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    bucket: Bucket,
    backup: Bucket,
    /// The last version that the newest holder has written, which is the only one that it swaps.
    holder_version: Option<Head>,
    version_count: u8,
    /// The version of the head for which the collector has found no pin.
    unpinned_head: Option<Head>,
    collected_head: Option<Head>,
    has_collected_ancestor: bool,
    is_head_validated: bool,
    is_ancestor_validated: bool,
    has_attempted_delete: bool,
    /// The heartbeats have had a gap since `collected_head` was read.
    has_gap: bool,
}

/// A transition of [`RestoreModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Wake,
    Checkpoint {
        releases_object: bool,
    },
    /// Any swap that leaves no holder: a takeover, an edit of a sleeping disk, or a purge.
    SwapWithoutHolder {
        releases_object: bool,
    },
    PurgeFork,
    ListPins,
    ReleaseSnapshot,
    PurgeAncestor,
    CreateBackup,
    Restore,
    CollectHead,
    CollectAncestor,
    ValidateHead,
    ValidateAncestor,
    SendDelete {
        is_applied: bool,
    },
}

impl State {
    fn swap_head(&mut self, holder: Option<u8>, releases_object: bool) -> Option<()> {
        let Head { swap_count, is_object_released, .. } = self.bucket.head;
        self.version_count += 1;
        self.bucket.head = Head {
            swap_count: swap_count + 1,
            nonce: self.version_count,
            holder,
            is_object_released: is_object_released || releases_object,
        };
        self.holder_version = holder.map(|_| self.bucket.head).or(self.holder_version);
        (swap_count < MAX_SWAP_COUNT).then_some(())
    }
}

impl RestoreModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_same_or_later_version(&self, collected: Head, current: Head, has_gap: bool) -> bool {
        let has_same_holder = collected.holder.is_some() && current.holder == collected.holder;
        current == collected
            || current.swap_count > collected.swap_count
                && (has_same_holder || !has_gap || !self.has_rule(Rule::AcceptOnlyHoldersVersions))
    }

    fn may_send_delete(&self, state: &State) -> bool {
        state.is_head_validated && (state.is_ancestor_validated || !self.has_rule(Rule::ValidateAncestors))
            || state.has_attempted_delete && !self.has_rule(Rule::ValidateEachAttempt)
    }
}

impl Model for RestoreModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let bucket = Bucket { is_pinned: self.has_fork, ..Bucket::default() };
        vec![State { bucket, backup: bucket, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Wake, PurgeAncestor, CreateBackup, Restore]);
        actions.extend([CollectHead, CollectAncestor, ValidateHead, ValidateAncestor]);
        if self.has_fork {
            actions.extend([PurgeFork, ListPins, ReleaseSnapshot]);
        }
        for flag in [false, true] {
            let releases_object = flag && !self.has_fork;
            actions.extend([Checkpoint { releases_object }, SwapWithoutHolder { releases_object }]);
            actions.push(SendDelete { is_applied: flag });
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let (mut state, Bucket { head, is_ancestor_purged, .. }) = (*previous_state, previous_state.bucket);
        match action {
            Action::Wake => state.swap_head(Some(state.version_count), false)?,
            Action::Checkpoint { releases_object } if state.holder_version == Some(head) => {
                state.swap_head(head.holder, releases_object)?;
            }
            Action::SwapWithoutHolder { releases_object } => state.swap_head(None, releases_object)?,
            Action::PurgeFork => state.bucket.is_pinned = false,
            Action::ListPins if !state.bucket.is_pinned => state.unpinned_head = Some(head),
            Action::ReleaseSnapshot if state.unpinned_head.take() == Some(head) => state.swap_head(None, true)?,
            Action::PurgeAncestor => state.bucket.is_ancestor_purged = true,
            Action::CreateBackup => state.backup = state.bucket,
            Action::Restore => {
                std::mem::swap(&mut state.bucket, &mut state.backup);
                state.has_gap = state.collected_head.is_some();
                state.unpinned_head.take_if(|_| self.has_rule(Rule::AbandonSwapAfterGap));
                if self.has_rule(Rule::ExpireValidation) {
                    (state.is_head_validated, state.is_ancestor_validated) = (false, false);
                }
            }
            Action::CollectHead if head.is_object_released && state.collected_head.is_none() => {
                state.collected_head = Some(head);
            }
            Action::CollectAncestor if is_ancestor_purged => state.has_collected_ancestor = true,
            Action::ValidateHead if state.has_collected_ancestor => {
                state.is_head_validated = self.is_same_or_later_version(state.collected_head?, head, state.has_gap);
            }
            Action::ValidateAncestor => state.is_ancestor_validated = is_ancestor_purged,
            Action::SendDelete { is_applied } if self.may_send_delete(&state) => {
                state.bucket.is_object_deleted |= is_applied;
                (state.is_head_validated, state.is_ancestor_validated, state.has_attempted_delete) =
                    (false, false, true);
            }
            _ => return None,
        }
        (state != *previous_state && state.version_count <= self.max_version_count).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEEDED_OBJECT_EXISTS, |_, State { bucket, .. }| {
                !bucket.is_object_deleted
                    || bucket.head.is_object_released && bucket.is_ancestor_purged && !bucket.is_pinned
            }),
            Property::<Self>::sometimes("a later version validates a DELETE after a restore", |_, state| {
                state.has_gap && state.is_head_validated && state.collected_head != Some(state.bucket.head)
            }),
            Property::<Self>::sometimes("the object is deleted", |_, state| state.bucket.is_object_deleted),
        ]
    }
}
